package query

import (
	"bytes"
	"context"
	"fmt"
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
)

// This file says which events the readers still need, for retention and for `trim`. See journal/retention-waits.md.

// A Reader is a consumer group, a pool, or the state of a pool's workers.
type Reader struct {
	Kind ReaderKind
	// Name is what its shards' names have before their last slash.
	Name string
}

// A ReaderKind is what a sentence has before a reader's name.
type ReaderKind string

// The kinds.
const (
	AGroup ReaderKind = "the group"
	APool  ReaderKind = "the pool"
	AState ReaderKind = "the workers' state in"
)

func (r Reader) String() string { return fmt.Sprintf("%s %q", r.Kind, r.Name) }

// A Need has the first event of each of an inbox's partitions that a reader would stop without.
type Need struct {
	Reader
	From []wire.Seq
	// Sure says that a key which reaches the inbox has made the pool its reader.
	Sure bool
}

// PoolsNeeds returns those of the pools that are known to read an inbox.
func PoolsNeeds(view Viewer, name string) (needs []Need, err error) {
	var pools []string
	_, err = view(func(m *state.Machine) error {
		_, pools = m.Readers()
		return nil
	})
	for i := 0; i < len(pools) && err == nil; i++ {
		var cursors []string
		var partitions []state.Partition
		var sure bool
		_, err = view(func(m *state.Machine) error {
			if m.InboxReadBy(pools[i]) == name {
				partitions = m.Partitions(name)
				cursors, sure = m.BlockCursors(pools[i], len(partitions)), m.SurelyReads(pools[i], name)
			}
			return nil
		})
		if cursors != nil {
			need := Need{Reader: Reader{APool, pools[i]}, Sure: sure}
			for block, p := range partitions {
				need.From = append(need.From, wire.Seq(blockCursor(cursors, block, p, inbox.SuffixOf(name)).Handled)+1)
			}
			needs = append(needs, need)
		}
	}
	return needs, err
}

// StatesNeeds returns those of the workers' states, which need the events since their snapshots.
func StatesNeeds(view Viewer, name string) (needs []Need, err error) {
	err = eachSnapshot(view, func(m *state.Machine, stream, of string, at inbox.Cursor) {
		if of == name {
			needs = withSnapshot(needs, m, name, stream, at)
		}
	})
	return needs, err
}

// eachSnapshot looks at every shard, since only its cursor tells a stream of snapshots from others.
func eachSnapshot(view Viewer, f func(m *state.Machine, stream, ofInbox string, at inbox.Cursor)) (err error) {
	const shardsAtOnce = 4096
	for id, more := wire.ShardID(0), true; more && err == nil; {
		_, err = view(func(m *state.Machine) error {
			for end := min(int(id)+shardsAtOnce, m.Shards()); int(id) < end; id++ {
				if latest, of := m.LatestSnapshot(id); of != "" {
					f(m, string(m.AppendName(nil, id)), of, latest.At)
				}
			}
			more = int(id) < m.Shards()
			return nil
		})
	}
	return err
}

// inboxNeeds returns those of all of an inbox's readers.
func inboxNeeds(view Viewer, name string) ([]Need, error) {
	pools, err := PoolsNeeds(view, name)
	if err != nil {
		return nil, err
	}
	states, err := StatesNeeds(view, name)
	return append(pools, states...), err
}

// withSnapshot notes one block's. A block that has none needs its whole partition.
func withSnapshot(needs []Need, m *state.Machine, inboxName, stream string, at inbox.Cursor) []Need {
	slash := strings.LastIndexByte(stream, '/')
	block, err := strconv.ParseUint(stream[slash+1:], 10, 16)
	if slash < 0 || err != nil {
		return needs
	}
	i := slices.IndexFunc(needs, func(n Need) bool { return n.Name == stream[:slash] })
	if i < 0 {
		i, needs = len(needs), append(needs, Need{Reader: Reader{AState, stream[:slash]}, From: make([]wire.Seq, len(m.Partitions(inboxName)))})
	}
	if from := needs[i].From; int(block) < len(from) {
		from[block] = wire.Seq(at.Handled) + 1
	}
	return needs
}

// GroupReached returns the service time before which every share of a group has had all events. It is zero if that is unknown.
func GroupReached(view Viewer, name string) (time.Duration, error) {
	g, err := savedBy(view, name)
	if err != nil || len(g.cursors) == 0 {
		return 0, err
	}
	least := int64(math.MaxInt64)
	for share := range g.cursors {
		p := g.position(share)
		least = min(least, p.oldestMilli())
	}
	return trusted(view, time.Duration(least)*time.Millisecond)
}

// trusted returns a position's time, or zero if it may be too late.
func trusted(view Viewer, reached time.Duration) (time.Duration, error) {
	_, err := view(func(m *state.Machine) error {
		if !m.TrustsPositionTime(reached) {
			reached = 0
		}
		return nil
	})
	return reached, err
}

// savedGroup is a copy of a group and of its shares' cursors. It has none of those if the group is gone.
type savedGroup struct {
	state.Group
	cursors [][]byte
	split   storage.Share
	log     state.LogView
}

func savedBy(view Viewer, name string) (g savedGroup, err error) {
	_, err = view(func(m *state.Machine) error {
		if group := m.GroupNamed(name); group != nil {
			first, count := m.WidestRange(name)
			g = savedGroup{Group: *group, log: m.Log(), split: storage.Share{Of: group.Shares, WideFirst: uint32(first), WideCount: count}}
			for cursor := range m.Positions(name) {
				g.cursors = append(g.cursors, bytes.Clone(cursor))
			}
		}
		return nil
	})
	return g, err
}

// position returns one that has passed nothing if the share's cursor does not say where in this log it is.
func (g *savedGroup) position(share int) position {
	if p, ok := positionOf(&g.Group, g.cursors[share]); ok && (p.Version == 0 || g.log.Fits(p.mark())) {
		return p
	}
	return position{}
}

// passed reports whether the group has had a stretch, or is gone.
func (g *savedGroup) passed(s Stretch) bool {
	if len(g.cursors) == 0 {
		return true
	}
	p := g.position(int(g.split.ShareOf(s.Shard)))
	return p.passed(s.Set, s.Shard, s.Before, s.Index)
}

// unreadBy describes the readers that would stop if a stream were trimmed below a number.
func (a Call) unreadBy(info *pb.ShardInfo, before wire.Seq) (described []string, err error) {
	var s stream
	var groups []string
	var inboxName string
	var partition int
	var snapshot bool // the trim would take a part of a state's latest
	if _, err := a.server.View(func(m *state.Machine) error {
		if id, ok := m.Lookup(info.GetShard()); ok {
			s = streamOf(m, id)
			inboxName, partition = m.InboxOf(id)
			latest, of := m.LatestSnapshot(id)
			snapshot = of != "" && wire.Seq(latest.First) < before
			groups, _ = m.Readers()
			groups = slices.DeleteFunc(groups, func(name string) bool {
				g := m.GroupNamed(name)
				return g.SkipsEveryTrim() || !prefix.Covers(prefix.Parse(g.Prefix), info.GetShard())
			})
		}
		return nil
	}); err != nil || min(before, s.end) <= s.first {
		return nil, err
	}
	before = min(before, s.end)
	readers, err := a.groupsBefore(s, before, groups)
	if snapshot {
		readers = append(readers, Reader{AState, info.GetShard()})
	}
	var needs []Need
	if inboxName != "" && err == nil {
		needs, err = inboxNeeds(a.server.View, inboxName)
	}
	for _, need := range needs {
		if need.From[partition] < before {
			readers = append(readers, need.Reader)
		}
	}
	for _, r := range readers {
		described = append(described, a.describe(r))
	}
	return slices.Compact(described), err
}

// describe names a reader only to a key that reaches it.
func (a Call) describe(r Reader) string {
	text := "a reader that this key does not reach"
	a.server.Peek(func(m *state.Machine) {
		if reachOf(a.key)(m, r.Name) {
			text = r.String()
		}
	})
	return text
}

// groupsBefore returns those of some groups that have not saved a position past a stream's events below a number.
func (a Call) groupsBefore(s stream, before wire.Seq, groups []string) (readers []Reader, _ error) {
	index := s.index // of the last of those events, or a later one
	if len(groups) > 0 && before < s.end {
		a.nodes.AwaitOwn(a.ctx, s.sources[0])
		if err := a.admittedTo(s.sources).InTurn(responseRead, func(ctx context.Context) error {
			last, found, err := a.firstHeld(ctx, s, before-1, before)
			if found {
				index = last.Index
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	for _, name := range groups {
		g, err := savedBy(a.server.View, name)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(s.sources, func(src Source) bool { return !g.passed(Stretch{s.id, before, src.Set, index}) }) {
			readers = append(readers, Reader{AGroup, name})
		}
	}
	return readers, nil
}
