package datagram

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A path also carries a session's calls, as frames behind a request's appends. A door answers each with a frame of wire.TypeReply,
// and from then on sends the session's notices on the path. A renewal has a layout of its own, which the door need not decode:
//
//	call id u64, the session's secret u64 and opening u64, number u64, heard u64, have u64, clock u64, flags u8
//
// Any other call is a frame of wire.TypeRequest, as on a connection.
const (
	typeRenewal wire.Type = 31
	renewalSize           = 7*8 + 1
	// confirmationSize pays for a confirmation and for a notice or two. A request with any other call is padded to MaxSize.
	confirmationSize = 192
	maxCall          = MaxAppends - frameHead - 8

	// ReplyOverhead is what the reply to a call takes, besides the response.
	ReplyOverhead = replyStart + frameHead + 8 + tagSize
)

// flagStranded says that the worker waits for a connection which it cannot get. The service knows that as pb.Request.ByDatagram.
const flagFlushing, flagStranded = 1, 2

// SessionOf returns the secret of the session that a request is about, or 0 if no path carries such a request.
func SessionOf(r *pb.Request) wire.Secret {
	var session *pb.Session
	switch b := r.GetBody().(type) {
	case *pb.Request_OpenSession:
		return wire.Secret(b.OpenSession.GetSecret())
	case *pb.Request_Renew:
		session = b.Renew.GetSession()
	case *pb.Request_Acquire:
		session = b.Acquire.GetSession()
	case *pb.Request_Release:
		session = b.Release.GetSession()
	case *pb.Request_JoinPool:
		session = b.JoinPool.GetSession()
	case *pb.Request_CloseSession:
		session = b.CloseSession.GetSession()
	case *pb.Request_Changes:
		if b.Changes.GetWaitMs() == 0 {
			session = b.Changes.GetSession()
		}
	}
	return wire.Secret(session.GetSecret())
}

// Carries reports whether a path can carry a request.
func Carries(r *pb.Request) bool {
	return SessionOf(r) != 0 && (r.GetRenew() != nil || proto.Size(r) <= maxCall)
}

// AddCall adds a request that a path carries, if it fits.
func (a *Appends) AddCall(id uint64, r *pb.Request) bool {
	renewal := r.GetRenew()
	if renewal == nil {
		return a.addFrame(wire.TypeRequest, MaxSize, func(b []byte) []byte { return wire.AppendMessage(wire.AppendID(b, id), r) })
	}
	return a.addFrame(typeRenewal, confirmationSize, func(b []byte) []byte {
		session := renewal.GetSession()
		for _, field := range [...]uint64{id, session.GetSecret(), session.GetOpened(), renewal.GetNumber(), renewal.GetHeard(), renewal.GetHave(), renewal.GetClockMs()} {
			b = le.AppendUint64(b, field)
		}
		var flags byte
		if renewal.GetFlushing() {
			flags |= flagFlushing
		}
		if r.GetByDatagram() {
			flags |= flagStranded
		}
		return append(b, flags)
	})
}

// AddProbe has the door answer the request at once, with a frame of wire.TypeProbed. The request must be empty.
func (a *Appends) AddProbe() {
	a.addFrame(wire.TypeProbe, answerSize, func(b []byte) []byte { return b })
}

func (a *Appends) addFrame(t wire.Type, answer int, appendBody func([]byte) []byte) bool {
	frames := AppendFrame(a.frames, t, appendBody)
	if a.size+len(frames) > MaxAppends || a.answers+answer > MaxSize {
		return false
	}
	a.frames, a.answers = frames, a.answers+answer
	return true
}

// A Call is one that has come on a path.
type Call struct {
	ID      uint64
	Request *pb.Request
}

// Calls appends a request's calls to a list, and reports whether the request has a probe. It leaves out any that it cannot read.
func (a *Arrival) Calls(calls []Call) (_ []Call, probe bool) {
	frames := Reply{Frames: a.Frames}
	for t, body, ok := frames.NextFrame(); ok && t != 0; t, body, ok = frames.NextFrame() {
		if t == wire.TypeProbe {
			probe = true
		} else if call, err := parseCall(t, body); err == nil && SessionOf(call.Request) != 0 {
			calls = append(calls, call)
		}
	}
	return calls, probe
}

func parseCall(t wire.Type, body []byte) (Call, error) {
	id, body, err := wire.SplitID(body)
	switch {
	case err != nil:
		return Call{}, err
	case t == typeRenewal && len(body) == renewalSize-8:
		return Call{id, parseRenewal(body)}, nil
	case t == wire.TypeRequest:
		r := new(pb.Request)
		err = wire.ParseMessage(body, r)
		return Call{id, &pb.Request{Body: r.GetBody()}}, err
	}
	return Call{}, fmt.Errorf("%w: a frame of type %d on a path", wire.ErrGarbled, t)
}

func parseRenewal(b []byte) *pb.Request {
	all := new(struct { // in one allocation
		request pb.Request
		body    pb.Request_Renew
		renewal pb.RenewRequest
		session pb.Session
	})
	r, s := &all.renewal, &all.session
	for i, field := range [...]*uint64{&s.Secret, &s.Opened, &r.Number, &r.Heard, &r.Have, &r.ClockMs} {
		*field = le.Uint64(b[8*i:])
	}
	all.request.Body, all.body.Renew, r.Session = &all.body, r, s
	r.Flushing, all.request.ByDatagram = b[len(b)-1]&flagFlushing != 0, b[len(b)-1]&flagStranded != 0
	return &all.request
}

// Fit returns a coded pb.Response of at most so many bytes, or nil. It leaves out the changes that there is no room for. The
// client sees that from the version, and asks for them.
func Fit(response []byte, room int) []byte {
	if len(response) <= room {
		return response
	}
	var whole pb.Response
	if wire.ParseMessage(response, &whole) != nil || whole.GetUpdate() == nil {
		return nil
	}
	update := whole.GetUpdate()
	changes := update.GetChanges()
	update.Changes = nil
	const framing = 3 // a field's tag and length
	left := room - proto.Size(&whole)
	if left < 0 {
		return nil
	}
	for i := range changes {
		if left -= framing + proto.Size(changes[i]); left < framing {
			break
		}
		update.Changes = changes[:i+1]
	}
	return wire.AppendMessage(nil, &whole)
}
