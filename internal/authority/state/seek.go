package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/varint"
)

// These are an operator's ways to free a share or a block. journal/moving-positions.md has the options.

// maxSkipped bounds the events that a group remembers to leave out.
const maxSkipped = 256

// Start says where a feed begins that has no position yet. A seek stores one as a share's cursor.
type Start struct {
	// Index and Time are the log index and the service time of the decision. What was trimmed by then is not missed.
	Index uint64
	Time  time.Duration
	// With neither of these, it begins at the oldest kept event. With both, the share has caught up at Time, and its time is still to come.
	FromNow        bool
	SinceUnixMilli int64
	// Told says that a share which is moved to a time has been told what it may have missed of the streams with lower ids.
	Told wire.ShardID
}

// startTag begins a coded Start. A feed's position begins with its version, which is lower. All four clients tell a seek by it.
const startTag = 0xff

// Encode returns the start as a share's position. Told shares a field with FromNow, so that earlier releases can read it.
func (s Start) Encode() []byte {
	return varint.Append([]byte{startTag}, s.Index, uint64(s.Time), uint64(s.Told)<<1|uint64(one(s.FromNow)), uint64(s.SinceUnixMilli))
}

// ParseStart returns the Start that a cursor holds, if it is one.
func ParseStart(cursor []byte) (_ Start, ok bool) {
	if len(cursor) == 0 || cursor[0] != startTag {
		return Start{}, false
	}
	r := varint.Reader{Rest: cursor[1:]}
	index, at, flags, since := r.Next(), r.Next(), r.Next(), r.Next()
	s := Start{index, time.Duration(at), flags&1 == 1, int64(since), wire.ShardID(flags >> 1)}
	return s, !r.Bad && len(r.Rest) == 0 && s.Index >= Origin
}

// seek only checks the request unless apply is set.
func (m *Machine) seek(key uint64, r *pb.SeekRequest, apply bool) error {
	ids, whole, err := m.sought(key, r.GetName())
	if err != nil {
		return err
	}
	cursor, err := m.cursorFor(ids[0], r)
	if err == nil {
		err = m.checkSnapshotCursor(key, ids[0], cursor)
	}
	if err == nil && apply && m.has(judgedSeeks) && !r.GetForce() {
		err = m.judgeInboxSeek(key, ids[0], cursor)
	}
	if err != nil || !apply {
		return err
	}
	ofSnapshots := inbox.MayBeSnapshotCursor(m.Cursor(ids[0])) || inbox.MayBeSnapshotCursor(cursor)
	for _, id := range ids {
		if m.live(m.shard(id)) { // or its next save would undo this
			m.revoke(m.holdingOf(id), id)
		}
		m.noteSoughtInbox(id)
		sh := m.editShard(id)
		sh.token = max(sh.token, 1) // a snapshot has no record of a shard with no token
		m.setCursor(id, sh, cursor)
		p, block := m.blockAt(id)
		m.noteCursor(p, block, key)
		m.noteSoughtBlock(p, block)
		m.retryNow(id)
	}
	if whole != nil {
		whole.skipped = nil
	}
	m.noteMove(ids[0], r, whole != nil)
	m.outdateTrims()
	m.noteSeekOf(ids[0], ofSnapshots)
	return nil
}

// retryNow ends the delays of a shard whose handlers have been failing, since retention could overtake it again meanwhile.
// A worker has a delay of its own, for the one grant that follows a failure. So that grant is made and recalled.
func (m *Machine) retryNow(id wire.ShardID) {
	p, index := m.poolOf(id)
	if sh := m.shard(id); !m.has(promptRetries) || p == nil || !sh.phase.kept() || sh.byName() || sh.phase == held && !m.failed(id) {
		return
	}
	if h := m.holdingOf(id); m.shard(id).phase == resting && h.member && m.fit(h.session) && p.active() {
		m.grant(h, id)
		p.grants++
	}
	m.recall(p, index/p.block)
}

// sought returns the shards that a seek names, and the group if it names a whole one.
func (m *Machine) sought(key uint64, name string) (ids []wire.ShardID, whole *Group, err error) {
	if p, err := m.findPool(key, pb.Role_ROLE_ADMIN, name); err == nil {
		if p.group == nil {
			return nil, nil, invalid("%q is a pool, whose cursors move one at a time: name one, such as %q", name, p.dealt().nameOf(0))
		}
		if err := m.checkMoving(key, p); err != nil {
			return nil, nil, err
		}
		for share := range p.size {
			ids = append(ids, p.id(share))
		}
		return ids, p.group, nil
	}
	id, err := m.findShard(key, pb.Role_ROLE_ADMIN, name)
	switch {
	case pb.CodeOf(err) == pb.Code_CODE_NOT_FOUND:
		err = pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no consumer group, share, block or shard %q", name)
	case err == nil && m.LeaseOf(id) != id:
		err = invalid("%q has no cursor of its own: name its block, %q", name, m.name(m.LeaseOf(id)))
	case err == nil:
		p, _ := m.poolOf(id)
		err = m.checkMoving(key, p)
	}
	return []wire.ShardID{id}, nil, err
}

// checkMoving says why a key may not move the cursors of p, which may be nil. A seek also revokes, and it decides
// what is read or stored in streams of other names, so it takes the reach that holding the lease does.
func (m *Machine) checkMoving(key uint64, p *pool) error {
	if !m.has(seekReach) || p == nil {
		return nil
	}
	return cmp.Or(p.checkNotInbox(), m.checkBlockAccess(key, pb.Role_ROLE_ADMIN, p), m.checkLending(key, p))
}

// orderInGroup returns what the seek of a name follows and marks. A group's seek moves every share and forgets the
// skips, so it takes turns with the commands about those parts, which do not affect each other.
func (m *Machine) orderInGroup(name string) (follows, marks *subject) {
	if p := m.poolsBy[name]; p != nil {
		return &subject{groupPart, name}, nil
	}
	if id, ok := m.Lookup(name); ok {
		if p, _ := m.poolOf(id); p != nil && p.group != nil {
			return orderAsPartOf(p.name)
		} else if p != nil {
			return &subject{poolDeletion, p.named().name}, nil
		}
	}
	return nil, nil
}

// poolSought returns the name of the pool or the group whose cursors the seek of a name moves, if there is one.
func (m *Machine) poolSought(name string) string {
	around, _ := m.poolNamed(name)
	if p := cmp.Or(m.poolsBy[name], around); p != nil {
		return p.named().name
	}
	return ""
}

const seekKind, groupPart = "seek", "group-part"

func orderAsPartOf(group string) (follows, marks *subject) {
	return &subject{seekKind, group}, &subject{groupPart, group}
}

// cursorFor returns the cursor that a seek gives a shard.
func (m *Machine) cursorFor(id wire.ShardID, r *pb.SeekRequest) ([]byte, error) {
	_, byTime := r.GetTo().(*pb.SeekRequest_SinceUnixMs)
	_, byCursor := r.GetTo().(*pb.SeekRequest_Cursor)
	p, _ := m.poolOf(id)
	switch share := p != nil && p.group != nil; {
	case r.GetTo() == nil:
		return nil, invalid("a seek needs one of start, since_unix_ms, now and cursor")
	case share && byCursor:
		return nil, invalid("%q reads the feed, so it moves to the start, to a time or to the present, and not to a cursor", r.GetName())
	case share:
		return Start{m.index, m.clock.now, r.GetNow() != nil, max(r.GetSinceUnixMs(), 0), 0}.Encode(), nil
	case byTime || r.GetNow() != nil:
		return nil, invalid("the cursor of %q is a position in its source, which alone knows the times: give the cursor", r.GetName())
	case byCursor && (len(r.GetCursor()) == 0 || len(r.GetCursor()) > wire.MaxCursorBytes):
		return nil, invalid("a cursor has from 1 to %d bytes, and this one has %d", wire.MaxCursorBytes, len(r.GetCursor()))
	}
	return r.GetCursor(), nil
}

type eventID struct {
	shard wire.ShardID
	seq   wire.Seq
}

// Skips reports whether the group's pages leave an event out.
func (g *Group) Skips(shard wire.ShardID, seq wire.Seq) bool {
	return slices.Contains(g.skipped, eventID{shard, seq})
}

// SkipsTrim reports whether the group goes on past what the log entry at an index trimmed.
func (g *Group) SkipsTrim(index uint64) bool { return g.trimsSkipped != 0 && index <= g.trimsSkipped }

const everyTrim = math.MaxUint64

// skipSubject is what a skip is about. Skips of different events do not replace each other.
func skipSubject(r *pb.SkipRequest) string {
	return fmt.Sprintf("%q %q %d", r.GetGroup(), r.GetEvent().GetShard(), r.GetEvent().GetSeq())
}

// skip only checks the request unless apply is set.
func (m *Machine) skip(key uint64, r *pb.SkipRequest, apply bool) error {
	p, err := m.findPool(key, pb.Role_ROLE_ADMIN, r.GetGroup())
	if err != nil {
		return err
	}
	if p.group == nil {
		return invalid("%q is a pool, and not a consumer group", p.name)
	}
	if err := m.checkLending(key, p); err != nil {
		return err
	}
	g := *p.group
	switch {
	case r.GetTrimmed() == pb.SkipRequest_TRIMMED_SO_FAR:
		g.trimsSkipped = m.index
	case r.GetTrimmed() == pb.SkipRequest_TRIMMED_ALWAYS:
		g.trimsSkipped = everyTrim
	case r.GetEvent() == nil:
		return invalid("a skip needs an event, TRIMMED_SO_FAR or TRIMMED_ALWAYS")
	default:
		err = m.skipEvent(&g, r.GetEvent().GetShard(), wire.Seq(r.GetEvent().GetSeq()))
	}
	if err != nil || !apply {
		return err
	}
	if *p.group = g; r.GetEvent() == nil {
		for share := range p.size {
			m.retryNow(p.id(share))
		}
	}
	return nil
}

func (m *Machine) skipEvent(g *Group, stream string, seq wire.Seq) error {
	if !prefix.Covers(prefix.Parse(g.Prefix), stream) {
		return invalid("the group reads the prefix %q, and so not the stream %q", g.Prefix, stream)
	}
	id, ok := m.Lookup(stream)
	if !ok || seq == 0 || seq > m.shard(id).last {
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "the stream %q has no event %d", stream, seq)
	}
	if !g.Skips(id, seq) {
		g.skipped = append(slices.Clone(g.skipped[one(len(g.skipped) == maxSkipped):]), eventID{id, seq})
	}
	return nil
}
