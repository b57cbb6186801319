package lanes

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// maxRenewalsInFlight is some 6,000 renewals. While that many bytes of them are in the log and not yet applied, more wait.
const maxRenewalsInFlight = 256 << 10

// renewalLane keeps late renewals from multiplying the leader's work. A client whose renewal is late sends
// more, over its connection and to every door. Of those that have to wait, only a session's latest enters the
// log, in the place of its first, and all get its answer. So the backlog is at most one renewal for each session.
//
// That answer is right for the earlier ones: a worker counts its hold from when it sent the renewal that is
// answered, and it sent each of them before the latest entered the log.
type renewalLane struct {
	waiting  []renewalEntry
	latest   map[wire.Renewer]*place // of those that wait
	proposed []renewalEntry          // and not yet applied, in the log's order
	// These are the sizes of those that wait, as they came, and of those proposed.
	waitingBytes, proposedBytes int
	// added counts the entries, which are applied in that order.
	added uint64
}

type renewalEntry struct {
	data []byte
	// asked has a place for each request of the door's, and logged those that this entry takes to the log.
	// Both are nil if the entry goes as it came.
	asked, logged []*place
}

type place struct {
	request wire.CodedRenewal
	// connected says that one of its requests came on a connection. The state must learn that, even if a datagram was later.
	connected bool
	response  *pb.Response
}

func (l *renewalLane) add(data []byte) {
	e := renewalEntry{data: data}
	if l.waitingBytes+l.proposedBytes >= maxRenewalsInFlight {
		for _, r := range wire.ScanRenewals(data[wire.EntryHeader:]) {
			p, isNew := l.placeFor(r)
			if e.asked = append(e.asked, p); isNew {
				e.logged = append(e.logged, p)
			}
		}
	}
	l.waiting, l.waitingBytes = append(l.waiting, e), l.waitingBytes+len(data)
	l.added++
}

func (l *renewalLane) placeFor(r wire.CodedRenewal) (_ *place, isNew bool) {
	if r.Number == 0 { // an open, a close, or a renewal that apply refuses
		return &place{request: r}, true
	}
	if p := l.latest[r.Renewer]; p != nil {
		if r.Number > p.request.Number {
			p.request = r
		}
		p.connected = p.connected || !r.ByDatagram
		return p, false
	}
	if l.latest == nil {
		l.latest = map[wire.Renewer]*place{}
	}
	p := &place{request: r, connected: !r.ByDatagram}
	l.latest[r.Renewer] = p
	return p, true
}

// heldUp reports whether renewals wait for room.
func (l *renewalLane) heldUp() bool {
	return len(l.waiting) > 0 && l.proposedBytes >= maxRenewalsInFlight
}

// take adds all that waits to out, unless it is held up. With a slow leader, any fixed number in each round trip would
// keep too few sessions alive.
func (l *renewalLane) take(out [][]byte) [][]byte {
	if l.heldUp() {
		return out
	}
	for _, e := range l.waiting {
		data := e.data
		if e.asked != nil {
			data = slices.Clone(data[:wire.EntryHeader])
			for _, p := range e.logged {
				if p.connected && p.request.ByDatagram {
					data = p.request.AppendConnected(data)
				} else {
					data = append(data, p.request.Coded...)
				}
			}
		}
		out, l.proposedBytes = append(out, data), l.proposedBytes+len(data)
		l.proposed = append(l.proposed, renewalEntry{data: data, asked: e.asked, logged: e.logged})
	}
	clear(l.waiting)
	l.waiting, l.waitingBytes, l.latest = l.waiting[:0], 0, nil
	return out
}

// applied takes the responses to the oldest proposed entry, and returns those for the entry that the door sent.
// It is false if the entry was proposed before the lanes were last emptied.
func (l *renewalLane) applied(data []byte, responses []*pb.Response) ([]*pb.Response, bool) {
	if len(l.proposed) == 0 || !bytes.Equal(l.proposed[0].data, data) {
		return nil, false
	}
	e := l.proposed[0]
	l.proposed[0] = renewalEntry{}
	l.proposed, l.proposedBytes = l.proposed[1:], l.proposedBytes-len(data)
	if e.asked == nil {
		return responses, true
	}
	if len(responses) != len(e.logged) { // apply could not parse the entry
		return nil, false
	}
	for i, p := range e.logged {
		p.request.Coded, p.response = nil, responses[i]
	}
	responses = make([]*pb.Response, len(e.asked))
	for i, p := range e.asked {
		responses[i] = p.response
	}
	return responses, true
}
