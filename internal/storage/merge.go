package storage

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A merge writes every event again on every node, and filters make unmerged runs cheap to pass over. So runs are
// merged only when that costs little, when they are bound for the archive, or when there are too many of them.
const (
	topLevel = catalog.TopLevel
	// Runs are sparse if their indexes have this much for each event. A larger group is opened to see that only if it has few events.
	sparseIndexBytes, fewEvents = 32, 1 << 18
	// A tiny group takes its time in round trips and syncs, so several are merged at once.
	tinyGroup, tinyAtOnce = 1 << 20, 4
	// Other groups go one at a time, or so many while upkeep is late. A copy then need not wait for the node's own merge.
	lateAtOnce = 2
	// maxUnmerged runs of one level may wait. Those of all levels can stay open together.
	maxUnmerged = 240
	_           = uint(catalog.MaxOpen - topLevel*maxUnmerged)

	// A node merges by itself after this long for each able node whose turn comes first, unless one is at it.
	mergeStepIn = 10 * time.Second
	// What the peers have said of their runs is used for this long.
	listLasts = 500 * time.Millisecond
	// A large merge must leave this much of the disk free. Finding that out by writing would take the last of it from the log.
	mergeReserve = 512 << 20
)

// roomToMerge returns how much must be free to merge runs of some size. A disk with less has room for few more like them, so they cannot pile up.
func roomToMerge(bytes int64) int64 { return bytes + min(16*bytes, mergeReserve) }

// merges has, for each group that is due and waits for a peer, since when.
type merges map[run.Extent]clock.Instant

// merger is a round of merging at one level.
type merger struct {
	round
	level uint8
	began clock.Instant
	// lists are those of the peers that are up, from the oldest group that is due on, as of listedAt.
	lists    []peerList
	listedAt *clock.Instant
	// hadRoom says that the present pass has had room for some group.
	hadRoom bool
}

type peerList struct {
	plan.Peer
	member  *pb.Member
	merging []uint64
}

// mergeAll merges the groups of one level that are due, oldest first, or copies the peers' merges of them.
func (r round) mergeAll(level uint8) (failure error) {
	if r.Last == 0 {
		r.First = nil
	} else {
		var asking sync.Mutex // a remote caller's table serves one goroutine at a time
		first := r.First
		r.First = func(id wire.ShardID) wire.Seq {
			asking.Lock()
			defer asking.Unlock()
			return first(id)
		}
	}
	m := merger{round: r, level: level, began: r.cfg.Clock.Now()}
	for merged := true; merged && m.hasTime(); {
		m.listedAt = nil
		merged, failure = m.pass()
	}
	return r.problems.report(merging+activity(level), cmp.Or(failure, r.ctx.Err()))
}

func (m *merger) hasTime() bool {
	return m.ctx.Err() == nil && m.cfg.Clock.Now().Sub(m.began) < roundLasts
}

// pass goes through the groups once, and reports whether it merged any.
func (m *merger) pass() (bool, error) {
	var merged atomic.Bool
	var tasks errgroup.Group
	room := semaphore.NewWeighted(tinyAtOnce)
	local, settled := m.layout.Load().listing.Local, m.settled()
	runs, unmerged := sinceMerged(settled, local), 0
	for _, in := range runs {
		if in.Level == m.level && !in.Archived {
			unmerged++
		}
	}
	m.hadRoom = false
	defer func(few bool) { m.canMerge[m.level].Store(m.hadRoom || few) }(unmerged <= maxUnmerged)
	before, waiting := m.merges[m.level], merges{}
	m.merges[m.level] = waiting
	for _, group := range m.dueGroups(settled, runs, unmerged) {
		if m.repairer.Suspects(group...) {
			continue
		}
		whole := m.wholeOf(group)
		waiting[whole] = cmp.Or(before[whole], m.cfg.Clock.Now())
		weight := m.weightOf(group)
		if !m.hasTime() || room.Acquire(m.ctx, weight) != nil {
			continue
		}
		var t *mergeTask
		if m.hasTime() {
			t = m.take(group, whole, m.cfg.Clock.Now().Sub(waiting[whole]))
		}
		if t == nil {
			room.Release(weight)
			continue
		}
		tasks.Go(func() error {
			defer room.Release(weight)
			done, err := m.merge(t)
			merged.CompareAndSwap(false, done)
			return err
		})
	}
	err := tasks.Wait()
	return merged.Load(), err
}

// weightOf returns how many tiny groups one group stands for, among those that are merged at once.
func (s *set) weightOf(group catalog.Runs) int64 {
	switch {
	case group.Bytes() <= tinyGroup:
		return 1
	case s.late.Load():
		return tinyAtOnce / lateAtOnce
	}
	return tinyAtOnce
}

// dueGroups returns the groups that are to become runs of the next level. runs are the end of those that are settled.
func (m *merger) dueGroups(settled, runs catalog.Runs, unmerged int) (due []catalog.Runs) {
	if m.level+1 == topLevel {
		due = append(m.remainsOfLostObject(settled), m.wholeGroups(runs)...)
	}
	saved, overdue := m.savedUp(runs), holdsUpThrough(runs, m.level+1)
	for group := range m.groups(runs) {
		if group[0].Level != m.level || slices.ContainsFunc(group, func(in catalog.Run) bool { return in.Archived }) {
			continue
		}
		if _, waits := saved.Next(group[0].After); !waits && (group[0].After < overdue || m.isDue(group, unmerged)) {
			due = append(due, group)
		}
		unmerged -= len(group)
	}
	return due
}

// holdsUpThrough returns the log index below which runs of a lower level keep too many of this level from being merged, or 0.
// Groups are counted off only after runs of a higher level. See journal/bugs/burst-keeps-later-runs-from-merging.md.
func holdsUpThrough(runs catalog.Runs, level uint8) uint64 {
	later := 0
	for _, in := range slices.Backward(runs) {
		if in.Level == level && level < topLevel && !in.Archived {
			if later++; later > maxUnmerged/2 {
				return in.After
			}
		}
	}
	return 0
}

// peerLists says what the peers have and are merging. One answer serves for many small merges.
func (m *merger) peerLists(after uint64) []peerList {
	if m.listedAt != nil && m.cfg.Clock.Now().Sub(*m.listedAt) < listLasts {
		return m.lists
	}
	m.mu.Lock()
	up := m.watcher.peerViews(m.cfg.Clock.Now())
	m.mu.Unlock()
	m.lists = nil
	for _, peer := range m.peers() {
		if !slices.ContainsFunc(up, func(p plan.Peer) bool { return p.ID == peer.GetId() }) {
			continue
		}
		if view, list, err := m.ask(m.ctx, peer, &pb.ListRuns{After: after, Through: m.through}); err == nil {
			m.lists = append(m.lists, peerList{view, peer, list.GetMerging()})
		}
	}
	m.listedAt = new(m.cfg.Clock.Now())
	return m.lists
}

func (s *set) isDue(group catalog.Runs, unmerged int) bool {
	if unmerged > maxUnmerged {
		return true
	}
	cheap := group.Bytes() <= s.cfg.SmallGroup || eventsIn(group) <= fewEvents && isSparse(group, s.indexBytes)
	if !s.node.archive.Any() {
		return cheap
	}
	// Runs of archiver.Level go as they are. Those that are worth more were merged straight to the top level.
	if group[0].Level >= archiver.Level {
		return false
	}
	return cheap || s.isOldEnoughToMove(group[len(group)-1])
}

func (s *set) isOldEnoughToMove(r catalog.Run) bool {
	h, err := s.header(r)
	return err == nil && h.EndMilli <= s.serviceTime()-s.cfg.KeepLocal.Milliseconds()
}

func eventsIn(runs catalog.Runs) (events int64) {
	for _, r := range runs {
		events += int64(r.Events)
	}
	return events
}

// isSparse reports whether runs are little but the marks of trimmed spans. Each has one for every stream, and a merge joins those.
func isSparse(runs catalog.Runs, indexBytes func(catalog.Run) int64) bool {
	left := eventsIn(runs) * sparseIndexBytes
	for i := 0; i < len(runs) && left > 0; i++ {
		left -= indexBytes(runs[i])
	}
	return left <= 0
}

// indexBytes returns the size of a run's index, or zero if it cannot be opened.
func (s *set) indexBytes(r catalog.Run) int64 {
	h, err := s.catalog.Hold(r)
	if err != nil {
		return 0
	}
	defer h.Release()
	return r.Bytes - h.IndexOffset()
}

// mergeTask is a claimed group, and the ways to get its merged run.
type mergeTask struct {
	*claim
	group catalog.Runs
	whole run.Extent
	// offers are peers' runs that cover the group. ownTurn says that the node merges it itself if it can copy none.
	offers  []mergeOffer
	ownTurn bool
}

type mergeOffer struct {
	catalog.Run
	from *pb.Member
}

// take claims a group, and returns nil if there is nothing to do for it yet.
func (m *merger) take(group catalog.Runs, whole run.Extent, waited time.Duration) *mergeTask {
	t := &mergeTask{claim: m.claim(group), group: group, whole: whole}
	if t.claim == nil {
		return nil
	}
	// With too little room the runs just stay as they are.
	if m.catalog.Has(group[0]) && m.hasRoomBeside(t.claim, roomToMerge(t.bytes)) {
		m.hadRoom = true
		m.canMerge[m.level].Store(true) // the pass may take minutes
		m.findWays(t, waited)
	}
	if len(t.offers) == 0 && !t.ownTurn {
		m.release(t.claim)
		return nil
	}
	return t
}

func (m *merger) findWays(t *mergeTask, waited time.Duration) {
	var up []plan.Peer
	whole, taken := t.whole, false
	for _, peer := range m.peerLists(whole.After) {
		up, taken = append(up, peer.Peer), taken || peer.Able && slices.Contains(peer.merging, whole.Through)
		theirs, _ := peer.Runs.Next(whole.After)
		if !theirs.Covers(whole) {
			continue
		}
		// An archived one comes through the ledger. Of a wider one, this node's runs must show that it is of this history.
		parts := m.set.settled().Overlap(theirs.After, theirs.Through)
		if len(parts) == 0 || parts.Joined(theirs.Level) != theirs.Extent || theirs.Archived || !t.Covers(theirs.Extent) && !m.widen(t.claim, parts) {
			taken = true
		} else {
			t.offers = append(t.offers, mergeOffer{theirs, peer.member})
		}
	}
	state := m.layout.Load().state
	members, joining := nodesOf(state)
	before := plan.Before(m.cfg.ID, plan.Turns(members, joining, m.spared(state), hash(whole.Through)), up)
	t.ownTurn = !taken && waited >= time.Duration(before)*mergeStepIn
}

func (m *merger) merge(t *mergeTask) (done bool, _ error) {
	defer m.release(t.claim)
	for _, o := range t.offers {
		j := job{set: m.set, ctx: m.ctx, from: o.from, progressed: func() {}}
		if j.fetch(o.Run, func(d *catalog.Draft) error { return m.checkOffer(m.ctx, d) }) == nil {
			return true, nil
		}
	}
	if !t.ownTurn {
		return false, nil
	}
	m.mu.Lock()
	t.Extent, t.merging = t.whole, true
	m.mu.Unlock()
	_, err := m.rewrite(m.ctx, t.group, t.whole.Level, m.First)
	return err == nil, err
}
