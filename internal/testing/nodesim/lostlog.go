package nodesim

import (
	"cmp"
	"context"
	"errors"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

const logFolder = "log/"

// oldLogs are the servers' disks at one instant, and the streams' bounds from before it.
type oldLogs struct {
	disks map[*node]*disk.Mem
	was   map[string]bounds
	// kept is an index through which the history that is lost later has the same entries. It needs world.mu.
	kept uint64
}

// copyLogs tries until it has copies from a moment at which no disk was harmed. They may have entries that were never committed.
func (w *world) copyLogs() {
	for w.oldLogs == nil {
		old := &oldLogs{disks: map[*node]*disk.Mem{}, was: w.ledger.bounds()}
		w.locked(func() {
			if len(w.cluster.harmed) > 0 {
				return
			}
			for _, n := range w.cluster.servers() {
				old.disks[n] = n.data.Clone()
				old.disks[n].Crash()
			}
			w.notef("the servers' logs are copied")
			w.oldLogs = old
		})
		if w.oldLogs == nil {
			w.sleep(500 * time.Millisecond)
		}
	}
	w.followCopies(w.oldLogs)
}

// asksForVouches matches what the status says after a halt, and when the servers' records know better.
var asksForVouches = regexp.MustCompile(`vouch for (a majority|the disks that went back)`)

var missingBundle = regexp.MustCompile(`the bundle of log entry ([0-9]+)`)

// lacksOverwritten reports whether a set lacks the bundle of an entry that the lost history may have overwritten.
// Any other bundle must be found, or be rebuilt from the runs.
func (w *world) lacksOverwritten(status driftproof.Status) bool {
	var kept, lowest uint64
	w.locked(func() { kept = w.oldLogs.kept })
	for _, found := range missingBundle.FindAllStringSubmatch(strings.Join(status.Reasons, "\n"), -1) {
		index, _ := strconv.ParseUint(found[1], 10, 64)
		lowest = min(index, cmp.Or(lowest, index))
	}
	return lowest > kept
}

// acceptUnconfirmed gives up the events of any entry that the lost history had overwritten, and whose bundle it has dropped.
// Every event that was confirmed before the logs were copied must outlast that. It then trims the gaps away, for the later checks.
func (w *world) acceptUnconfirmed(d dice) {
	ctx := context.Background()
	c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
	defer c.Close()
	for w.sleep(5 * time.Second); ; w.sleep(time.Second) {
		status, _ := w.cluster.askStatus(ctx, c)
		if w.reopenIfAsked(c, status, w.setup.Lease); status.Health == driftproof.Healthy {
			return
		} else if w.lacksOverwritten(status) {
			break
		} else if asksForVouches.MatchString(strings.Join(status.Reasons, "\n")) {
			w.vouchForAll(c, w.vouchFor(w.setup.Lease)) // the clients that had longer ones have ended
		}
	}
	var loss driftproof.Loss
	o := operator{w: w, p: w.observer, c: c, dice: d}
	o.insist("accept the loss", func(context.Context) (err error) {
		if loss, err = c.Admin().FindLoss(ctx); err != nil {
			return err
		}
		loss, err = c.Admin().AcceptLoss(ctx, loss.Former...) // a call that is given up goes on, and the next then has no gaps to list
		return err
	}, driftproof.ErrRefused)
	w.notef("lost with the logs: %v", loss.Lost)
	for _, m := range loss.Lost {
		info, err := c.Describe(ctx, m.Shard)
		w.must(err, "describing a shard with a gap")
		w.ledger.startsAt("the operator", m.Shard, info.First)
		next := info.First
		for e, err := range c.Read(ctx, m.Shard, driftproof.ReadOptions{}) {
			if _, atGap := errors.AsType[*driftproof.TrimmedError](err); atGap {
				break
			} else if w.must(err, "reading up to a gap"); e.Seq != next {
				w.failf("a read up to a gap got number %d of %s where %d was due", e.Seq, m.Shard, next)
			}
			w.ledger.saw("a reader before a gap", e)
			next++
		}
		if confirmed := w.oldLogs.was[m.Shard].end; next < confirmed {
			w.failf("promise 1: %s has a gap at number %d, and number %d was confirmed before the logs were copied", m.Shard, next, confirmed-1)
		}
		w.ledger.with(m.Shard, func(s *stream) { s.asked = max(s.asked, m.Before) })
		w.must(w.trim(ctx, c, m.Shard, m.Before), "trimming a gap away")
	}
}

func (w *world) vouchForAll(c *driftproof.Client, options driftproof.VouchOptions) {
	ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 5*time.Second)
	defer cancel()
	for _, n := range w.cluster.serversNow() {
		w.notef("as the status asks, vouch for %v: %v", n, c.Admin().VouchWith(ctx, n.id, options))
	}
}

// loseLogs puts every server's log back, and leaves the events on the disks. The nodes or records know better, so the cluster stops until
// the operator vouches. It must then go on from the old log, and never serve an event of the history that it gave up.
func (w *world) loseLogs(d dice) {
	w.notef("the servers' logs go back")
	forkedBefore := w.recoveries.count() > 0
	w.locked(func() {
		w.historyChanged = true
		for _, n := range w.cluster.nodesThat(func(n *node) bool { return n.id != 0 }) {
			n.data.sound = false
		}
		for n, old := range w.oldLogs.disks {
			n.kill(true)
			if err := putBackLog(n.data.Mem, old); err != nil {
				w.failf("putting a log back: %v", err)
			}
		}
	})
	w.within("the cluster to go on from its old log", func() { w.acceptUnconfirmed(d) })
	w.within("the cluster to serve what its old log has", func() {
		w.checkRestored(saved{was: w.oldLogs.was}, 0, forkedBefore)
	})
	// The new history must pass the old one's end, where its runs could be mistaken for this one's.
	w.checkGoesOn(d)
	w.insistOnAdding(d)
}

// forkIsGuess reports whether a halt could not tell where the histories had parted. The start of the halted epoch then counts as the fork.
func (w *world) forkIsGuess() bool {
	guessed := w.hasApplied((*pb.Epoch).GetForkIsGuess)
	w.notef("the fork is a guess: %v", guessed)
	return guessed
}

func putBackLog(now, old *disk.Mem) (err error) {
	ofLog := func(name string) bool { return strings.HasPrefix(name, logFolder) || path.Dir(name) == wal.SnapshotDir }
	for _, name := range now.Files() {
		if ofLog(name) {
			err = errors.Join(err, now.Remove(name))
		}
	}
	for _, name := range old.Files() {
		if data, failed := disk.ReadFile(old, name); ofLog(name) {
			err = errors.Join(err, failed, disk.WriteFile(now, name, data))
		}
	}
	return err
}
