package state

import (
	"errors"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// maxChanges is how many unacknowledged changes stop a session from asking for, or being dealt,
	// any more. Its log can pass this only by what its shards and places in queues still bring.
	maxChanges = 1 << 18
	// maxChangesPerPage bounds one update, and maxChangesPerEntry all the updates of one entry.
	maxChangesPerPage  = 4096
	maxChangesPerEntry = 2 * maxChangesPerPage
)

// change is a compact pb.Change. It is immutable.
type change struct {
	kind    pb.Change_Kind
	shard   wire.ShardID
	byName  bool // a grant that answers an acquire
	token   wire.Token
	next    wire.Seq
	cursor  string
	refusal *refusal // set exactly for KIND_REFUSED
}

// refusal names what was refused, which need not exist.
type refusal struct {
	shard, pool string
	code        pb.Code
	message     string
}

// changeLog is the history of a session's holdings that its worker may not have applied.
type changeLog struct {
	forgotten uint64 // the version just before the first change
	changes   []change
}

func (l *changeLog) version() uint64 { return l.forgotten + uint64(len(l.changes)) }
func (l *changeLog) full() bool      { return len(l.changes) >= maxChanges }

// after returns the changes that are kept and later than a version.
func (l *changeLog) after(have uint64) []change {
	return l.changes[min(max(have, l.forgotten), l.version())-l.forgotten:]
}

func (l *changeLog) forget(have uint64) {
	rest := l.after(have)
	l.forgotten = l.version() - uint64(len(rest))
	if l.changes = rest; len(rest) == 0 {
		l.changes = nil
	}
}

// checkRoom comes before a request that may add changes.
func (l *changeLog) checkRoom() error {
	if !l.full() {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the session has %d changes that it has not applied: fetch them, renew with the new version, and send this again", len(l.changes))
}

func (m *Machine) record(s *session, c change) {
	m.editSession(s)
	s.log.changes = append(s.log.changes, c)
	m.notice(s)
}

func (m *Machine) refuse(s *session, shard, pool string, why error) {
	// A name may be refused for its length, and must not fill the log.
	clip := func(name string) string {
		return strings.Clone(strings.ToValidUTF8(name[:min(len(name), 2*wire.MaxNameBytes)], ""))
	}
	e, _ := errors.AsType[*pb.Error](why)
	m.record(s, change{kind: pb.Change_KIND_REFUSED, refusal: &refusal{clip(shard), clip(pool), e.GetCode(), e.GetMessage()}})
}

func (m *Machine) notice(s *session) {
	if !s.noticed && !m.out.Quiet {
		s.noticed = true
		m.noticed = append(m.noticed, s)
	}
}

func (m *Machine) sendNotices() {
	for _, s := range m.noticed {
		s.noticed = false
		m.out.Notices = append(m.out.Notices, s.notice())
	}
	clear(m.noticed)
	m.noticed = m.noticed[:0]
}

func (s *session) notice() wire.Notice {
	if s.ended {
		return wire.Notice{Secret: s.secret, Version: wire.SessionEnded}
	}
	return wire.Notice{Secret: s.secret, Version: s.log.version()}
}

// Unacked returns a notice for each session with changes that its worker has not acknowledged. A new
// leader sends these, since the old one's may have been lost.
func (ss *sessionTable) Unacked() []wire.Notice {
	var notices []wire.Notice
	for _, s := range ss.sessions {
		if s != nil && len(s.log.changes) > 0 {
			notices = append(notices, s.notice())
		}
	}
	return notices
}

// update answers a command about a session.
func (m *Machine) update(s *session, have uint64, holdMillis uint32) *pb.Response {
	if m.out.Quiet {
		return nil
	}
	u := m.page(s, have, min(m.pageRoom, maxChangesPerPage))
	u.HoldMs = holdMillis
	m.pageRoom -= len(u.Changes)
	return &pb.Response{Body: &pb.Response_Update{Update: u}}
}

// page returns up to limit changes.
//
// A page may hold a grant that has since been revoked, and stop short of the revocation. That is
// harmless. The token is fenced. And the worker cannot have caught up with any confirmation given
// after the revocation, so its Held() ends by the deadline that the next grant waits for.
func (m *Machine) page(s *session, have uint64, limit int) *pb.SessionUpdate {
	u := &pb.SessionUpdate{Session: s.ref(), Version: s.log.version()}
	changes := s.log.after(have)
	first := u.Version - uint64(len(changes)) + 1
	messages := make([]pb.Change, min(len(changes), limit))
	u.Changes = make([]*pb.Change, len(messages))
	for i := range messages {
		c, msg := &changes[i], &messages[i]
		u.Changes[i] = msg
		msg.Version, msg.Kind = first+uint64(i), c.kind
		if r := c.refusal; r != nil {
			msg.Shard, msg.Pool, msg.Error = r.shard, r.pool, &pb.Error{Code: r.code, Message: r.message}
			continue
		}
		msg.Shard, msg.ShardId, msg.Token, msg.Next = m.name(c.shard), uint32(c.shard), uint64(c.token), uint64(c.next)
		msg.Slot = uint32(m.slotOf(c.shard))
		if c.cursor != "" {
			msg.Cursor = []byte(c.cursor)
		}
		if p, index := m.poolOf(c.shard); p != nil {
			if msg.PoolIndex = index; !c.byName {
				msg.Pool = p.named().name
			}
			if p.outer != nil {
				msg.BlockShards = p.outer.block
			}
		}
	}
	return u
}
