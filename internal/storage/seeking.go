package storage

import (
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// inRanges returns the first id from a given one on that lies in the query's ranges, if there is one.
func (q *PageQuery) inRanges(id wire.ShardID) (_ wire.ShardID, ok bool) {
	if q.Ranges == nil {
		return id, true
	}
	i := sort.Search(len(q.Ranges)/2, func(i int) bool { return q.Ranges[2*i+1] > id })
	if i == len(q.Ranges)/2 {
		return 0, false
	}
	return max(id, q.Ranges[2*i]), true
}

// seeking is a cursor over a run that jumps over the stretches of ids in which a query has no stream, and over the blocks that lack its subject.
type seeking struct {
	runCursor
	query *PageQuery
}

func (c seeking) Next() bool {
	for c.query.Subject == "" && c.runCursor.Next() || c.query.Subject != "" && c.NextAbout() {
		id := c.Span().Shard
		next, ok := c.query.inRanges(c.query.Share.skip(id))
		if !ok || next == id {
			return ok
		}
		c.SkipTo(next)
	}
	return false
}

func (q *PageQuery) seekIn(spans run.Cursor) run.Cursor {
	file, ok := spans.(runCursor)
	if !ok {
		return spans
	} else if q.Subject != "" {
		file.LookUp(q.Subject, !q.Fresh)
	}
	return seeking{file, q}
}
