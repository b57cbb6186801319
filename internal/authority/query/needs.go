package query

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// This file says which events the readers still need, for the sweeps, the guards, the status and the check of a backup.
// See journal/what-readers-need.md.

// A Reader is a consumer group, a pool, or the state of a pool's workers.
type Reader struct {
	Kind ReaderKind
	// Name is what its shards' names have before their last slash, or else that of its one stream.
	Name string
}

// A ReaderKind is what a sentence has before a reader's name.
type ReaderKind string

// The kinds. The name of AStray does not say which block it is of, so it needs every partition.
const (
	AGroup    ReaderKind = "the group"
	APool     ReaderKind = "the pool"
	AState    ReaderKind = "the workers' state in"
	AStray    ReaderKind = "the snapshot of an unknown block in"
	ASnapshot ReaderKind = "the latest snapshot in"
	// NoPool stands for the pool that the inbox of its name has yet to get.
	NoPool ReaderKind = "a pool to read the inbox"
)

func (r Reader) String() string { return fmt.Sprintf("%s %q", r.Kind, r.Name) }

// awaitedBy reports whether a rule's age limit, or else its size limit, keeps what the reader needs.
func (r Reader) awaitedBy(m *state.Machine, rule *pb.RetentionRule, bySize bool) bool {
	switch r.Kind {
	case ASnapshot:
		return !rule.GetStrict()
	case AGroup:
		return !bySize && slices.Contains(rule.GetWaitFor(), r.Name)
	default:
		return !bySize && m.WaitsForPools(rule)
	}
}

// A Need is what one reader needs of an inbox.
type Need struct {
	Reader
	// has is the last event of some partitions that it can do without. It needs all of any other.
	has map[int]uint64
}

// From returns the first event of a partition that the reader would stop without.
func (n Need) From(partition int) wire.Seq { return wire.Seq(n.has[partition]) + 1 }

// Needs are those of the readers of some streams.
type Needs struct {
	// OfInbox has pools before states.
	OfInbox map[string][]Need
	groups  []savedGroup
}

// poolAt is where the blocks of a pool stand.
type poolAt struct {
	name    string
	cursors []string
	sought  []int // the blocks whose cursors are from a seek
	sure    bool  // a key that reaches the inbox has made the pool its reader
}

// NeedsOf returns those of the inboxes that are wanted. It holds the state for one pool, or a few snapshots, at a time.
// A worker stores its first snapshot before its cursor, so the pools are looked at first.
func NeedsOf(ctx context.Context, view Viewer, wanted func(inbox string) bool) (n Needs, err error) {
	var pools, inboxes []string
	step := func(f func(*state.Machine)) bool {
		if err == nil {
			_, err = view(func(m *state.Machine) error { f(m); return ctx.Err() })
		}
		if err == nil {
			err = turns.Yield(ctx)
		}
		return err == nil
	}
	step(func(m *state.Machine) {
		if inboxes = slices.DeleteFunc(m.Inboxes(), func(name string) bool { return !wanted(name) }); len(inboxes) > 0 {
			_, pools = m.Readers()
		}
	})
	readers := map[string][]poolAt{}
	for _, pool := range pools {
		step(func(m *state.Machine) {
			for _, name := range slices.Compact(slices.Sorted(m.InboxesReadBy(pool))) {
				if slices.Contains(inboxes, name) {
					readers[name] = append(readers[name], poolAt{pool, m.BlockCursors(pool, len(m.Partitions(name))), m.SoughtBlocks(pool), m.SurelyReads(pool, name)})
				}
			}
		})
	}
	n.OfInbox = map[string][]Need{}
	for _, name := range inboxes {
		var partitions []state.Partition
		var streams []wire.ShardID
		step(func(m *state.Machine) { partitions, streams = m.Partitions(name), m.SnapshotStreams(name) })
		snapshots := make(map[string]uint64, len(streams))
		for some := range slices.Chunk(streams, namesAtOnce) {
			step(func(m *state.Machine) {
				for _, id := range some {
					snapshots[string(m.AppendName(nil, id))] = m.SnapshotIncludes(id)
				}
			})
		}
		n.OfInbox[name] = poolsNeeds(name, partitions, readers[name])
		for i := 0; i < len(readers[name]) && len(snapshots) > 0; i++ { // a snapshot that was taken meanwhile is not ahead of its cursor
			pool := &readers[name][i]
			step(func(m *state.Machine) { pool.cursors = m.BlockCursors(pool.name, len(partitions)) })
		}
		n.OfInbox[name] = append(n.OfInbox[name], statesNeeds(partitions, readers[name], snapshots)...)
	}
	return n, err
}

// poolsNeeds goes only by cursors that a holder has stored, and that name the inbox. A block may refuse any other, and needs its whole partition until it has accepted it.
func poolsNeeds(name string, partitions []state.Partition, pools []poolAt) (needs []Need) {
	if !slices.ContainsFunc(pools, func(p poolAt) bool { return p.sure }) {
		needs = []Need{{Reader: Reader{NoPool, name}}}
	}
	suffix := inbox.SuffixOf(name)
	for _, pool := range pools {
		need := Need{Reader: Reader{APool, pool.name}, has: map[int]uint64{}}
		for block, p := range partitions {
			if c := blockCursor(pool.cursors, block, p, suffix); c.Names() {
				need.has[block] = c.Handled
			}
		}
		for _, block := range pool.sought {
			delete(need.has, block)
		}
		needs = append(needs, need)
	}
	return needs
}

// statesNeeds takes the last event that each stream's snapshot includes. A block with none that its next holder would load needs its whole partition.
func statesNeeds(partitions []state.Partition, pools []poolAt, snapshots map[string]uint64) []Need {
	byReader := map[Reader]Need{}
	for stream, last := range snapshots {
		slash := strings.LastIndexByte(stream, '/')
		block, err := strconv.Atoi(stream[slash+1:])
		reader := Reader{AState, stream[:max(slash, 0)]}
		if slash < 0 || err != nil || block < 0 || block >= len(partitions) || strconv.Itoa(block) != stream[slash+1:] {
			if reader, block = (Reader{AState, stream}), 0; len(partitions) > 1 {
				reader.Kind, last = AStray, 0
			}
		}
		if byReader[reader].has == nil {
			byReader[reader] = Need{reader, map[int]uint64{}}
		}
		if other, twice := byReader[reader].has[block]; twice {
			last = min(last, other)
		}
		if byReader[reader].has[block] = last; isAhead(last, block, reader.Name, pools) {
			byReader[reader].has[block] = 0
		}
	}
	return slices.SortedFunc(maps.Values(byReader), func(a, b Need) int { return strings.Compare(a.Name, b.Name) })
}

// isAhead reports whether a snapshot may be past its block's cursor. A state whose name does not end in that of a pool may be of any.
func isAhead(last uint64, block int, state string, pools []poolAt) bool {
	owns := func(p poolAt) bool { return strings.HasSuffix(state, "/"+p.name) }
	known := slices.ContainsFunc(pools, owns)
	return slices.ContainsFunc(pools, func(p poolAt) bool {
		if known && !owns(p) || block >= len(p.cursors) {
			return false
		}
		c, _ := inbox.ParseCursor([]byte(p.cursors[block]))
		return c.Handled < last
	})
}

// addGroups adds those of the consumer groups that are wanted.
func (n *Needs) addGroups(view Viewer, wanted func(*state.Group) bool) error {
	var names []string
	_, err := view(func(m *state.Machine) error {
		names, _ = m.Readers()
		names = slices.DeleteFunc(names, func(name string) bool { return !wanted(m.GroupNamed(name)) })
		return nil
	})
	for i := 0; i < len(names) && err == nil; i++ {
		var g savedGroup
		g, err = savedBy(view, names[i])
		n.groups = append(n.groups, g)
	}
	return err
}

// A Stretch is a stream's events below a number. They are in a set, at or before a log index.
type Stretch struct {
	Shard  wire.ShardID
	Before wire.Seq
	Set    wire.SetID
	Index  uint64
}

// of returns the readers that need an event of a stretch, among those that count.
func (n *Needs) of(m *state.Machine, s Stretch, counts func(Reader) bool) (readers []Reader) {
	add := func(r Reader, needs bool) {
		if needs && counts(r) {
			readers = append(readers, r)
		}
	}
	var buf [wire.MaxNameBytes]byte
	stream := m.AppendName(buf[:0], s.Shard)
	if latest, of := m.LatestSnapshot(s.Shard); of != "" {
		add(Reader{ASnapshot, string(stream)}, wire.Seq(latest.First) < s.Before)
	}
	name, partition := m.InboxOf(s.Shard)
	for _, need := range n.OfInbox[name] {
		add(need.Reader, need.From(partition) < s.Before)
	}
	for i := range n.groups {
		g := &n.groups[i]
		add(Reader{AGroup, g.name}, prefix.Covers(prefix.Parse(g.Prefix), stream) && !g.passed(s))
	}
	return readers
}

// FirstAwaited returns the first of some stretches that the retention rules of a state keep for a reader, and that reader.
// The state must not change meanwhile.
func FirstAwaited(m *state.Machine, stretches []Stretch) (_ Stretch, _ Reader, found bool) {
	view := func(f func(*state.Machine) error) (uint64, error) { return 0, f(m) }
	needs, _ := NeedsOf(context.Background(), view, func(string) bool { return true }) // these fail only if the view does
	_ = needs.addGroups(view, func(*state.Group) bool { return true })
	for _, s := range stretches {
		if readers := needs.of(m, s, func(r Reader) bool { return r.awaitedBy(m, m.Retention(s.Shard), false) }); len(readers) > 0 {
			return s, readers[0], true
		}
	}
	return Stretch{}, Reader{}, false
}

// GroupReached returns the service time before which every share of a group has had all events. It is zero if that is unknown.
func GroupReached(view Viewer, name string) (time.Duration, error) {
	g, err := savedBy(view, name)
	return g.reached, err
}

// savedGroup is a copy of a group and of where its shares are. It has none of those if the group is gone.
type savedGroup struct {
	state.Group
	name      string
	cursors   [][]byte
	positions []position
	split     storage.Share
	reached   time.Duration
}

func savedBy(view Viewer, name string) (g savedGroup, err error) {
	var log state.LogView
	var trustedAfter time.Duration
	_, err = view(func(m *state.Machine) error {
		if group := m.GroupNamed(name); group != nil {
			first, count := m.WidestRange(name)
			g = savedGroup{Group: *group, name: name, split: storage.Share{Of: group.Shares, WideFirst: uint32(first), WideCount: count}, reached: math.MaxInt64}
			for cursor := range m.Positions(name) {
				g.cursors = append(g.cursors, bytes.Clone(cursor))
			}
			log, trustedAfter = m.Log(), m.PositionTimesTrustedAfter()
		}
		return nil
	})
	soughtAt := lastSeekBeforeResizes(&g.Group)
	for _, cursor := range g.cursors {
		// A seek does not move a consumer that keeps its own position, so a share has passed nothing until its consumer has saved one.
		// Nor has one that a resize has made from a seek. One that waits for a time to come saves the seek again, with the time that it has reached.
		p, ok := positionOf(&g.Group, cursor)
		if start, sought := state.ParseStart(cursor); sought && start.FromNow && start.SinceUnixMilli != 0 {
			p = position{At: place{Milli: start.Time.Milliseconds()}}
		} else if sought || !ok || p.Version != 0 && !log.Fits(p.mark()) || p.Began == 0 && p.oldestIndex() <= soughtAt {
			p = position{}
		}
		g.positions, g.reached = append(g.positions, p), min(g.reached, time.Duration(p.oldestMilli())*time.Millisecond)
	}
	if g.reached <= trustedAfter {
		g.reached = 0
	}
	return g, err
}

// passed reports whether the group has had a stretch, or is gone.
func (g *savedGroup) passed(s Stretch) bool {
	return len(g.positions) == 0 || g.positions[g.split.ShareOf(s.Shard)].passed(s.Set, s.Shard, s.Before, s.Index)
}
