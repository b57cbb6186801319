package storage

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// unmerged leaves each window a run of its own.
var unmerged = Options{FanIn: 1000, SegmentBytes: small.SegmentBytes}

func (n *node) setAside() []string {
	names, _ := n.fs.List(catalog.AbandonedDir) // with no folder there are none
	return names
}

// lookAtPeers has the node act on all that its peers list, and waits for the work that it starts.
func (n *node) lookAtPeers() {
	eventually(n.t, "it has its peers' lists", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return !slices.ContainsFunc(n.peers(), func(m *pb.Member) bool {
			return n.watcher.watched[m.GetId()] == nil || n.watcher.watched[m.GetId()].state != up
		})
	})
	n.planOnce(false)
	eventually(n.t, "its work ends", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return len(n.busy) == 0
	})
}

// A ledger calls sealed windows unsealed while a server replays its log, and after the log has lost its end.
func TestSealedRunsThatWereTrimmedDifferentlyOutlastAnOlderLedger(t *testing.T) {
	t.Parallel()
	for name, current := range map[string]bool{"replayed": false, "gone back": true} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(1, 40)
			nodes := three(t, h, unmerged)
			v := nodes[0].voter
			h.grow(100)
			for range 3 {
				h.cut()
			}
			v.seal()
			h.trimSome()
			var before []catalog.Runs
			for i, n := range nodes {
				h.trim(wire.ShardID(6+7*i), 1<<40)
				v.apply()
				n.reclaim(false)
				before = append(before, n.catalog.Runs())
				n.until("its bundles are gone", func() bool { return n.log.Drop(h.cuts, false) == nil && n.log.Bytes() == 0 })
			}
			if before[0][0] == before[2][0] {
				t.Fatal("the copies do not differ")
			}
			for _, n := range nodes {
				n.shut()
			}
			sealed := v.sealed
			v.sealed, v.frozen = catalog.Origin, true
			for _, n := range nodes {
				n.open()
			}
			if current {
				v.poll()
			}
			for i, n := range nodes {
				if n.lookAtPeers(); !slices.Equal(n.catalog.Runs(), before[i]) {
					t.Fatalf("node %d had %v, and has %v", i+1, before[i], n.catalog.Runs())
				}
			}
			v.sealed = sealed
			v.seal()
			for _, n := range nodes {
				n.check()
			}
		})
	}
}

func TestNoRunIsReplacedUntilTheLedgerIsCurrent(t *testing.T) {
	t.Parallel()
	h := newHistory(2, 40)
	n := newNode(t, h, newMem(1), unmerged)
	h.grow(100)
	n.seal()
	before := n.runs()
	n.node.drawIncarnation()
	if _, err := n.rewrite(t.Context(), before[:2], 1, nil); !errors.Is(err, errNotAllowed) || !slices.Equal(n.catalog.Runs(), before) {
		t.Errorf("a merge gave %v, and left %v", err, n.catalog.Runs())
	}
	n.poll()
	if _, err := n.rewrite(t.Context(), before[:2], 1, nil); err != nil || len(n.catalog.Runs()) != len(before)-1 || len(n.setAside()) > 0 {
		t.Errorf("a merge gave %v, left %v and set aside %v", err, n.catalog.Runs(), n.setAside())
	}
}

func TestARunOfLostEntriesIsSetAsideWhenAWiderOneTakesItsPlace(t *testing.T) {
	t.Parallel()
	for _, atStart := range []bool{false, true} {
		lost, kept := forked(20)
		shared := lost.cuts
		lost.grow(40)
		kept.grow(300)
		n, peer := newNode(t, lost, newMem(1), unmerged), newNode(t, kept, newMem(2), small)
		n.seal()
		peer.settle()
		var want []string
		for _, r := range n.runs()[shared:] {
			want = append(want, r.File())
		}
		wide := peer.runs()[0]
		file, err := disk.ReadFile(peer.fs, fileOf(wide))
		must(t, err)
		write := func(dst io.Writer) error { _, err := dst.Write(file); return err }
		if atStart {
			n.shut()
			must(t, disk.Replace(n.fs, fileOf(wide), write))
			_, err = catalog.Open(n.fs, n.cfg.Logger)
			must(t, err)
		} else {
			draft, err := n.catalog.Draft(func(dst io.Writer) (catalog.Run, error) { return wide, write(dst) })
			must(t, err)
			must(t, n.install(draft))
		}
		aside := slices.DeleteFunc(n.setAside(), func(name string) bool { return name == wide.File() })
		if len(want) == 0 || !slices.Equal(aside, want) {
			t.Errorf("it has set aside %v, and not %v", aside, want)
		}
	}
}

// After the log has lost its end, doors name earlier windows again, and may reach a node before its new ledger does.
func TestANodeConfirmsNoBundleThatItIsAboutToDrop(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	n := newNode(t, h, newMem(1), small)
	h.grow(200)
	n.seal()
	var below uint64
	n.until("it drops bundles", func() bool { below = n.planOnce(false); return below > 0 })
	stored, body := make(chan error, 1), []byte("event")
	n.log.Append(wire.BundleName{Window: below - 1, Door: 1}, wire.BundleSum(body), body, func(err error) { stored <- err })
	if err := <-stored; !errors.Is(err, bundlelog.ErrErased) {
		t.Errorf("storing it gave %v", err)
	}
}

// stuckFS cannot set a run aside.
type stuckFS struct {
	disk.FS
	tries *atomic.Int64
}

func (s stuckFS) Rename(from, to string) error {
	if path.Dir(to) != catalog.AbandonedDir {
		return s.FS.Rename(from, to)
	}
	s.tries.Add(1)
	return fs.ErrPermission
}

func TestWorkThatChangesNothingIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	var tries atomic.Int64
	v, _ := withWrongRun(t, func(fs disk.FS) disk.FS { return stuckFS{fs, &tries} })
	v.frozen = true
	v.until("it has tried", func() bool { return tries.Load() > 0 })
	began, before := time.Now(), tries.Load()
	v.until("it has tried twice more", func() bool { return tries.Load() >= before+2 })
	if took := time.Since(began); took < taskRetry {
		t.Errorf("it tried %d times in %v", tries.Load()-before, took)
	}
}
