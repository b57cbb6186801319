package holder

import (
	"maps"
	"slices"
)

// Want is a request for a shard by name. Unless it is cancelled, it ends in Granted or Refused.
type Want struct {
	// Owner is the host's to use.
	Owner any
	Shard string
	// Placed, unless it is nil, is called once the want stands in the service's queue. It has the rules of a Host's methods.
	Placed func()

	session *Session
	wait    bool
}

// A claim is a session's business with one name. The service sees at most one request or grant
// for it at a time, so a change that names the shard is never ambiguous. Other wants of the same
// session take turns here. A claim with neither want nor lease is being withdrawn.
type claim struct {
	asked  *Want
	lease  *Lease
	behind []*Want
}

// Acquire asks for a shard. With wait it queues, and without it is refused if the shard is held.
func (s *Session) Acquire(shard string, wait bool, owner any) *Want {
	w := &Want{Owner: owner, Shard: shard, session: s, wait: wait}
	cl := s.claims[shard]
	switch {
	case s.Refusal() != nil:
		s.refuse(w, s.Refusal())
	case cl == nil:
		s.claims[shard] = &claim{behind: []*Want{w}}
		s.vacate(shard)
	case !wait && s.Claims(shard):
		s.refuse(w, ErrBusy)
	default:
		cl.behind = append(cl.behind, w)
	}
	return w
}

// Claims reports whether the session holds the shard or has asked for it.
func (s *Session) Claims(shard string) bool {
	cl := s.claims[shard]
	return cl != nil && (cl.asked != nil || cl.lease != nil)
}

// placed follows the command that asked for the shard.
func (s *Session) placed(shard string) {
	if cl := s.claims[shard]; cl != nil && cl.asked != nil && cl.asked.Placed != nil {
		cl.asked.Placed()
	}
}

// Cancel withdraws a want that has not ended. If the grant is already on its way, it is released.
func (w *Want) Cancel() {
	s := w.session
	switch cl := s.claims[w.Shard]; {
	case cl == nil:
	case cl.asked == w:
		cl.asked = nil
		cmd := s.commandFor(release, w.Shard)
		cmd.shards = append(cmd.shards, w.Shard)
	default:
		cl.behind = slices.DeleteFunc(cl.behind, func(other *Want) bool { return other == w })
	}
}

// vacate gives the name to the next want, now that the last request or lease is done with.
func (s *Session) vacate(shard string) {
	cl := s.claims[shard]
	if cl == nil || len(cl.behind) == 0 {
		delete(s.claims, shard)
		return
	}
	w, behind := cl.behind[0], cl.behind[1:]
	*cl = claim{asked: w}
	for _, other := range behind {
		if other.wait {
			cl.behind = append(cl.behind, other)
		} else {
			s.refuse(other, ErrBusy)
		}
	}
	kind := acquireOrFail
	if w.wait {
		kind = acquireOrWait
	}
	cmd := s.commandFor(kind, shard)
	cmd.shards = append(cmd.shards, shard)
}

// fulfil returns the want that a grant answers, or nil if it was withdrawn.
func (s *Session) fulfil(l *Lease) *Want {
	cl := s.claims[l.Shard]
	if cl == nil || cl.asked == nil {
		return nil
	}
	w := cl.asked
	cl.asked, cl.lease = nil, l
	return w
}

func (s *Session) deny(shard string, err error) {
	if cl := s.claims[shard]; cl != nil && cl.asked != nil {
		s.refuse(cl.asked, err)
		s.vacate(shard)
	}
}

// forget takes a lease out of the holdings.
func (s *Session) forget(l *Lease) {
	if s.leases[l.ID] != l {
		return
	}
	delete(s.leases, l.ID)
	if cl := s.claims[l.Shard]; cl != nil && cl.lease == l {
		s.vacate(l.Shard)
	}
}

func (s *Session) refuseWants(err error) {
	for _, shard := range slices.Sorted(maps.Keys(s.claims)) {
		cl := s.claims[shard]
		if cl.asked != nil {
			s.refuse(cl.asked, err)
		}
		for _, w := range cl.behind {
			s.refuse(w, err)
		}
	}
	clear(s.claims)
}

func (s *Session) refuse(w *Want, err error) { s.tell(Event{Kind: Refused, Want: w, Err: err}) }
