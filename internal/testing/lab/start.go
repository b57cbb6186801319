package lab

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// stallLimit is how long the way to the warm-up may go without progress.
const stallLimit = time.Minute

// pastStallLimit takes its place in a cluster with a past, whose servers may take minutes to listen.
const pastStallLimit = 30 * time.Minute

func (h *host) startCluster(ctx context.Context) error {
	if err := h.setGatewayCores(); err != nil {
		return err
	}
	for _, p := range h.own(allRoles...) {
		if err := h.prepare(p); err != nil {
			return err
		}
		// A spare node has a folder if it was added before this host lost power.
		if _, err := os.Stat(p.dir); p.role == gatewayRole || p.member || err == nil {
			if err := p.start(); err != nil {
				return err
			}
		}
	}
	err := h.await(ctx, "a leader, every set and every gateway", func(ctx context.Context) (progress any, done bool, err error) {
		if h.client == nil {
			if h.client, err = h.access.dial(ctx, h.doors(), false); err != nil {
				return nil, false, err
			}
			h.closers = append(h.closers, h.client)
		}
		if h.late() {
			return nil, true, nil
		}
		status, err := h.client.Admin().Status(ctx)
		if err != nil || status.Health != driftproof.Healthy {
			return status.Reasons, false, err
		}
		if ready, err := h.addSets(ctx, status.Sets); !ready {
			return "the sets are being added", false, err
		}
		err = h.client.Admin().PutPool(ctx, driftproof.Pool{Name: source.Pool, Shards: h.scenario.Fleet.Shards, Partitions: h.scenario.Fleet.Partitions, ByCount: h.scenario.Fleet.ByCount})
		if age := h.scenario.History.Retention.Duration; age > 0 && err == nil {
			rule := driftproof.Retention{IsPrefix: true, MaxAge: age}
			if h.scenario.Expires() {
				rule.Name = source.Pool + "/"
			}
			err = h.client.Admin().Forced().PutRetention(ctx, rule)
		}
		return status.Gateways, err == nil && len(status.Gateways) >= len(h.with(gatewayRole)), err
	})
	if err != nil {
		return err
	}
	h.say("the cluster is up")
	return h.checkZonesAreHeeded()
}

// late reports whether the other hosts have already started the warm-up, as they have after a power cut.
func (h *host) late() bool { return h.shared != nil && time.Now().After(h.epoch) }

// doors returns the addresses of all servers, those yet to be added included.
func (h *host) doors() []string { return doorsOf(h.with(serverRole)) }

func doorsOf(nodes []*process) (doors []string) {
	for _, p := range nodes {
		doors = append(doors, p.door)
	}
	return doors
}

func (h *host) startFleet(ctx context.Context) error {
	for _, p := range h.own(readersRole, machineRole) {
		if err := p.start(); err != nil {
			return err
		}
	}
	if h.shared != nil {
		return nil
	}
	return h.await(ctx, "the fleet to hold every shard", h.fleetReady)
}

// beginWarmup sets the epoch, once the first fault could find its target. Several hosts have agreed on it beforehand.
func (h *host) beginWarmup(ctx context.Context) error {
	if h.shared == nil {
		if err := h.await(ctx, "the leader and the hot shard's holder to be known", h.knowsTargets); err != nil {
			return err
		}
		h.epoch = time.Now().Add(400 * time.Millisecond).Round(0) // the fleet looks for it every 100 ms
		h.say("%d workers hold %d shards; warming up", h.scenario.Fleet.Workers, h.scenario.Fleet.Shards)
	}
	h.view.epoch.Store(new(h.epoch))
	return record.SetEpoch(h.fleetRecords(), h.epoch)
}

// fleetReady also waits for the pool to even out, or its own moves would count as the scenario's.
func (h *host) fleetReady(ctx context.Context) (progress any, done bool, err error) {
	fleet, want := h.fleet(machineRole), h.scenario.Fleet
	progress = fmt.Sprintf("%d shards held, %d events stored", fleet.Held, fleet.Confirmed)
	if fleet.Held < int64(want.Shards) || fleet.Busy > 0 {
		return progress, false, nil
	}
	pool, err := h.client.Admin().Pool(ctx, source.Pool)
	even := pool.Workers == want.Workers && pool.Recalling == 0 && pool.MostPerWorker-pool.LeastPerWorker <= max(pool.Block, 1)
	return fmt.Sprintf("%s, %d workers with %d to %d each, %d grants", progress, pool.Workers, pool.LeastPerWorker, pool.MostPerWorker, pool.Grants),
		even && pool.Held == want.Shards, err
}

// await polls until done. It gives up if a process crashes, or the progress stays the same for too long.
func (h *host) await(ctx context.Context, what string, poll func(context.Context) (progress any, done bool, err error)) error {
	var last string
	limit := stallLimit
	if h.scenario.History.Past.Duration > 0 {
		limit = pastStallLimit
	}
	for changed, shown := time.Now(), time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		progress, done, err := poll(attempt)
		cancel()
		if done {
			return nil
		}
		if err != nil {
			progress = err
		} else if now := fmt.Sprint(progress); now != last {
			last, changed = now, time.Now()
		}
		if time.Since(shown) > progressEvery {
			shown = time.Now()
			h.say("waiting for %s: %v", what, progress)
		}
		if h.crashed() != nil || h.shared == nil && time.Since(changed) > limit {
			return fmt.Errorf("gave up waiting for %s: %v", what, progress)
		}
		if !sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
}
