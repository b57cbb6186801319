package storage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Package plan decides which groups are merged, by which node and how many at once. This file carries that out.
//
// A merge needs the trims of a call of Tidy, which hold only through that call's cut. So the calls overlap. The newest one begins
// work whenever a slot is free, and each earlier one only waits for what it has begun. See journal/scheduling-merges.md.

const (
	topLevel = catalog.TopLevel
	_        = uint(archiver.Level-plan.ArchiveLevel) + uint(plan.ArchiveLevel-archiver.Level)

	// The node looks at its own and its peers' runs this often.
	lookEvery = 500 * time.Millisecond
	// A large merge must leave this much of the disk free. Finding that out by writing would take the last of it from the log.
	mergeReserve = 512 << 20
)

// roomToMerge returns how much must be free to merge runs of some size. A disk with less has room for few more like them, so they cannot pile up.
func roomToMerge(bytes int64) int64 { return bytes + min(16*bytes, mergeReserve) }

// mergeQueue is the merging of one level.
type mergeQueue struct {
	// canMerge says that the level has few runs, or that merging goes on. atWork counts the groups that some node is at.
	canMerge atomic.Bool
	atWork   atomic.Int64

	// mu is taken before the set's lock.
	mu     sync.Mutex
	newest *merger
	// due has the groups of the latest look, and busy the work under way.
	due      map[run.Extent]*dueGroup
	lookedAt clock.Instant
	busy     []*mergeTask
	// changed fires when a task ends, and when a newer call comes.
	changed wake.GuardedSignal
}

type dueGroup struct {
	plan.Wait
	// These tell how the last try ended. It is refused if the disk has no room, or another job has the runs.
	refused bool
	failure error
}

type mergeTask struct {
	plan.Merge
	claim *claim
	stop  context.CancelFunc
}

// merger is one call's part in the merging of a level.
type merger struct {
	round
	q     *mergeQueue
	level uint8
	// remains are due too, and go first.
	remains []catalog.Runs
	tasks   sync.WaitGroup

	view plan.Queue
	// few says that the level has no more runs than may wait.
	few bool
	// ready is the work that waits for a slot. tried has the groups that this call has taken up, and leaves to the next if they fail.
	ready []plan.Merge
	tried map[run.Extent]bool
	// replaced says that a newer call has come. It needs q.mu.
	replaced bool
}

// stock returns what decides which runs are due.
func (s *set) stock() *plan.Stock {
	return &plan.Stock{Listing: s.layout.Load().listing, Committed: s.archiver.Committed(), FanIn: s.cfg.FanIn, SmallGroup: s.cfg.SmallGroup,
		Archives: s.node.archive.Any(), KeepLocal: s.cfg.KeepLocal, ServiceMilli: s.serviceTime(), ShortOfRoom: s.shortOfRoom.Load(),
		Split: s.split.Load(), Header: s.header, IndexBytes: s.indexBytes}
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

// mergeAll merges the groups of one level that are due, or copies the peers' merges of them. It calls begun once the next call may begin.
func (r round) mergeAll(level uint8, begun func()) error {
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
	m := &merger{round: r, q: &r.merges[level], level: level, tried: map[run.Extent]bool{}}
	if level+1 == topLevel {
		m.remains = r.remainsOfLostObject(r.settled())
	}
	m.dispatch(begun)
	m.tasks.Wait()
	m.q.mu.Lock()
	defer m.q.mu.Unlock()
	var failure error
	for _, g := range m.q.due {
		failure = cmp.Or(failure, g.failure)
	}
	return r.problems.report(merging+activity(level), cmp.Or(failure, r.ctx.Err()))
}

// dispatch keeps the slots filled until a newer call comes, or there is nothing to do.
func (m *merger) dispatch(begun func()) {
	later := wake.NewBell()
	timer := m.cfg.Clock.AfterFunc(lookEvery, later.Ring)
	defer timer.Stop()
	for look := true; m.ctx.Err() == nil; {
		if look {
			m.look()
			timer.Reset(lookEvery)
		}
		changed, idle := m.fill()
		if begun(); changed == nil || idle && look {
			return
		} else if look = idle; !idle {
			select {
			case <-changed:
			case <-later:
				look = true
			case <-m.ctx.Done():
			}
		}
	}
}

// look finds the work that the node may begin, and stops any that a peer does too.
func (m *merger) look() {
	stock, settled, q := m.stock(), m.settled(), m.q
	due, unmerged := stock.Due(m.level, settled)
	due = slices.DeleteFunc(slices.Concat(m.remains, due), func(parts catalog.Runs) bool { return m.repairer.Suspects(parts...) || !m.catalog.Has(parts[0]) })
	state := m.layout.Load().state
	m.view, m.few = plan.Queue{Self: m.cfg.ID, Spared: m.spared(state), Settled: settled}, unmerged <= plan.MaxUnmerged
	if m.view.Members, m.view.Joining = nodesOf(state); len(due) > 0 {
		m.view.Peers = m.askPeers(slices.MinFunc(due, func(a, b catalog.Runs) int { return cmp.Compare(a[0].After, b[0].After) })[0].After)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if m.replaced {
		return
	} else if m.level+1 == topLevel {
		due = m.lookAtSaved(stock.Whole(settled), due)
	}
	// The cores are shared with the node's other levels and sets that have work.
	m.view.Cores = m.cfg.Cores / (1 + int(m.node.busyQueues.Load()) - min(len(q.busy), 1))
	now, before := m.cfg.Clock.Now(), q.due
	q.due = make(map[run.Extent]*dueGroup, len(due))
	var groups []plan.Group
	for _, parts := range due {
		whole, passed := m.wholeOf(parts), now.Sub(q.lookedAt)
		g := before[whole]
		if g == nil {
			g, passed = new(dueGroup), 0
		}
		q.due[whole], g.Wait = g, m.view.Look(whole, g.Wait, passed)
		if !q.isBusyWith(whole) {
			groups = append(groups, plan.Group{Parts: parts, Whole: whole, Number: hash(whole.Through), Wait: g.Wait})
		}
	}
	q.lookedAt, m.ready = now, m.view.Merges(groups)
	q.atWork.Store(int64(len(q.busy) + m.view.AtPeers(groups)))
	for _, g := range groups { // what is now left to others has not failed
		if due := q.due[g.Whole]; due.failure != nil && !slices.ContainsFunc(m.ready, func(t plan.Merge) bool { return t.Whole == g.Whole }) {
			due.failure = nil
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range q.busy {
		if own := t.claim.merging; own != nil && m.view.GivesWay(t.Whole, now.Sub(own.began)) {
			t.stop()
		}
	}
}

// lookAtSaved notes which whole groups of windows must be merged in two steps after all, and takes those from due. It needs q.mu.
func (m *merger) lookAtSaved(whole, due []catalog.Runs) []catalog.Runs {
	if len(m.q.busy) == 0 { // or else the room is in use for that very purpose
		m.shortOfRoom.Store(len(whole) > 0 && !m.hasRoom(roomToMerge(whole[0].Bytes())))
	}
	for _, windows := range whole {
		if extent := windows.Joined(topLevel); m.view.IsSplit(windows) && !m.q.isBusyWith(extent) {
			m.split.Store(extent.Through)
			due = slices.DeleteFunc(due, func(parts catalog.Runs) bool { return parts[0] == windows[0] })
		}
	}
	return due
}

func (q *mergeQueue) isBusyWith(whole run.Extent) bool {
	return slices.ContainsFunc(q.busy, func(t *mergeTask) bool { return t.Whole == whole })
}

// askPeers returns what the peers that are up have and are merging, from a log index on.
func (m *merger) askPeers(after uint64) (views []plan.Peer) {
	m.mu.Lock()
	up := m.watcher.peerViews(m.cfg.Clock.Now())
	m.mu.Unlock()
	for _, peer := range m.peers() {
		if !slices.ContainsFunc(up, func(p plan.Peer) bool { return p.ID == peer.GetId() }) {
			continue
		}
		if view, _, err := m.ask(m.ctx, peer, &pb.ListRuns{After: after, Through: m.through}); err == nil {
			views = append(views, view)
		}
	}
	return views
}

// fill begins the work that there are slots for, and reports whether none is under way. It returns nil once a newer call has come.
func (m *merger) fill() (changed <-chan struct{}, idle bool) {
	q := m.q
	q.mu.Lock()
	defer q.mu.Unlock()
	if m.replaced {
		return nil, false
	} else if q.newest != m && q.newest != nil {
		q.newest.replaced = true
		q.changed.Fire()
	}
	q.newest = m
	var busy []plan.Merge
	for _, t := range q.busy {
		busy = append(busy, t.Merge)
	}
	for _, next := range m.ready {
		if g := q.due[next.Whole]; g != nil && !m.tried[next.Whole] && m.view.HasSlot(next, busy) {
			m.tried[next.Whole] = true
			if g.refused = !m.begin(next, g); g.refused {
				g.failure = nil
			} else {
				busy = append(busy, next)
			}
		}
	}
	goesOn := m.few || len(busy) > 0
	for _, g := range q.due {
		goesOn = goesOn || !g.refused
	}
	q.canMerge.Store(goesOn)
	return q.changed.Wait(), len(busy) == 0
}

// begin claims a group, and sets to work on it. With too little room the runs just stay as they are. It needs q.mu.
func (m *merger) begin(next plan.Merge, g *dueGroup) bool {
	q, c := m.q, m.claim(next.Parts)
	if c == nil {
		return false
	}
	ok := m.catalog.Has(next.Parts[0]) && m.hasRoomBeside(c, roomToMerge(c.bytes))
	for _, o := range next.Offers {
		ok = ok && (c.Covers(o.Run.Extent) || m.widen(c, m.view.Settled.Overlap(o.Run.After, o.Run.Through)))
	}
	if !ok {
		m.release(c)
		return false
	}
	ctx, stop := context.WithCancel(priority.Background(m.ctx, m.upkeepIsLate))
	t := &mergeTask{next, c, stop}
	if q.busy = append(q.busy, t); len(q.busy) == 1 {
		m.node.busyQueues.Add(1)
	}
	m.tasks.Go(func() {
		done, err := m.merge(ctx, t)
		if ctx.Err() != nil { // it has given way, or the call has ended
			done, err = true, nil
		}
		stop()
		m.release(c)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.busy, g.Failed, g.failure = slices.DeleteFunc(q.busy, func(other *mergeTask) bool { return other == t }), !done, err
		if len(q.busy) == 0 {
			m.node.busyQueues.Add(-1)
		}
		q.changed.Fire()
	})
	return true
}

func (m *merger) merge(ctx context.Context, t *mergeTask) (done bool, _ error) {
	for _, o := range t.Offers {
		for _, peer := range m.peers() {
			j := job{set: m.set, ctx: ctx, from: peer, progressed: func() {}}
			if peer.GetId() == o.From && j.fetch(o.Run, func(d *catalog.Draft) error { return m.checkOffer(ctx, d) }) == nil {
				return true, nil
			}
		}
	}
	if !t.Own {
		return false, nil
	}
	m.mu.Lock()
	now := m.cfg.Clock.Now()
	t.claim.Extent, t.claim.merging = t.Whole, &progress{pacer: priority.PacerOf(ctx), began: now, latest: now}
	m.mu.Unlock()
	_, err := m.rewrite(ctx, t.Parts, t.Whole.Level, m.First)
	return err == nil, err
}
