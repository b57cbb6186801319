package driftproof

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// PoolWorkers says who has what of a pool or a consumer group.
type PoolWorkers struct {
	// Busiest has the workers, or the 1,000 busiest of them, the busiest first.
	Busiest []PoolWorker
	// Failing names the first 100 of those that PoolInfo.Failing counts.
	Failing []string
}

// PoolWorker is what one worker has of a pool.
type PoolWorker struct {
	Worker string
	Shards int
	// Load is in events a second over about the last 20 s, where each KiB counts as one more event. It is estimated from a sample.
	Load float64
}

// PoolWorkers describes the workers of one pool, or returns ErrNotFound. It costs the server far more than Pool does.
func (a Admin) PoolWorkers(ctx context.Context, name string) (workers PoolWorkers, err error) {
	if err := checkNames(name); err != nil {
		return workers, err
	}
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_ListPools{ListPools: &pb.ListPoolsRequest{Name: name, Workers: true}}}, 0)
	for _, p := range reply.GetPools().GetPools() {
		workers.Failing = p.GetFailingShards()
		for _, w := range p.GetBusiest() {
			workers.Busiest = append(workers.Busiest, PoolWorker{w.GetWorker(), int(w.GetShards()), w.GetLoad()})
		}
	}
	return workers, err
}
