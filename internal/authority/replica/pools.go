package replica

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
)

// poolsInUse describes the pools that are not retired, and whose names are wanted.
func (r *Replica) poolsInUse(ctx context.Context, wanted query.Reach) (pools []*pb.PoolInfo) {
	_, _ = r.viewReplayed(func(m *state.Machine) error {
		pools = slices.DeleteFunc(m.Pools(func(name string) bool { return wanted(m, name) }),
			func(p *pb.PoolInfo) bool { return p.GetState() == pb.PoolState_POOL_STATE_RETIRED })
		return nil
	})
	if r.readers.AddLag(ctx, r.viewReplayed, pools, wanted) != nil {
		return nil
	}
	return pools
}

func everyName(*state.Machine, string) bool { return true }

func (r *Replica) reportPools(m metrics.Sink) {
	pools := r.poolsInUse(r.ctx, everyName)
	most := partsEach(pools)
	for _, p := range pools {
		spec := p.GetSpec()
		if in := spec.GetInbox(); in != nil {
			m.Gauge("inbox_producers", "The producers that an inbox remembers.", float64(p.GetProducers()), "inbox", spec.GetName())
			m.Gauge("inbox_producers_named", "Those of them that have ids of their own, and are never forgotten.", float64(p.GetNamedProducers()), "inbox", spec.GetName())
			m.Gauge("inbox_producers_limit", "How many it can remember. Half may have ids of their own.", float64(in.GetProducers()), "inbox", spec.GetName())
			continue
		}
		gauge := func(name, help string, value float64) { m.Gauge(name, help, value, "pool", spec.GetName()) }
		m.Flag("pool_paused", "1 while the pool or consumer group is paused.", p.GetState() == pb.PoolState_POOL_STATE_PAUSED, "pool", spec.GetName())
		gauge("pool_shards", "The pool's shards, or the consumer group's shares.", float64(spec.GetShards()))
		gauge("pool_shards_unowned", "Those of them that have no holder.", float64(spec.GetShards()-p.GetHeld()))
		gauge("pool_shards_failing", "Those of them whose handlers keep failing at each worker that was tried.", float64(p.GetFailing()))
		gauge("pool_workers", "Workers that have joined.", float64(p.GetWorkers()))
		gauge("pool_workers_on_probation", "Workers that get no shards for now, as their handlers fail or they may be crashing in a loop.", float64(p.GetOnProbation()))
		m.Counter("pool_grants_total", "Grants that the pool has made.", p.GetGrants(), "pool", spec.GetName())
		if spec.GetGroup() != nil {
			gauge("consumer_lag_seconds", "The age of the oldest position that a consumer group's shares have saved.", (time.Duration(p.GetLagMs()) * time.Millisecond).Seconds())
		}
		r.reportProgress(m, spec.GetName(), most)
	}
}

// A scrape has series for at most maxParts blocks and shares, and for maxPartsOfOne of one pool or group. There may be millions.
const maxParts, maxPartsOfOne = 16_384, 4096

// partsEach returns for how many of its blocks or shares each pool gets series. Small pools leave their room to large ones.
func partsEach(pools []*pb.PoolInfo) int {
	return sort.Search(maxPartsOfOne-1, func(below int) bool {
		all := 0
		for _, p := range pools {
			parts := p.GetSpec().GetPartitions()
			if p.GetSpec().GetGroup() != nil {
				parts = p.GetSpec().GetShards()
			}
			all += min(int(parts), below+2)
		}
		return all > maxParts
	}) + 1
}

// reportProgress reports on those of a pool's shares or blocks that are furthest behind, if it has any.
func (r *Replica) reportProgress(sink metrics.Sink, pool string, most int) {
	var ages []time.Duration
	lags, _ := r.readers.ShareLags(r.viewReplayed, pool) // without a state there are none
	_, _ = r.viewReplayed(func(m *state.Machine) error {
		ages = m.CursorAges(pool)
		return nil
	})
	backlogs, _ := r.readers.Backlogs(r.viewReplayed, pool, everyName)
	for _, block := range highest(backlogs, most, compareBacklogs) {
		b := backlogs[block]
		labels := []string{"pool", pool, "inbox", b.GetInbox(), "block", strconv.Itoa(block)}
		sink.Gauge("block_backlog_events", "The events of its partition that a block has yet to handle.", float64(b.GetEvents()), labels...)
		sink.Gauge("block_backlog_seconds", "The age of the oldest of them.", float64(b.GetAgeMs())/1000, labels...)
		sink.Gauge("block_trimmed_events", "Events that were trimmed before a block had handled them.", float64(b.GetTrimmed()), labels...)
	}
	for _, share := range highest(lags, most, cmp.Compare) {
		sink.Gauge("share_lag_seconds", "The age of a share's saved position.", float64(lags[share])/1000, "pool", pool, "share", strconv.Itoa(share))
	}
	for _, block := range highest(ages, most, cmp.Compare) {
		sink.Gauge("block_cursor_age_seconds", "The time since a block's cursor was last stored.", ages[block].Seconds(), "pool", pool, "block", strconv.Itoa(block))
	}
}

// compareBacklogs puts one that a trim has stopped above any other, since an alert waits for it.
func compareBacklogs(a, b *pb.Backlog) int {
	return cmp.Or(cmp.Compare(a.GetTrimmed(), b.GetTrimmed()), cmp.Compare(a.GetAgeMs(), b.GetAgeMs()), cmp.Compare(a.GetEvents(), b.GetEvents()))
}

// highest returns the indexes of the highest values, and at most so many.
func highest[T any](values []T, most int, compare func(a, b T) int) []int {
	indexes := make([]int, len(values))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(compare(values[b], values[a]), a-b) })
	return indexes[:min(len(indexes), most)]
}
