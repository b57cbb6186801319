package query

import (
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// SplitGroup returns the command that resizes a consumer group. A new share has streams of every old one, so each
// begins at the last log index that all the old ones had passed. A command that must fail has no positions. Apply refuses it, and so knows its late copies.
// If apply cannot tell why, cause says it.
func SplitGroup(m *state.Machine, cluster string, key uint64, r *pb.ResizeGroupRequest) (_ *pb.SplitGroup, cause error) {
	sum, err := m.CheckResize(key, r)
	split := &pb.SplitGroup{Resize: r, OldPositions: sum}
	group, log := m.GroupNamed(r.GetName()), m.Log()
	if err != nil || group.Shares == r.GetShares() {
		return split, nil
	}
	from := place{After: math.MaxUint64}
	for cursor := range m.Positions(r.GetName()) {
		old, ok := passedBy(group, cursor, newPosition(cluster, &pb.FeedRequest{}).Cluster, log)
		if !ok {
			return split, nil
		}
		if old.At.After < from.After {
			from = old.At
		}
	}
	if kept, dropped := m.CursorsAfterResize(r.GetName()); areNeeded(group, kept, dropped, from.After) {
		return split, pb.Errorf(pb.Code_CODE_INVALID, "%q has not caught up with where it was %d resizes ago, and cannot remember more of them: "+
			"let it catch up first, or seek the whole group", r.GetName(), len(kept))
	}
	first, count := m.WidestRange(r.GetName())
	for share := range r.GetShares() {
		p := newPosition(cluster, &pb.FeedRequest{Prefix: group.Prefix, Part: share, Parts: r.GetShares()})
		p.Share.WideFirst, p.Share.WideCount, p.At = uint32(first), count, from
		reached := log.MarkAt(p.highest())
		p.Epoch, p.Lineage, p.OwnPrefix = reached.GetEpoch(), reached.GetLineage(), true
		split.Positions = append(split.Positions, p.encode())
	}
	return split, nil
}

// leadsBack reports whether a share's cursor has come of a resize.
func leadsBack(group *state.Group) func(cursor []byte) bool {
	return func(cursor []byte) bool {
		p, ok := positionOf(group, cursor)
		return ok && p.Began == 0
	}
}

// seekToNow returns the log index of a cursor that is a seek to the present, or 0.
func seekToNow(cursor []byte) uint64 {
	if start, sought := state.ParseStart(cursor); sought && start.FromNow {
		return start.Index
	}
	return 0
}

// lastSeekBeforeResizes returns the log index of the latest seek to the present that resizes have turned into positions, or 0.
// Those lie at or before it, so one that has gone further was saved by a consumer.
func lastSeekBeforeResizes(group *state.Group) (index uint64) {
	for _, cursors := range group.Earlier {
		for _, cursor := range cursors {
			index = max(index, seekToNow(cursor))
		}
		if !slices.ContainsFunc(cursors, leadsBack(group)) {
			break
		}
	}
	return index
}

// areNeeded reports whether beforeResizes or lastSeekBeforeResizes could answer otherwise without some old cursors, for the events after a log index.
func areNeeded(group *state.Group, kept, dropped [][][]byte, after uint64) bool {
	isAhead := func(cursor []byte) bool {
		p, ok := positionOf(group, cursor)
		if p.Began == group.Index { // which is assumed without it
			p.Began = 0
		}
		return ok && p.highest() > after || seekToNow(cursor) >= after
	}
	return !slices.ContainsFunc(kept, func(cursors [][]byte) bool { return !slices.ContainsFunc(cursors, leadsBack(group)) }) &&
		slices.ContainsFunc(slices.Concat(dropped...), isAhead)
}

// beforeResizes returns the log index at which the feed of a stream began, or else that a share had passed some of its events before a resize.
func (f *feedPage) beforeResizes(id wire.ShardID, before wire.Seq, index uint64) (began uint64, passed bool) {
	if f.at.Began != 0 || f.group == nil {
		return f.at.Began, false
	}
	split := f.at.Share
	for _, cursors := range f.group.Earlier {
		split.Of = uint32(len(cursors))
		if old, ok := positionOf(f.group, cursors[split.ShareOf(id)]); !ok {
			break
		} else if passed := old.passed(f.at.Set, id, before, index); passed || old.Began != 0 {
			return old.Began, passed
		}
	}
	return f.group.Index, false
}

// passedBy returns in At the last log index through which a share has had every set's events.
func passedBy(group *state.Group, cursor []byte, cluster uint32, log state.LogView) (p position, ok bool) {
	p, ok = positionOf(group, cursor)
	ok = ok && (p.Version == 0 || p.Cluster == cluster && log.Fits(p.mark()))
	if p.At = (place{After: p.At.After, Milli: p.oldestMilli()}); p.To.Index != 0 {
		p.At.After = p.From.Index
	}
	return p, ok
}

// positionOf returns where a share's cursor is in the log. That of a share which has yet to read a page has no Version.
func positionOf(group *state.Group, cursor []byte) (p position, ok bool) {
	start, sought := state.ParseStart(cursor)
	if len(cursor) == 0 {
		start = group.Start()
	} else if !sought {
		err := p.read(cursor)
		return p, err == nil
	}
	if p.Began, p.At.After = start.Index, state.Origin; start.FromNow {
		p.At = place{After: start.Index, Milli: start.Time.Milliseconds()}
	}
	return p, start.SinceUnixMilli == 0
}

// refreshGroup brings a request's copy of a group up to date. It fails if the request's streams are no longer those of its share.
func refreshGroup(m *state.Machine, key uint64, name string, group *state.Group) error {
	now, err := m.Group(key, name)
	if err != nil {
		return err
	} else if err := checkSameGroup(&now, name, group); err != nil {
		return err
	}
	*group = now
	return nil
}

func checkSameGroup(now *state.Group, name string, copied *state.Group) error {
	if now == nil || copied.Shares != 0 && (now.Index != copied.Index || now.Shares != copied.Shares) {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the group %q has just been resized, or deleted and created again: ask again", name)
	}
	return nil
}

// Every share of a resized group has a position, so a request with none is from a consumer that keeps its own.
var errOwnPositions = pb.Errorf(pb.Code_CODE_INVALID, "the group has been resized, so a consumer that keeps its own positions would get its events again: "+
	"resize the group back. For more shares, stop the writers, let the consumer catch up, and replace the group by one with --from-now")
