package state

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Each inbox lists the streams that have snapshots of its workers' states. A stream enters the list when a key that reaches the inbox
// gives it a snapshot's cursor, and leaves with that cursor. See journal/what-readers-need.md.

// maxSnapshotStreams is enough for 16 states of the largest inbox.
const maxSnapshotStreams = 16 * maxBlock

type snapshotStreams struct {
	mu sync.Mutex // the appends of several sets are applied at once
	// ids has the end of each stream's last gap, or zero.
	ids map[wire.ShardID]wire.Seq
	// full changes only at a tick, so that no append's outcome depends on those of another set.
	full bool
}

func (s *snapshotStreams) admits(id wire.ShardID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, listed := s.ids[id]
	return listed || !s.full
}

func (s *snapshotStreams) list(id wire.ShardID, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !listed {
		delete(s.ids, id)
	} else if _, found := s.ids[id]; !found {
		s.ids[id] = 0
	}
}

func (m *Machine) noteFullInboxes() {
	for _, p := range m.pools {
		if p.inbox != nil && m.has(listedSnapshots) {
			p.inbox.snapshots.full = len(p.inbox.snapshots.ids) >= maxSnapshotStreams
		}
	}
}

// snapshotAt returns what a cursor says, and the inbox that it names. That is nil unless the cursor is a snapshot's.
func (ps *poolTable) snapshotAt(cursor []byte) (inbox.Snapshot, *pool) {
	if s, ok := inbox.ParseSnapshotCursor(cursor); ok {
		return s, ps.inboxSummed(s.At.Sum())
	}
	return inbox.Snapshot{}, nil
}

// checkSnapshotCursor refuses a cursor that would have retention wait in an inbox which the key does not reach, or that has its limit of snapshots.
func (m *Machine) checkSnapshotCursor(key uint64, id wire.ShardID, cursor []byte) error {
	if _, p := m.snapshotAt(cursor); p == nil || !m.has(waitingRules) {
		return nil
	} else if err := m.Authorize(key, pb.Role_ROLE_READ, p.inbox.reach); err != nil || p.inbox.snapshots.admits(id) {
		return err
	}
	return refused("an inbox has at most %d streams of snapshots: run `driftproof pool seek STREAM --start` on those that are no longer used", maxSnapshotStreams)
}

// setCursor follows checkSnapshotCursor and editShard.
func (m *Machine) setCursor(id wire.ShardID, sh *shard, cursor []byte) {
	if old := m.cursors.get(sh); inbox.MayBeSnapshotCursor(old) || inbox.MayBeSnapshotCursor(cursor) {
		_, from := m.snapshotAt(old)
		_, to := m.snapshotAt(cursor)
		if from != nil && from != to {
			from.inbox.snapshots.list(id, false)
		}
		if to != nil {
			to.inbox.snapshots.list(id, true)
		}
	}
	m.cursors.set(sh, cursor)
}

// SnapshotStreams returns those that an inbox lists, in any order.
func (ps *poolTable) SnapshotStreams(name string) []wire.ShardID {
	if p := ps.poolsBy[name]; p != nil && p.inbox != nil {
		return slices.Collect(maps.Keys(p.inbox.snapshots.ids))
	}
	return nil
}

// LatestSnapshot returns what a stream's cursor says, and the name of its inbox, if it is that of a snapshot.
func (m *Machine) LatestSnapshot(id wire.ShardID) (s inbox.Snapshot, ofInbox string) {
	if s, p := m.snapshotAt(m.Cursor(id)); p != nil {
		return s, p.name
	}
	return s, ""
}

// noteSnapshotsGap records that a stream has lost events below a number, if an inbox lists it.
func (m *Machine) noteSnapshotsGap(id wire.ShardID, end wire.Seq) {
	if _, p := m.snapshotAt(m.Cursor(id)); p != nil && m.has(listedSnapshots) {
		if earlier, listed := p.inbox.snapshots.ids[id]; listed {
			p.inbox.snapshots.ids[id] = max(earlier, end)
		}
	}
}

// SnapshotIncludes returns the last event of the inbox that a stream's latest snapshot includes, or zero if a trim or a loss has taken a part of it.
func (m *Machine) SnapshotIncludes(id wire.ShardID) uint64 {
	s, p := m.snapshotAt(m.Cursor(id))
	if first, next := m.Bounds(id); p == nil || wire.Seq(s.First) < max(first, p.inbox.snapshots.ids[id]) || wire.Seq(s.Last) >= next {
		return 0
	}
	return s.At.Handled
}

// findSnapshots makes the lists afresh for a state before version 8, whose snapshots lack them.
// The writer of a cursor could be checked only once its inbox existed, and each append by name replaces the cursor.
func (m *Machine) findSnapshots() {
	for _, name := range m.Inboxes() {
		clear(m.poolsBy[name].inbox.snapshots.ids)
	}
	for id := range wire.ShardID(m.shardCount) {
		if _, p := m.snapshotAt(m.Cursor(id)); p != nil && m.LastAppend(id) >= p.inbox.created && !m.neverGranted(id, m.shard(id).token) {
			p.inbox.snapshots.list(id, true)
		}
	}
}

// A doubt is a shard whose cursor names an inbox. It may be from before version 7, when nothing checked its writer, and there is a key
// that can write the shard and does not reach the inbox.
type doubt struct {
	id    wire.ShardID
	inbox *pool
	key   *pb.Key
}

func (m *Machine) doubts() (all []doubt) {
	add := func(id wire.ShardID, name string, in *pool) {
		if i := slices.IndexFunc(m.keys, func(k *pb.Key) bool {
			return k.GetRole() >= pb.Role_ROLE_WRITE && reaches(k.GetPrefix(), name) && !reaches(k.GetPrefix(), in.inbox.reach)
		}); i >= 0 {
			all = append(all, doubt{id, in, m.keys[i]})
		}
	}
	for _, p := range m.pools {
		if p.inbox != nil && m.waitingSince != 0 {
			for _, id := range slices.Sorted(maps.Keys(p.inbox.snapshots.ids)) {
				add(id, m.name(id), p)
			}
		} else if name := m.InboxReadBy(p.name); name != "" && !m.SurelyReads(p.name, name) && p.inner.state != pb.PoolState_POOL_STATE_RETIRED {
			add(p.inner.id(0), p.inner.nameOf(0), m.poolsBy[name])
		}
	}
	return all
}

// CheckDoubtfulCursors says why the cluster must not go on to version 8: an age limit would no longer wait for a reader that may be real.
func (m *Machine) CheckDoubtfulCursors() error {
	if m.has(listedSnapshots) {
		return nil
	}
	for _, d := range m.doubts() {
		for partition := range d.inbox.size {
			if !m.WaitsForPools(m.Retention(d.inbox.id(partition))) {
				continue
			}
			remedy := fmt.Sprintf("run `driftproof pool seek %s --start`", m.name(d.id))
			if p, _ := m.blockAt(d.id); p != nil {
				remedy = fmt.Sprintf("retire the pool %q", p.name)
			}
			return refused("the age limit of the inbox %q waits for the cursor of %q, which the key %q may have stored without reaching that inbox. "+
				"Version 8 ignores such a cursor until it is stored again. If it is not that of a real reader, %s. If it is, remove the limit until its workers have stored new cursors",
				d.inbox.name, m.name(d.id), d.key.GetName(), remedy)
		}
	}
	return nil
}

// beginListing comes before the cluster's version is raised.
func (m *Machine) beginListing(to uint8) {
	if m.has(listedSnapshots) || to <= m.version {
		return
	}
	if m.findSnapshots(); applyRule(to) < listedSnapshots {
		return
	}
	for _, d := range m.doubts() {
		d.inbox.inbox.snapshots.list(d.id, false)
		if p, _ := m.blockAt(d.id); p != nil {
			p.soughtInbox, p.cursorWriters = 0, slices.Repeat([]string{d.key.GetPrefix()}, len(p.cursorWriters))
		}
	}
}

func (m *Machine) appendSnapshotStreams(b []byte) []byte {
	for _, name := range m.Inboxes() {
		s := &m.poolsBy[name].inbox.snapshots
		b = varint.Append(b, uint64(one(s.full)), uint64(len(s.ids)))
		for _, id := range slices.Sorted(maps.Keys(s.ids)) {
			b = varint.Append(b, uint64(id), uint64(s.ids[id]))
		}
	}
	return b
}

func (ld *loader) readSnapshotStreams() {
	for _, name := range ld.Inboxes() {
		s := &ld.poolsBy[name].inbox.snapshots
		s.full = ld.from.bool()
		for n := ld.from.upTo(MaxShards); n > 0 && ld.from.ok(); n-- {
			id := wire.ShardID(ld.from.below(ld.shardCount))
			s.ids[id] = wire.Seq(ld.from.upTo(math.MaxInt64))
		}
	}
}
