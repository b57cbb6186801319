package storage

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// hangingDisk answers no read while its lock is held.
type hangingDisk struct {
	disk.FS
	hang sync.RWMutex
}

type hangingFile struct {
	disk.File
	of *hangingDisk
}

func (d *hangingDisk) Open(name string) (disk.File, error)   { return d.wrap(d.FS.Open(name)) }
func (d *hangingDisk) Create(name string) (disk.File, error) { return d.wrap(d.FS.Create(name)) }

func (d *hangingDisk) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return hangingFile{f, d}, nil
}

func (f hangingFile) ReadAt(b []byte, offset int64) (int, error) {
	f.of.hang.RLock()
	defer f.of.hang.RUnlock()
	return f.File.ReadAt(b, offset)
}

func TestANodeCopiesFromAnotherPeerWhatAHungOneOffers(t *testing.T) {
	t.Parallel()
	h, hanging := newHistory(5, 40), &hangingDisk{FS: newMem(1)}
	nodes := newSet(t, h, small, hanging, newMem(2), newMem(3))
	hung, sound, emptied := nodes[0], nodes[1], nodes[2]
	h.grow(100)
	hung.seal()
	hanging.hang.Lock()
	defer hanging.hang.Unlock()
	sound.shut()
	emptied.shut()
	emptied.fs = newMem(4)
	emptied.open()
	hung.until("it copies from the hung node", func() bool {
		emptied.mu.Lock()
		defer emptied.mu.Unlock()
		return len(emptied.busy) > 0
	})
	sound.open()
	hung.until("it has every run", func() bool { return emptied.runs().Reach(catalog.Origin) >= hung.sealed })
	if report, err := hung.remote.Report(t.Context()); err != nil || !strings.Contains(report.GetProblem(), "its disk has left a call unanswered") {
		t.Errorf("the hung node reports %q, with the error %v", report.GetProblem(), err)
	}
}

// beginDigest starts a remote call that reads the node's runs, and returns where its outcome arrives.
func (n *node) beginDigest() <-chan error {
	ended, at := make(chan error, 1), n.latest()
	checkpoint := Checkpoint{Index: n.sealed, Stream: func(wire.ShardID) (wire.Token, wire.Seq) { return 1, 1 }}
	go func() {
		_, err := n.remote.Set(n.voter.id).Digest(n.t.Context(), at, checkpoint)
		ended <- err
	}()
	return ended
}

func TestACallThatWaitsForAHungDiskFallsSilent(t *testing.T) {
	t.Parallel()
	h, hanging := newHistory(5, 40), &hangingDisk{FS: newMem(1)}
	n := newNode(t, h, hanging, small)
	h.grow(100)
	n.seal()
	hanging.hang.Lock()
	defer hanging.hang.Unlock()
	failed := n.beginDigest()
	n.until("the call ends", func() bool { return len(failed) > 0 })
	if err := <-failed; !WasSilent(err) {
		t.Errorf("the call gave %v", err)
	}
}

func TestALongCallOutlastsAStallThatTheDiskHasHadBefore(t *testing.T) {
	t.Parallel()
	h, hanging := newHistory(5, 40), &hangingDisk{FS: newMem(1)}
	n := newNode(t, h, hanging, small)
	h.grow(100)
	n.seal()
	const stall = 2 * hungLooks
	var err error
	for range 3 {
		hanging.hang.Lock()
		failed := n.beginDigest()
		time.Sleep(stall * diskLookEvery)
		hanging.hang.Unlock()
		if err = <-failed; err == nil {
			return
		}
		n.until("the disk answers again", func() bool { return !n.node.Hung() })
	}
	t.Errorf("the third try gave %v", err)
}
