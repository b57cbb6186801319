// Package fleet is the client side of a scenario: the machines whose workers append, and one more
// process of readers and probes. All of them use the public client, and write what they see to a
// record. The client runs on the process's own clock, which may be shimmed; the load and the
// record run on the true one.
package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// Config is one process's part in a scenario.
type Config struct {
	Scenario *scenario.Scenario
	Index    int      // of the machine, or of the process of readers
	Addrs    []string // doors
	Dir      string   // for the record; record.SetEpoch there starts the traffic
	// HostMachines is how many machines share this host's HostCores. The default is all of each.
	HostMachines, HostCores int
	// ReaderProcesses is how many processes run readers. The default is one.
	ReaderProcesses int
	// Founded is when a made-up past ended, if there is one.
	Founded time.Time

	// These go to the client, and may be left out.
	Dial, DialDatagrams func(ctx context.Context, addr string) (net.Conn, error)
	TLS                 *tls.Config
	Key, Cluster        string
	// SharesPort lets a machine send datagrams in its own way, through Injector, which may be nil.
	SharesPort bool
	Injector   *fault.Injector
	// ReadsEnv lets the clients take their defaults, such as their zone, from an environment that the lab has set.
	ReadsEnv bool
}

const (
	epochPoll  = 100 * time.Millisecond
	retryPause = 100 * time.Millisecond
)

// process is what machines and readers have in common.
type process struct {
	Config
	source *source.Source
	record *record.Writer
	epoch  atomic.Int64 // a record.Time, or 0 until it is known
}

// runProcess gives run a process with a new record, and stops it early if the record fails.
func runProcess(ctx context.Context, cfg Config, machine int, run func(context.Context, *process)) error {
	w, err := record.Create(cfg.Dir, machine)
	if err != nil {
		return err
	}
	p := &process{Config: cfg, source: source.New(cfg.Scenario), record: w}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer cancel()
		return p.watch(ctx)
	})
	run(ctx, p)
	cancel()
	return errors.Join(group.Wait(), w.Close())
}

// watch learns the epoch, and returns when ctx ends or the record fails.
func (p *process) watch(ctx context.Context) error {
	for pause := time.Duration(0); sleep(ctx, pause) && p.record.Err() == nil; {
		if pause = time.Second; p.epoch.Load() == 0 {
			epoch, err := record.Epoch(p.Dir)
			if err != nil {
				return err
			}
			p.epoch.Store(int64(epoch))
			pause = epochPoll
		}
	}
	return nil
}

// elapsed turns a true time into one of the source's. Before the epoch, only preloaded events are due.
func (p *process) elapsed(now record.Time) time.Duration {
	epoch := record.Time(p.epoch.Load())
	if epoch == 0 {
		return source.Preloaded
	}
	return max(now.Sub(epoch), source.Preloaded)
}

// connect dials until it succeeds. It returns nil once ctx has ended.
func (p *process) connect(ctx context.Context, cfg driftproof.Config) *driftproof.Client {
	if cfg.Addrs == nil {
		cfg.Addrs = p.Addrs
	}
	cfg.Dialer, cfg.TLS, cfg.Key, cfg.Cluster, cfg.IgnoreEnv = p.Dial, p.TLS, p.Key, p.Cluster, !p.ReadsEnv
	if cfg.DatagramDialer == nil {
		cfg.DatagramDialer = p.DialDatagrams
	}
	for {
		client, err := driftproof.Dial(ctx, cfg)
		if err == nil {
			return client
		}
		if !retry(ctx, "connect", err) {
			return nil
		}
	}
}

// disconnect closes a client without waiting for the service.
func disconnect(c *driftproof.Client) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = c.Shutdown(ended) // it can only report that it did not wait
}

// lastComplaint keeps thousands of workers with one problem from flooding the log.
var lastComplaint atomic.Int64

// retry logs a failure and pauses. It returns false once ctx has ended.
func retry(ctx context.Context, what string, err error) bool {
	if second := time.Now().Unix(); ctx.Err() == nil && lastComplaint.Swap(second) != second {
		slog.Warn("trying again", "to", what, "error", err)
	}
	return sleep(ctx, retryPause+rand.N(retryPause))
}

// sleep waits on the true clock. It returns false once ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func outcomeOf(err error) record.Outcome {
	switch {
	case err == nil:
		return record.Stored
	case errors.Is(err, driftproof.ErrNotStored):
		return record.NotStored
	default:
		return record.Unknown
	}
}
