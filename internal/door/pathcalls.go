package door

import (
	"net"
	"slices"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A path gets the notices of the last so many sessions that have used it. A client with more renews on its connection.
const sessionsOfAPath = 32

// pathCaller stands for a path in the queues where connections take turns. They only compare it.
type pathCaller struct{ net.Conn }

// takeCall passes on a session's call. The permit has shown that the key may write. The path's lock must be free.
func (d *Door) takeCall(p *path, call datagram.Call) {
	req := call.Request
	renews := req.GetRenew() != nil
	reply := func(response []byte) {
		if !renews || wire.CodeOf(response) != pb.Code_CODE_UNAVAILABLE { // a later renewal has taken its place
			d.answerCall(p, call.ID, response)
		}
	}
	if req.KeyId = p.keyID; renews {
		d.datagrams.Add(1)
	} else {
		req.KeyBinding = uint64(p.permit.Binding)
	}
	d.sessions.follow(datagram.SessionOf(req), p)
	switch refusal := d.refuseUnknown(req); {
	case refusal != nil:
		reply(refusal)
	case isReading(req):
		d.upstream.Queries.Read(&p.caller, call.ID, req, reply)
	default:
		d.route(&p.caller, req, reply)
	}
}

func (d *Door) answerCall(p *path, id uint64, response []byte) {
	p.mu.Lock()
	room := min(int(p.allowed), datagram.MaxSize) - datagram.ReplyOverhead
	p.mu.Unlock()
	if response = datagram.Fit(response, room); response != nil {
		d.sendFrame(p, wire.TypeReply, func(b []byte) []byte { return append(wire.AppendID(b, id), response...) })
	}
}

// sendFrame sends a reply that says nothing of the appends that the door holds, since it may overtake their answers.
func (d *Door) sendFrame(p *path, t wire.Type, appendBody func([]byte) []byte) {
	var r replies
	packet := datagram.AppendFrame(r.begin(d), t, appendBody)
	p.mu.Lock()
	r.end(p, p.SealReply(packet, 0, 0))
	p.mu.Unlock()
	r.send(d)
}

// follow has a session's notices sent on a path as well.
func (s *sessions) follow(secret wire.Secret, p *path) {
	if p.latestSecret.Swap(uint64(secret)) == uint64(secret) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.paths[secret] == p || p.gone {
		return
	}
	if len(p.secrets) == sessionsOfAPath {
		s.unfollow(p.secrets[0], p)
		p.secrets = slices.Delete(p.secrets, 0, 1)
	}
	if s.paths == nil {
		s.paths = map[wire.Secret]*path{}
	}
	s.paths[secret], p.secrets = p, append(p.secrets, secret)
}

func (s *sessions) unfollow(secret wire.Secret, p *path) {
	if s.paths[secret] == p {
		delete(s.paths, secret)
	}
}

func (s *sessions) dropPath(p *path) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, secret := range p.secrets {
		s.unfollow(secret, p)
	}
	p.secrets, p.gone = nil, true
}

// notify passes on a Notices frame.
func (d *Door) notify(body []byte) error {
	onPaths, err := d.sessions.notify(body)
	for _, n := range onPaths {
		d.sendFrame(n.to, wire.TypeNotices, n.AppendTo)
	}
	return err
}

type pathNotice struct {
	wire.Notice
	to *path
}
