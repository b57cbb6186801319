package replica

import (
	"cmp"
	"context"
	"slices"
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
	for _, p := range r.poolsInUse(r.ctx, everyName) {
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
		r.reportProgress(m, spec.GetName())
	}
}

// reportProgress reports on each of a pool's shares or blocks, if it has any.
func (r *Replica) reportProgress(sink metrics.Sink, pool string) {
	var ages []time.Duration
	lags, _ := r.readers.ShareLags(r.viewReplayed, pool) // without a state there are none
	_, _ = r.viewReplayed(func(m *state.Machine) error {
		ages = m.CursorAges(pool)
		return nil
	})
	backlogs, _ := r.readers.Backlogs(r.viewReplayed, pool, everyName)
	for block, b := range backlogs {
		labels := []string{"pool", pool, "inbox", b.GetInbox(), "block", strconv.Itoa(block)}
		sink.Gauge("block_backlog_events", "The events of its partition that a block has yet to handle.", float64(b.GetEvents()), labels...)
		sink.Gauge("block_backlog_seconds", "The age of the oldest of them.", float64(b.GetAgeMs())/1000, labels...)
		sink.Gauge("block_trimmed_events", "Events that were trimmed before a block had handled them.", float64(b.GetTrimmed()), labels...)
	}
	for share, lag := range lags {
		sink.Gauge("share_lag_seconds", "The age of a share's saved position.", float64(lag)/1000, "pool", pool, "share", strconv.Itoa(share))
	}
	for _, block := range oldestBlocks(ages) {
		sink.Gauge("block_cursor_age_seconds", "The time since a block's cursor was last stored.", ages[block].Seconds(), "pool", pool, "block", strconv.Itoa(block))
	}
}

// maxBlockSeries bounds what one pool adds to a scrape, since it may have millions of blocks.
const maxBlockSeries = 4096

// oldestBlocks returns those that get a series.
func oldestBlocks(ages []time.Duration) []int {
	blocks := make([]int, len(ages))
	for i := range blocks {
		blocks[i] = i
	}
	slices.SortFunc(blocks, func(a, b int) int { return cmp.Or(cmp.Compare(ages[b], ages[a]), a-b) })
	return blocks[:min(len(blocks), maxBlockSeries)]
}
