// Package monitor watches the disk beneath a storage node, whether that is a server's or runs by itself. It holds
// back space for the time when the disk is full, and gives the node's metrics and readiness.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Monitor watches a storage node in a process of its own. A server puts the same parts together in its replica.
type Monitor struct {
	node    *storage.Node
	network *transport.Network
	fill    FillMeter
	stop    context.CancelFunc
	tasks   sync.WaitGroup
}

// Start watches a node whose folder is fs.
func Start(node *storage.Node, fs disk.FS, network *transport.Network, clk clock.Clock, logger *slog.Logger) *Monitor {
	ctx, stop := context.WithCancel(context.Background())
	mon := &Monitor{node: node, network: network, stop: stop}
	mon.tasks.Go(func() { mon.fill.Run(ctx, clk, mon.free) })
	mon.tasks.Go(func() {
		ballast := Ballast{FS: fs}
		clock.Every(ctx, clk, BallastEvery, func() {
			if err := ballast.Adjust(); err != nil {
				logger.Warn("cannot manage the disk's spare space", "error", err)
			}
		})
	})
	return mon
}

// Stop ends the work, but not the node.
func (mon *Monitor) Stop() {
	mon.stop()
	mon.tasks.Wait()
}

func (mon *Monitor) free() uint64 {
	report, _ := mon.node.Report(context.Background()) // a node in this process always answers
	return Unclaimed(report)
}

// Ready says why the node is not a working copy of its sets. One that no set lists is ready to be added. Its empty
// folder does not show that, since it may have lost its disk.
func (mon *Monitor) Ready(listed func() (bool, error)) error {
	report, _ := mon.node.Report(context.Background())
	problem := cmp.Or(mon.network.Problem(), report.GetProblem(), mon.node.Lack())
	if problem == "" {
		switch is, err := listed(); {
		case err != nil && len(report.GetSets()) > 0: // its ledger may be of any age
			problem = "cannot tell whether it has all its events: " + err.Error()
		case err != nil:
			problem = "has no events, and cannot tell whether it should: " + err.Error()
		case is && len(report.GetSets()) == 0:
			problem = "has yet to copy the events of its set"
		}
	}
	if Unclaimed(report) < Reserve {
		problem = SpaceProblem(report.GetProblem())
	}
	if problem != "" {
		return errors.New("this storage node: " + problem)
	}
	return nil
}

// Metrics reports on the node. The names are those that a server uses for its own disk.
func (mon *Monitor) Metrics(listed func() (bool, error)) metrics.Collector {
	return func(m metrics.Sink) {
		report, _ := mon.node.Report(context.Background())
		CollectHealth(m, mon.Ready(listed) != nil, report.GetSlow())
		SumUp(report).Collect(m, &mon.node.Writes)
		mon.fill.Collect(m, Unclaimed(report))
	}
}
