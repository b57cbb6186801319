package nodesim

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	epochs "github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// recoveries is what the checks know of a run's recoveries, so that they excuse and demand only the refusals that the manual names.
type recoveries struct {
	mu sync.Mutex
	// begun names the epochs that leaders have begun, in order. Some may never be committed.
	begun []string
	// grownPast has numbers that the named shards reached after a recovery.
	grownPast map[string]seq
}

var begunEpoch = regexp.MustCompile(`beginning a new epoch after a vouch.* epoch=(\w+)`)

func (r *recoveries) noteLogged(line []byte) {
	if match := begunEpoch.FindSubmatch(line); match != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.begun = append(r.begun, string(match[1]))
	}
}

// since returns the epochs after the first so many.
func (r *recoveries) since(count int) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.begun[count:])
}

func (r *recoveries) count() int { return len(r.since(0)) }

// hasApplied reports whether a server has applied such an epoch.
func (w *world) hasApplied(wanted func(*pb.Epoch) bool) (has bool) {
	w.locked(func() {
		has = slices.ContainsFunc(w.cluster.servers(), func(n *node) bool {
			return n.process != nil && n.process.server != nil && slices.ContainsFunc(n.process.server.Epochs(), wanted)
		})
	})
	return has
}

// reopenIfAsked shortens a recovery's wait for leases, if the status advises that.
func (w *world) reopenIfAsked(c *driftproof.Client, status driftproof.Status, longest time.Duration) {
	if w.setup.Defaults && strings.Contains(strings.Join(status.Reasons, "\n"), "driftproof reopen") {
		ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 2*time.Second)
		defer cancel()
		w.notef("as the status asks, reopen after %v: %v", longest, c.Admin().Reopen(ctx, longest))
	}
}

func needsMark(err error) bool {
	return errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), "give the mark that a read gave")
}

// trim gives no mark until that is refused, and then that of the last event to delete.
func (w *world) trim(ctx context.Context, c *driftproof.Client, shard string, before seq) error {
	if !w.setup.Defaults {
		recoveries := w.recoveries.count()
		return forceIfRefused(c, func(a driftproof.Admin) error {
			if w.recoveries.count() != recoveries { // as the client does between its own tries
				return fmt.Errorf("%w: the cluster has been recovered since this command was given", driftproof.ErrRefused)
			}
			_, err := a.TrimWithMark(ctx, shard, before, "any")
			return err
		})
	}
	_, err := c.Admin().Forced().Trim(ctx, shard, before)
	if !needsMark(err) || w.recoveries.count() == 0 {
		return err
	}
	mark := "any" // for an event that is gone, or in a gap
	for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{From: before - 1, Mark: "any"}) {
		if _, gone := errors.AsType[*driftproof.TrimmedError](err); err != nil && !gone {
			return err
		} else if err == nil {
			mark = e.Mark
		}
		break
	}
	_, err = c.Admin().Forced().TrimWithMark(ctx, shard, before, mark)
	return err
}

// noteGrowth must come before the last appends, and after the last vouch of the storm.
func (w *world) noteGrowth(c *driftproof.Client) {
	if !w.hasApplied(epochs.IsRecovery) {
		return
	}
	w.recoveries.grownPast = map[string]seq{}
	for _, shard := range namedShards {
		w.recoveries.grownPast[shard] = w.describe(context.Background(), "the operator", c, shard).Next
	}
}

// checkAtFork takes the first event of a stream after a recovery or a restore. forkedBefore says that the history may have an earlier fork.
func (w *world) checkAtFork(c *driftproof.Client, shard string, first seq, forkedBefore bool) {
	ctx := context.Background()
	reached, known := w.recoveries.grownPast[shard]
	due := first > 1 && (known && first > reached || !forkedBefore && w.forkIsGuess())
	read := func(mark string) error {
		for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{From: first, Mark: mark}) {
			if err == nil && string(e.Data) != "new" {
				w.failf("a new event of the restored %s reads back as %.40q", shard, e.Data)
			}
			return err
		}
		return errors.New("there is none")
	}
	err := read("")
	if (due || forkedBefore) && errors.Is(err, driftproof.ErrWrongCluster) {
		err = read("any")
	} else if due {
		w.failf("a read of %s from %d with no mark could skip events, and gave %v", shard, first, err)
	}
	w.must(err, "reading a new event")
	err = nil
	for _, err = range c.Read(ctx, shard, driftproof.ReadOptions{From: first + 1}) {
		break
	}
	if !errors.Is(err, driftproof.ErrWrongCluster) {
		w.failf("a read of %s from %d with no mark could skip the event before it, and gave %v", shard, first+1, err)
	}
	if _, err := c.Admin().Forced().Trim(ctx, shard, first+1); !needsMark(err) {
		w.failf("a trim of %s with no mark could be meant for lost events, and gave %v", shard, err)
	}
}

// produceSeldom publishes one event before the storm and one after it. Every recovery between them must stop it, and nothing else may.
func (w *world) produceSeldom(name string) {
	ctx := context.Background()
	p, c := w.newClient(name)
	earlier := w.recoveries.count()
	producer, err := c.NewProducer(ctx, inboxName, driftproof.ProducerOptions{ID: name})
	if w.must(err, name+" opening"); err != nil {
		return
	}
	opened := w.recoveries.count()
	for range 2 {
		later := w.recoveries.since(opened)
		due := w.hasApplied(func(e *pb.Epoch) bool { return slices.Contains(later, epochs.Name(e.GetId())) })
		if err = producer.Send(ctx, publishedEvent(name, producer.Next())); err == nil {
			_, err = producer.Flush(ctx)
		}
		if w.stoppedByRecovery(err, earlier) {
			return
		} else if due {
			w.failf("%s was opened before a recovery, and its publish gave %v", name, err)
		}
		w.must(err, name+" publishing")
		p.rest(w.loaded, forever)
	}
}

// stoppedByRecovery excuses a producer with a name of its own, if it was opened when only so many epochs had been begun.
func (w *world) stoppedByRecovery(err error, earlier int) bool {
	return errors.Is(err, driftproof.ErrConflict) && strings.Contains(err.Error(), "has been recovered") && w.recoveries.count() > earlier
}
