package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Caretaker does for a storage node in a process of its own what a replica does for a server's: it holds
// back disk space, measures the disk, and reports.
type Caretaker struct {
	node     *storage.Node
	network  *transport.Network
	fillRate atomic.Int64
	stop     context.CancelFunc
	tasks    sync.WaitGroup
}

// StartCaretaker looks after a node whose folder is fs.
func StartCaretaker(node *storage.Node, fs disk.FS, network *transport.Network, clk clock.Clock, logger *slog.Logger) *Caretaker {
	ctx, stop := context.WithCancel(context.Background())
	c := &Caretaker{node: node, network: network, stop: stop}
	c.tasks.Go(func() { clock.Every(ctx, clk, fillEvery, fillMeter(c.free, &c.fillRate)) })
	c.tasks.Go(func() {
		ballast := ballast{fs: fs}
		clock.Every(ctx, clk, freeEvery, func() {
			if err := ballast.tend(); err != nil {
				logger.Warn("cannot manage the disk's spare space", "error", err)
			}
		})
	})
	return c
}

// Stop ends the work, but not the node.
func (c *Caretaker) Stop() {
	c.stop()
	c.tasks.Wait()
}

func (c *Caretaker) free() uint64 {
	report, _ := c.node.Report(context.Background()) // a node in this process always answers
	return unclaimed(report)
}

// Ready says why the node is not a working copy of its sets. One that no set lists is ready to be added. Its empty
// folder does not show that, since it may have lost its disk.
func (c *Caretaker) Ready(listed func() (bool, error)) error {
	report, _ := c.node.Report(context.Background())
	problem := cmp.Or(c.network.Problem(), report.GetProblem(), c.node.Lack())
	if problem == "" && len(report.GetSets()) == 0 {
		if is, err := listed(); err != nil {
			problem = "has no events, and cannot tell whether it should: " + err.Error()
		} else if is {
			problem = "has yet to copy the events of its set"
		}
	}
	if unclaimed(report) < diskReserve {
		problem = lacksReserve
	}
	if problem != "" {
		return errors.New("this storage node: " + problem)
	}
	return nil
}

// Metrics reports on the node. The names are those that a server uses for its own disk.
func (c *Caretaker) Metrics(listed func() (bool, error)) metrics.Collector {
	return func(m metrics.Sink) {
		report, _ := c.node.Report(context.Background())
		m.Flag("problem", problemHelp, c.Ready(listed) != nil)
		m.Flag("slow", slowHelp, report.GetSlow())
		sumUp(report).report(m, &c.node.Writes)
		reportDisk(m, unclaimed(report), c.fillRate.Load())
	}
}
