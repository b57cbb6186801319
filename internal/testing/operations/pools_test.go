package operations

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// addPools makes the pool "scans", of which a worker can take only 3 shards of 8, and the group "billing", which has no consumer.
func (c cluster) addPools() {
	client, ctx := c.client(), deadline(c.t)
	check(c.t, errors.Join(client.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 8, MaxPerWorker: 3}),
		client.Admin().PutGroup(ctx, driftproof.Group{Name: "billing", Prefix: "scans/", Shares: 2})))
	go func() {
		_ = client.Work(ctx, "scans", func(l *driftproof.Lease) error {
			<-l.Draining().Done()
			return nil
		})
	}()
}

func TestMetricsShowPoolsAndLag(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	n, admin := c.Servers[0], c.client().Admin()
	c.addPools()
	c.shows(n, map[string]float64{`pool_shards{pool="scans"}`: 8, `pool_shards_unowned{pool="scans"}`: 5, `pool_workers{pool="scans"}`: 1,
		`pool_paused{pool="scans"}`: 0, `pool_shards_unowned{pool="billing"}`: 2})
	const lag = `driftproof_consumer_lag_seconds{pool="billing"}`
	eventually(t, func() error {
		if c.scrape(n)[lag] < 1 {
			return errors.New("a group with no consumer shows no lag")
		}
		return nil
	})
	check(t, errors.Join(admin.PausePool(deadline(t), "scans"), admin.RetirePool(deadline(t), "billing")))
	c.shows(n, map[string]float64{`pool_shards_unowned{pool="scans"}`: 8, `pool_paused{pool="scans"}`: 1})
	if _, shown := c.scrape(n)[lag]; shown {
		t.Error("a retired group is still reported")
	}
}
