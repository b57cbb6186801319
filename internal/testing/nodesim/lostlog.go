package nodesim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

const logFolder = "log/"

// oldLogs are the servers' disks at one instant, and the streams' bounds from before it.
type oldLogs struct {
	disks map[*node]*disk.Mem
	was   map[string]bounds
}

// copyLogs tries until it has copies whose entries were all committed in the end. An entry that was replaced may name a bundle
// that has rightly been dropped since, and to bring that back is to lose events.
func (w *world) copyLogs(c *driftproof.Client) {
	ctx := context.Background()
	// committedIn commits an entry, and returns the term afterward. It returns 0 if there is no leader, or if that is not the given term.
	committedIn := func(term uint64) uint64 {
		w.must(c.Admin().ResumePool(ctx, pool), "committing an entry")
		if status, _ := w.cluster.askStatus(ctx, c); status.Totals == driftproof.TotalsCurrent && cmp.Or(term, status.Term) == status.Term {
			return status.Term
		}
		return 0
	}
	for w.oldLogs == nil {
		term, old := committedIn(0), &oldLogs{map[*node]*disk.Mem{}, w.ledger.bounds()}
		w.locked(func() {
			for _, n := range w.cluster.servers() {
				old.disks[n] = n.data.Clone()
				old.disks[n].Crash()
			}
			if w.notef("the servers' logs are copied"); len(w.cluster.harmed) > 0 {
				term = 0
			}
		})
		if term != 0 && committedIn(term) != 0 {
			w.oldLogs = old
		} else {
			w.sleep(500 * time.Millisecond)
		}
	}
}

// loseLogs puts every server's log back, and leaves the events on the disks. That is beyond the fault model, and
// cannot be told from a reboot. The cluster must go on from the old log, and never serve an event of the history that it gave up.
func (w *world) loseLogs(d dice) {
	w.notef("the servers' logs go back")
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
	w.within("the cluster to serve what its old log has", func() {
		w.checkRestored(saved{was: w.oldLogs.was}, 0)
	})
	// The new history must pass the old one's end, where its runs could be mistaken for this one's.
	w.checkGoesOn(d)
	w.insistOnAdding(d)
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
			err = errors.Join(err, failed, disk.Replace(now, name, func(to io.Writer) error {
				_, err := to.Write(data)
				return err
			}))
		}
	}
	return err
}
