package cli

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

type poolSetCmd struct {
	poolName
	// ByCount is off for the reason that driftproof.Pool gives.
	ByCount        bool           `xor:"by" help:"Give each worker the same number of shards, whatever their load."`
	ByLoad         bool           `xor:"by" help:"Go by load as well, which is the default."`
	MaxPerWorker   *int           `placeholder:"N" help:"The most shards that one worker gets, or 0 for no cap."`
	RebalanceDelay *time.Duration `placeholder:"DURATION" help:"How long the set of workers must be calm before shards move."`
}

func (c poolSetCmd) Run(a *app) error {
	if !c.ByCount && !c.ByLoad && c.MaxPerWorker == nil && c.RebalanceDelay == nil {
		return misuse(errors.New("give --by-count, --by-load, --max-per-worker or --rebalance-delay"))
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		p, err := client.Admin().Pool(ctx, c.Name)
		if err != nil {
			return err
		}
		p.ByCount = c.ByCount || p.ByCount && !c.ByLoad
		if c.MaxPerWorker != nil {
			p.MaxPerWorker = *c.MaxPerWorker
		}
		if c.RebalanceDelay != nil {
			p.RebalanceDelay = *c.RebalanceDelay
		}
		if g := p.Group; g != nil {
			g.ByCount, g.MaxPerWorker, g.RebalanceDelay = p.ByCount, p.MaxPerWorker, p.RebalanceDelay
			err = client.Admin().PutGroup(ctx, *g)
		} else {
			err = client.Admin().PutPool(ctx, p.Pool)
		}
		if err == nil {
			a.out.printf("%s has the new settings.\n", c.Name)
		}
		return err
	})
}

type workersView struct {
	Busiest       []workerView `json:"busiest,omitempty"`
	FailingShards []string     `json:"failing_shards,omitempty"`
}

type workerView struct {
	Worker string  `json:"worker"`
	Shards int     `json:"shards"`
	Load   float64 `json:"load"`
}

func describeWorkers(ctx context.Context, client *driftproof.Client, pool string) (workersView, error) {
	workers, err := client.Admin().PoolWorkers(ctx, pool)
	view := workersView{FailingShards: workers.Failing}
	for _, w := range workers.Busiest {
		view.Busiest = append(view.Busiest, workerView{w.Worker, w.Shards, math.Round(100*w.Load) / 100})
	}
	return view, err
}

func (v workersView) print(a *app) {
	if len(v.FailingShards) > 0 {
		a.out.printf("\nFailing everywhere: %s\n", strings.Join(v.FailingShards, ", "))
	}
	if len(v.Busiest) > 0 {
		rows := [][]any{{"WORKER", "SHARDS", "LOAD"}}
		for _, w := range v.Busiest {
			rows = append(rows, []any{orDash(w.Worker), w.Shards, int64(math.Round(w.Load))})
		}
		a.out.printf("\n")
		a.out.table(rows)
	}
}
