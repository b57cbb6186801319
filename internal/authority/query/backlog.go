package query

import (
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// How far a pool's blocks are behind its inbox. Reading the age of each block's next event could cost a scrape thousands of requests
// to the archive. So every server notes now and then where the partitions end, and reads only the events from before its first note. See journal/backlog.md.
const (
	// NoteInboxesEvery is the finest step of an age.
	NoteInboxesEvery = time.Second
	// Notes are thinned as they grow old, so that an age is too low by about one part in so many.
	ageParts = 8
	// A server that has not looked for longer than this, as in a pause, cannot date what has come meanwhile.
	longestGap = 3 * NoteInboxesEvery
)

// growth has where an inbox's partitions ended at some service times, oldest first. A list is never changed.
type growth []partitionEnds

// partitionEnds shares with the note before it the pieces in which no partition has grown.
type partitionEnds struct {
	at     time.Duration
	pieces []*[endsInAPiece]wire.Seq
}

const endsInAPiece = 32

func (n partitionEnds) has(partition int, seq wire.Seq) bool {
	return partition/endsInAPiece < len(n.pieces) && n.pieces[partition/endsInAPiece][partition%endsInAPiece] > seq
}

func (n partitionEnds) followedBy(at time.Duration, partitions []state.Partition) partitionEnds {
	next := partitionEnds{at, make([]*[endsInAPiece]wire.Seq, 0, (len(partitions)+endsInAPiece-1)/endsInAPiece)}
	for some := range slices.Chunk(partitions, endsInAPiece) {
		var ends [endsInAPiece]wire.Seq
		for i, p := range some {
			ends[i] = p.Next
		}
		if i := len(next.pieces); i < len(n.pieces) && *n.pieces[i] == ends {
			next.pieces = append(next.pieces, n.pieces[i])
		} else {
			next.pieces = append(next.pieces, new(ends))
		}
	}
	return next
}

func (g growth) with(at time.Duration, partitions []state.Partition) (kept growth) {
	var last partitionEnds
	if len(g) > 0 {
		last = g[len(g)-1]
	}
	note := last.followedBy(at, partitions)
	if len(g) > 0 && slices.Equal(last.pieces, note.pieces) {
		return g
	}
	for i, n := range g {
		if i == 0 || i == len(g)-1 || ageParts*(g[i+1].at-kept[len(kept)-1].at) > note.at-g[i+1].at {
			kept = append(kept, n)
		}
	}
	return append(kept, note)
}

// age returns how long a partition is known to have had an event.
func (g growth) age(partition int, seq wire.Seq, now time.Duration) time.Duration {
	if first := sort.Search(len(g), func(i int) bool { return g[i].has(partition, seq) }); first < len(g) {
		return max(now-g[first].at, 0)
	}
	return 0
}

// beginsAfter reports whether an event may be older than the first note.
func (g growth) beginsAfter(partition int, seq wire.Seq) bool {
	return len(g) == 0 || g[0].has(partition, seq)
}

// inboxNotes has the growth of each inbox since the server started, since it last fell behind, or since a recovery, which may have taken numbers back.
type inboxNotes struct {
	mu    sync.Mutex
	floor wire.Token
	at    time.Duration // of the last look
	of    map[string]growth
	dates map[blockOf]eventDate
}

func (n *inboxNotes) get(name string, floor wire.Token, now time.Duration) growth {
	n.mu.Lock()
	defer n.mu.Unlock()
	if floor != n.floor || now-n.at > longestGap {
		return nil
	}
	return n.of[name]
}

// NoteInboxes must be called every NoteInboxesEvery.
func (r *Readers) NoteInboxes() {
	var names []string
	var floor wire.Token
	var began time.Duration
	r.server.Peek(func(m *state.Machine) {
		if m != nil { // a new server has none until it gets a snapshot
			names, floor, began = m.Inboxes(), m.RecoveryFloor(), m.ServiceTime()
		}
	})
	all := map[string]growth{}
	for _, name := range names {
		var at time.Duration
		var partitions []state.Partition
		r.server.Peek(func(m *state.Machine) { at, partitions = m.ServiceTime(), m.Partitions(name) })
		all[name] = r.inboxes.get(name, floor, at).with(at, partitions)
	}
	r.inboxes.mu.Lock()
	defer r.inboxes.mu.Unlock()
	if r.inboxes.floor != floor {
		r.inboxes.dates = nil
	}
	r.inboxes.floor, r.inboxes.of, r.inboxes.at = floor, all, began
}

// Reach says whether the caller may know of a pool or an inbox.
type Reach func(m *state.Machine, name string) bool

func reachOf(key uint64) Reach {
	return func(m *state.Machine, name string) bool { return m.Authorize(key, pb.Role_ROLE_READ, name+"/") == nil }
}

// Backlogs returns one for each partition of the inbox that a pool reads, or none.
func (r *Readers) Backlogs(view Viewer, pool string, reach Reach) ([]*pb.Backlog, error) {
	all, _, err := r.backlogs(view, pool, reach)
	return all, err
}

// backlogs also returns the blocks' next events that the notes cannot date, and that have not been read.
func (r *Readers) backlogs(view Viewer, pool string, reach Reach) (all []*pb.Backlog, unread []nextEvent, err error) {
	var name string
	var partitions []state.Partition
	var cursors []string
	var now time.Duration
	var floor wire.Token
	_, err = view(func(m *state.Machine) error {
		if name = m.InboxReadBy(pool); name != "" && reach(m, name) {
			partitions, now, floor = m.Partitions(name), m.ServiceTime(), m.RecoveryFloor()
			cursors = m.BlockCursors(pool, len(partitions))
		}
		return nil
	})
	growth, suffix := r.inboxes.get(name, floor, now), inbox.SuffixOf(name)
	for i, p := range partitions {
		c := blockCursor(cursors, i, p, suffix)
		wanted := min(wire.Seq(c.Handled)+1, p.Next)
		next := max(wanted, p.First)
		b := &pb.Backlog{Inbox: name, Events: uint64(p.Next - next), AgeMs: uint64(growth.age(i, next, now).Milliseconds())}
		if c.Suffix != inbox.SkipsTrimmed {
			b.Trimmed = uint64(next - wanted)
		}
		if next < p.Next && growth.beginsAfter(i, next) {
			e := nextEvent{blockOf{pool, name, i}, next, floor}
			date := r.inboxes.date(e)
			if b.AgeUnknown = date.seq == 0 || date.seq > next; !b.AgeUnknown {
				b.AgeMs = uint64(max(now-date.at, 0).Milliseconds())
			}
			if date.seq != next {
				unread = append(unread, e)
			}
		}
		all = append(all, b)
	}
	return all, unread, err
}

// blockCursor takes it that a block which is missing, or is stopped by its cursor, has handled nothing.
func blockCursor(cursors []string, block int, p state.Partition, suffix string) (c inbox.Cursor) {
	if block < len(cursors) {
		c, _ = inbox.ParseCursor([]byte(cursors[block]))
	}
	if c.Suffix == inbox.PastEnd || wire.Seq(c.Handled) >= p.Next || c.Names() && c.Suffix != suffix {
		return inbox.Cursor{}
	}
	return c
}

func totalOf(backlogs []*pb.Backlog) (total *pb.Backlog) {
	for _, b := range backlogs {
		total = &pb.Backlog{Inbox: b.Inbox, Events: total.GetEvents() + b.Events, AgeMs: max(total.GetAgeMs(), b.AgeMs), Trimmed: total.GetTrimmed() + b.Trimmed,
			AgeUnknown: total.GetAgeUnknown() || b.AgeUnknown}
	}
	return total
}

// addBlockBacklogs fills in those of the blocks among some shards.
func (r *Readers) addBlockBacklogs(key uint64, shards []*pb.ShardInfo) (err error) {
	ofPool := map[string][]*pb.Backlog{}
	for _, info := range shards {
		if info == nil || info.CursorAgeMs == nil { // only a block has one
			continue
		}
		all, known := ofPool[info.Pool]
		if !known {
			if all, err = r.Backlogs(r.server.View, info.Pool, reachOf(key)); err != nil {
				return err
			}
			ofPool[info.Pool] = all
		}
		if block, err := strconv.Atoi(strings.TrimPrefix(info.Shard, info.Pool+"/block/")); err == nil && block < len(all) {
			info.Backlog = all[block]
		}
	}
	return nil
}
