package server_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

// switches turn a bucket off, or only its deletions. With silent, it then gives no answer.
type switches struct{ off, keeps, silent atomic.Bool }

func (s *switches) failure(ctx context.Context) error {
	if s.silent.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return errOff
}

type switched struct {
	archive.Bucket
	*switches
}

var errOff = errors.New("the store is down")

func (s switched) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if s.off.Load() {
		return s.failure(ctx)
	}
	return s.Bucket.Get(ctx, name, b, offset)
}

func (s switched) List(ctx context.Context) ([]string, error) {
	if s.off.Load() {
		return nil, s.failure(ctx)
	}
	return s.Bucket.List(ctx)
}

func (s switched) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if s.off.Load() {
		return s.failure(ctx)
	}
	return s.Bucket.Put(ctx, name, data)
}

func (s switched) Delete(ctx context.Context, name string) error {
	if s.off.Load() || s.keeps.Load() {
		return s.failure(ctx)
	}
	return s.Bucket.Delete(ctx, name)
}

// startWithAttachedArchive attaches a folder to nodes that were told of none, and has them archive some runs.
func startWithAttachedArchive(t *testing.T, onStorageNodes bool) (_ *historyCluster, first string, store *switches) {
	c := startHistoryCluster(t, nil)
	first, store = t.TempDir(), new(switches)
	c.options.OpenBucket = func(address string, folder uint32) (archive.Bucket, error) {
		bucket, err := archive.OpenBucket(address, archive.FolderName("test", folder))
		if address == first {
			return switched{bucket, store}, err
		}
		return bucket, err
	}
	for _, n := range c.layout.Servers {
		c.stop(n)
		c.start(n)
	}
	if onStorageNodes {
		c.useStorageNodes()
	}
	if _, err := c.client.Admin().AttachArchive(c.ctx, filepath.Join(first, "missing")); !errors.Is(err, driftproof.ErrRefused) {
		t.Fatalf("attaching a folder that does not exist gave %v", err)
	}
	_, err := c.client.Admin().AttachArchive(c.ctx, first)
	c.check(errors.Join(err, c.write(400)))
	for _, n := range c.holders {
		c.until("a node has archived a run", func() bool { return len(c.files(n, "*.index")) > 0 })
	}
	return c, first, store
}

func (c *historyCluster) archive() driftproof.Archive {
	now, err := c.client.Admin().Archive(c.ctx)
	c.check(err)
	return now
}

func TestTheArchiveMovesOnlyByItsCommandAndAnErasureWaitsForThat(t *testing.T) {
	c, first, store := startWithAttachedArchive(t, false)
	admin, second := c.client.Admin(), t.TempDir()
	if _, err := admin.AttachArchive(c.ctx, second); !errors.Is(err, driftproof.ErrRefused) {
		t.Errorf("attaching a second archive gave %v", err)
	}
	if _, err := admin.ForgetArchive(c.ctx, first); !errors.Is(err, driftproof.ErrRefused) {
		t.Errorf("forgetting the archive itself gave %v", err)
	}
	store.keeps.Store(true)
	_, err := admin.MoveArchive(c.ctx, second)
	c.check(err)
	_, err = admin.Trim(c.ctx, c.leases[0].Shard(), c.leases[0].Next())
	c.check(err)
	erasure, err := admin.BeginErasure(c.ctx)
	c.check(err)
	c.until("the erasure waits for the move", func() bool {
		e, err := admin.Erasure(c.ctx)
		if c.check(err); e.Done {
			t.Fatal("the erasure has ended, and the old place has yet to be emptied")
		}
		return strings.Contains(strings.Join(e.Waiting, ""), "being moved") && strings.Contains(c.archive().Problem, errOff.Error())
	})
	for _, n := range c.layout.Servers { // the next leader goes on with it
		c.stop(n)
		c.start(n)
	}
	store.keeps.Store(false)
	c.check(admin.AwaitErasure(c.ctx, erasure.Index, nil))
	if now := c.archive(); now.Address != second || len(now.Left) > 0 {
		t.Errorf("the archive is %+v", now)
	}
	c.until("nothing is left at the old address", func() bool {
		left, err := os.ReadDir(filepath.Join(first, "test"))
		return len(left) == 0 && (err == nil || errors.Is(err, os.ErrNotExist))
	})
	c.awaitHealth()
	c.readBack()
}

func TestAnOldArchiveThatIsGoneCanBeGivenUpForItsCopy(t *testing.T) {
	c, first, store := startWithAttachedArchive(t, false)
	c.until("every run that is due has moved", func() bool { return len(c.files(c.holders[0], "*-L1-*.run")) == 0 })
	store.off.Store(true)
	second := t.TempDir()
	c.until("the copy is whole", func() bool {
		return errors.Join(os.RemoveAll(filepath.Join(second, "test")), os.CopyFS(second, os.DirFS(first))) == nil
	})
	_, err := c.client.Admin().MoveArchive(c.ctx, second)
	c.check(err)
	c.readBack()
	_, err = c.client.Admin().ForgetArchive(c.ctx, first)
	c.check(err)
	c.until("the move has ended", func() bool { return len(c.archive().Left) == 0 })
	c.awaitHealth()
	c.readBack()
}

func TestADeadNodeIsReplacedWhileTheArchiveIsDown(t *testing.T) {
	c, _, store := startWithAttachedArchive(t, true)
	c.replaceDeadInOutage(store)
	store.off.Store(false)
	c.awaitHealth()
	c.readBack()
}

func TestALossIsRefusedWithoutTheNodeThatWasReplacedWhileTheArchiveWasDown(t *testing.T) {
	c, address, store := startWithAttachedArchive(t, true)
	var object string
	c.until("no node has more of some run than its index", func() bool { // they are not archived in order
		return slices.ContainsFunc(c.files(c.holders[0], "*.index"), func(name string) bool {
			name = filepath.Base(name)
			object = "set1-" + strings.TrimSuffix(name, "index") + "run"
			return !strings.Contains(name, "-0e-") && !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, name)) == 0 })
		})
	})
	c.dropBundles(c.holders)
	dead := c.replaceDeadInOutage(store)
	c.check(os.Remove(filepath.Join(address, "test", object)))
	store.off.Store(false)
	c.wantLossRefusedFor(dead)
}

func (c *historyCluster) replaceDeadInOutage(store *switches) *local.Node {
	store.off.Store(true)
	dead, restarted := c.holders[0], c.holders[1]
	c.stop(dead)
	c.stop(restarted) // so that it has opened no object either
	c.start(restarted)
	fresh, err := c.layout.AddStorage()
	c.check(err)
	c.start(fresh)
	_, err = c.client.Admin().ReplaceStorageNode(c.ctx, dead.ID, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
	c.check(err)
	c.until("the set has dropped the dead node", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && len(status.Sets) > 1 && len(status.Sets[1].Nodes) == 3
	})
	return dead
}
