package holder

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A datagram has room for a few dozen changes, so more than this many are worth a connection.
const manyChanges = 256

var errRevoked = fmt.Errorf("%w: the service has ended its token", ErrLost)

// Notice takes the door's hint that a session has changed.
func (c *Core) Notice(n wire.Notice) {
	// Only a reply is believed: a notice may be about an earlier session with the same secret.
	if s := c.bySecret[n.Secret]; s != nil && n.Version > s.have {
		if n.Version == wire.SessionEnded {
			s.renew()
			return
		}
		s.hinted = s.fetch != nil
		s.fetchChanges()
	}
}

// update applies the changes that follow on from those it has, and asks for any that are missing.
func (s *Session) update(u *pb.SessionUpdate) {
	s.latest = max(s.latest, u.GetVersion())
	for _, change := range u.GetChanges() {
		if change.Version == s.have+1 {
			s.have++
			s.apply(change)
		}
	}
	s.extend()
	s.finishCommand()
	if s.have < s.latest {
		s.fetchChanges()
	}
}

func (s *Session) fetchChanges() {
	if s.fetch != nil || s.phase != open && s.phase != flushing {
		return
	}
	had := s.have
	s.fetch = s.call(&pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: s.id, Have: had}}},
		func(u *pb.SessionUpdate) bool {
			if s.have == had && had < s.latest && len(u.GetChanges()) == 0 {
				return true // that server is behind
			}
			hinted := s.hinted
			s.fetch, s.hinted = nil, false
			s.update(u)
			if hinted {
				s.fetchChanges()
			}
			return false
		})
	s.fetch.large = s.latest > had+manyChanges
}

func (s *Session) apply(change *pb.Change) {
	l := s.leases[wire.ShardID(change.ShardId)]
	current := l != nil && l.Token == wire.Token(change.Token) // or else it was released or fenced before
	switch change.Kind {
	case pb.Change_KIND_GRANTED:
		if l != nil && !current {
			l.lose(errRevoked)
		}
		if !current {
			s.grant(change)
		}
	case pb.Change_KIND_RECALLED:
		if current && change.Extendable {
			s.recalls = append(s.recalls, recall{lease: l, at: s.core.now, free: s.core.now, waiter: s.core.host.Waiter(l)})
		}
		if current {
			s.core.hurry(l)
		}
		if current && l.phase == PhaseLive {
			s.tell(Event{Kind: Recalled, Lease: l})
		}
	case pb.Change_KIND_REVOKED:
		if current {
			l.lose(errRevoked)
		}
	case pb.Change_KIND_BUSY:
		s.deny(change.Shard, ErrBusy, false)
	case pb.Change_KIND_WITHDRAWN:
		s.withdrawn(change.Shard)
	case pb.Change_KIND_ROLL_CALL:
		s.route.checkAt = 0 // there is no time to make up for a lost datagram
		s.renew()
	case pb.Change_KIND_RETIRED:
		s.refuse(&Want{Shard: change.Pool}, change.Error)
	case pb.Change_KIND_REFUSED:
		if change.Shard == "" && len(s.commands) > 0 {
			s.commands[0].refusal = change.Error
		} else {
			s.deny(change.Shard, change.Error, change.Error.GetCode() == pb.Code_CODE_UNAVAILABLE)
		}
	}
}

func (s *Session) grant(change *pb.Change) {
	l := s.core.host.NewLease(s)
	l.Shard, l.ID, l.Token, l.Index = change.Shard, wire.ShardID(change.ShardId), wire.Token(change.Token), -1
	l.session, l.slot, l.next, l.stored = s, uint8(change.Slot), wire.Seq(change.Next), wire.Seq(change.Next)
	if l.hasCursor = len(change.Cursor) > 0; l.hasCursor || change.BlockShards > 0 {
		l.granted = &granted{change.Cursor, int(change.BlockShards)}
	}
	var want *Want
	if change.Pool != "" || change.BlockShards > 0 {
		l.Index = int32(change.PoolIndex)
	}
	if change.Pool == "" {
		s.finishRelease(l.Shard)
		want = s.fulfil(l)
	}
	if s.phase != open || change.Pool == "" && want == nil {
		l.phase = PhaseReleased // nobody will hear of it
		s.queueRelease(l)
		return
	}
	s.leases[l.ID] = l
	s.tell(Event{Kind: Granted, Lease: l, Want: want})
}
