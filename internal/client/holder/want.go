package holder

import (
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// Want is a request for a shard by name. Unless it is cancelled, it ends in Granted or Refused.
type Want struct {
	// Owner is the host's to use.
	Owner any
	Shard string

	session *Session
	wait    bool
	// sent is set once its command is. A want that is cancelled keeps its place until the service has withdrawn it.
	sent, cancelled bool
}

// A claim is a session's business with one name. The service grants a session's places in their order, so a change
// that names the shard is not ambiguous.
type claim struct {
	asked       []*Want
	lease       *Lease
	behind      []*Want // those that have yet to be asked for
	withdrawals int     // those whose commands have not finished
}

// Acquire asks for a shard. With wait it queues, and without it is refused if the shard is held.
func (s *Session) Acquire(shard string, wait bool, owner any) *Want {
	w := &Want{Owner: owner, Shard: shard, session: s, wait: wait}
	cl := s.claims[shard]
	switch {
	case s.Refusal() != nil:
		s.refuse(w, s.Refusal())
	case !wait && s.Claims(shard):
		s.refuse(w, ErrBusy)
	case cl == nil:
		s.claims[shard] = &claim{behind: []*Want{w}}
		s.askNext(shard)
	default:
		cl.behind = append(cl.behind, w)
		s.askNext(shard)
	}
	return w
}

// Claims reports whether the session holds the shard or has asked for it.
func (s *Session) Claims(shard string) bool {
	cl := s.claims[shard]
	return cl != nil && (cl.lease != nil || slices.ContainsFunc(cl.asked, func(w *Want) bool { return !w.cancelled }))
}

func (s *Session) isAsked(w *Want) bool {
	cl := s.claims[w.Shard]
	return cl != nil && slices.Contains(cl.asked, w)
}

// Cancel withdraws a want that has not ended. If the grant is already on its way, it is released.
func (w *Want) Cancel() {
	s := w.session
	switch cl := s.claims[w.Shard]; {
	case cl == nil || w.cancelled:
	case s.isAsked(w):
		w.cancelled = true
		cl.withdrawals++
		cmd := s.commandFor(release, w.Shard)
		cmd.wants = append(cmd.wants, w)
	default:
		cl.behind = without(cl.behind, w)
		s.askNext(w.Shard)
	}
}

func without(wants []*Want, w *Want) []*Want {
	return slices.DeleteFunc(wants, func(other *Want) bool { return other == w })
}

// askNext asks for the wants whose turn has come, and drops the claim if nothing is left of it.
func (s *Session) askNext(shard string) {
	cl := s.claims[shard]
	if cl == nil {
		return
	}
	idle := func() bool { return len(cl.asked) == 0 && cl.lease == nil && cl.withdrawals == 0 }
	for len(cl.behind) > 0 && (idle() || cl.behind[0].wait) {
		w := cl.behind[0]
		cl.asked, cl.behind = append(cl.asked, w), slices.DeleteFunc(cl.behind[1:], func(other *Want) bool {
			if !other.wait {
				s.refuse(other, ErrBusy)
			}
			return !other.wait
		})
		kind := acquireOrFail
		if w.wait {
			kind = acquireOrWait
		}
		cmd := s.commandFor(kind, shard)
		cmd.wants, cmd.further = append(cmd.wants, w), cmd.further || len(cl.asked) > 1
	}
	if idle() {
		delete(s.claims, shard)
	}
}

// addWithdrawals names those of the wants that still have their places.
func (s *Session) addWithdrawals(r *pb.ReleaseRequest, wants []*Want) {
	var places []uint32
	for _, w := range wants {
		if !s.isAsked(w) {
			continue
		}
		asked, behind := s.claims[w.Shard].asked, uint32(0)
		for _, other := range asked[slices.Index(asked, w)+1:] {
			if other.sent {
				behind++
			}
		}
		w.sent = false // it no longer counts for the next of these
		r.Withdraw, places = append(r.Withdraw, w.Shard), append(places, behind)
	}
	if slices.ContainsFunc(places, func(behind uint32) bool { return behind > 0 }) {
		r.PlacesBehind = places
	}
}

// withdrawn follows the change that tells of a withdrawal. Those of one command come in its order.
func (s *Session) withdrawn(shard string) {
	cl := s.claims[shard]
	if cl == nil || len(s.commands) == 0 || s.commands[0].kind != release {
		return
	}
	cmd := s.commands[0]
	for i := cmd.withdrawn; i < len(cmd.wants); i++ {
		if w := cmd.wants[i]; w.Shard == shard && s.isAsked(w) {
			cl.asked, cmd.withdrawn = without(cl.asked, w), i+1
			return
		}
	}
}

// finishWithdrawal follows the command that withdrew the want.
func (s *Session) finishWithdrawal(w *Want) {
	if cl := s.claims[w.Shard]; cl != nil {
		cl.asked = without(cl.asked, w)
		cl.withdrawals--
		s.askNext(w.Shard)
	}
}

// fulfil returns the want that a grant answers, or nil if it was withdrawn.
func (s *Session) fulfil(l *Lease) *Want {
	cl := s.claims[l.Shard]
	if cl == nil || len(cl.asked) == 0 {
		return nil
	}
	w := cl.asked[0]
	if cl.asked = without(cl.asked, w); w.cancelled {
		return nil
	}
	cl.lease = l
	s.askNext(l.Shard)
	return w
}

// deny refuses the first want that was asked for, or the latest if the queue had no room for it.
func (s *Session) deny(shard string, err error, noRoom bool) {
	cl := s.claims[shard]
	if cl == nil || len(cl.asked) == 0 {
		return
	}
	w := cl.asked[0]
	for _, other := range cl.asked {
		if noRoom && other.sent {
			w = other
		}
	}
	if cl.asked = without(cl.asked, w); !w.cancelled {
		s.refuse(w, err)
	}
	s.askNext(shard)
}

// forget takes a lease out of the holdings.
func (s *Session) forget(l *Lease) {
	if s.leases[l.ID] != l {
		return
	}
	delete(s.leases, l.ID)
	if cl := s.claims[l.Shard]; cl != nil && cl.lease == l {
		cl.lease = nil
		s.askNext(l.Shard)
	}
}

func (s *Session) refuseWants(err error) {
	for _, shard := range slices.Sorted(maps.Keys(s.claims)) {
		cl := s.claims[shard]
		for _, w := range slices.Concat(cl.asked, cl.behind) {
			if !w.cancelled {
				s.refuse(w, err)
			}
		}
	}
	clear(s.claims)
}

func (s *Session) refuse(w *Want, err error) { s.tell(Event{Kind: Refused, Want: w, Err: err}) }
