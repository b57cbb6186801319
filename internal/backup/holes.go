package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Hole is a stream's events from First up to, not including, End, which the state keeps and no run holds.
type Hole struct {
	Shard      wire.ShardID
	First, End wire.Seq
	// Gap says that the stream keeps its earlier events. Otherwise it has none, or the run has been left out.
	Gap bool
	// run is the one in which the stream goes on, or that of its last append if it does not.
	run int
}

// stretch is some kept events of a stream, and the run that holds them.
type stretch struct {
	first, end wire.Seq
	run        int
}

// Whole fails if the backup has holes, unless their loss has been accepted.
func (b *Backup) Whole() error {
	if len(b.Holes) == 0 || b.accepted {
		return nil
	}
	h := b.Holes[0]
	return fmt.Errorf("the backup lacks events %d to %d of %q (stretches that it lacks: %d)", h.First, h.End-1, b.State.AppendName(nil, h.Shard), len(b.Holes))
}

// NoneLost fails if a new backup lacks events that the cluster has not trimmed, or that its own state keeps for a reader.
// It calls firstsKept only if the runs are trimmed
// further than the backup's state. That must give the first kept number of each stream in Freed, as of some instant during the call.
func (b *Backup) NoneLost(firstsKept func() (map[string]wire.Seq, error)) error {
	if err := b.Whole(); err != nil {
		return fmt.Errorf("%w. See `driftproof set accept-loss`", err)
	} else if len(b.Freed) == 0 {
		return nil
	}
	firsts, err := firstsKept()
	if err != nil {
		return fmt.Errorf("asking whether the events that the backup lacks have been trimmed: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(b.Freed)) {
		if end := b.Freed[name]; end > firsts[name] {
			return fmt.Errorf("events of %q below %d are on no disk. See `driftproof set accept-loss`", name, end)
		}
	}
	if s, reader, found := query.FirstAwaited(b.State, b.freed); found {
		who := reader.String()
		if reader.Kind == query.NoPool {
			who = "the inbox's first pool"
		}
		return fmt.Errorf("events of %q below %d were freed before they were copied, and at the backup's instant %s still needed them: "+
			"take it again, or take it into a repository with --to, which keeps what each try has copied", b.State.AppendName(nil, s.Shard), s.Before, who)
	}
	return nil
}

// AcceptLoss leaves a gap for each hole, or else trims the stream through it.
func (b *Backup) AcceptLoss() {
	var lost []uint32
	for _, h := range b.Holes {
		if lost = append(lost, uint32(h.Shard)); h.Gap {
			b.State.Restore().NoteGap()
			b.noteGap(h.Shard, h.End)
		} else {
			b.State.Restore().Trim(h.Shard, h.End)
		}
	}
	b.State.Restore().NoteLoss(lost)
	b.accepted = true
}

// noteGap remembers the last gap of each stream of snapshots.
func (b *Backup) noteGap(id wire.ShardID, end wire.Seq) {
	if _, inbox := b.State.LatestSnapshot(id); inbox == "" {
		return
	} else if b.snapshotGaps == nil {
		b.snapshotGaps = map[wire.ShardID]wire.Seq{}
	}
	b.snapshotGaps[id] = max(b.snapshotGaps[id], end)
}

// NoteGaps tells the state, once it has the new cluster's version, which snapshots are not whole. One from before version 8 does not know.
func (b *Backup) NoteGaps() {
	for id, end := range b.snapshotGaps {
		b.State.Restore().NoteSnapshotsGap(id, end)
	}
}

// eachKept visits the events and gaps that the runs hold and the state has not trimmed.
func (b *Backup) eachKept(visit func(wire.ShardID, stretch)) error {
	return b.eachSpan(func(i int, span run.Span) {
		if first := b.firstKept(span.Shard); (!span.Trimmed || span.Gap) && span.End > first {
			if visit(span.Shard, stretch{max(span.First, first), span.End, i}); span.Gap {
				b.noteGap(span.Shard, span.End)
			}
		}
	})
}

// findHoles holds the runs against the state. It counts each stream's events first, and lists only those of the
// streams whose count is wrong, so that a sound backup takes little memory.
func (b *Backup) findHoles() error {
	counts, suspects := make([]wire.Seq, b.State.Shards()), map[wire.ShardID][]stretch{}
	if err := b.eachKept(func(id wire.ShardID, s stretch) {
		if s.end > b.next(id) {
			suspects[id] = nil
		} else {
			counts[id] += s.end - s.first
		}
	}); err != nil {
		return err
	}
	for id := range wire.ShardID(len(counts)) {
		if first, next := b.bounds(id); counts[id] != next-first {
			suspects[id] = nil
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	if err := b.eachKept(func(id wire.ShardID, s stretch) {
		if held, suspect := suspects[id]; suspect {
			suspects[id] = append(held, s)
		}
	}); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(suspects)) {
		holes, err := b.holesOf(id, suspects[id])
		if err != nil {
			return err
		}
		b.Holes = append(b.Holes, holes...)
	}
	return nil
}

func (b *Backup) holesOf(id wire.ShardID, held []stretch) (holes []Hole, _ error) {
	slices.SortFunc(held, func(x, y stretch) int { return cmp.Compare(x.first, y.first) })
	reach, next := b.bounds(id)
	for i, s := range append(held, stretch{next, next, b.runOfLastAppend(id)}) {
		if s.first < reach {
			return nil, damaged("it holds event %d of stream %d twice, or past the stream's end", reach-1, id)
		} else if s.first > reach {
			holes = append(holes, Hole{id, reach, s.first, i > 0 && s.run >= 0, s.run})
		}
		reach = s.end
	}
	return holes, nil
}

// runOfLastAppend takes the last of the stream's set if that is not known. It returns -1 if that run has been left out.
func (b *Backup) runOfLastAppend(id wire.ShardID) int {
	index, set := min(b.lastAppend(id), b.Index), wire.SetID(0)
	for _, stay := range b.State.Stays(id) {
		if stay.After < index {
			set = stay.Set
		}
	}
	return slices.IndexFunc(b.runs, func(r storedRun) bool { return r.set == set && r.After < index && index <= r.Through })
}
