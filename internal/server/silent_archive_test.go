package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// silencing is a bucket that can stop answering reads of an object's start, where its events are.
type silencing struct {
	archive.Bucket
	silent, asked atomic.Bool
}

func (s *silencing) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if s.silent.Load() && offset == 0 {
		s.asked.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Bucket.Get(ctx, name, b, offset)
}

func TestAnAgeLimitThatFallsInASilentArchiveHoldsUpNoOther(t *testing.T) {
	bucket := &silencing{Bucket: archive.Folder{FS: disk.Dir(t.TempDir())}}
	c, began := startHistoryCluster(t, bucket), time.Now()
	c.check(c.write(10))
	time.Sleep(6 * time.Second) // so that the first run spans that time
	c.archiveRuns(1, c.holders)
	c.whileStopped(func(*local.Node) { bucket.silent.Store(true) }) // which empties the caches
	admin := c.client.Admin()
	lease, err := c.client.Acquire(c.ctx, "local")
	c.check(err)
	c.check(admin.PutRetention(c.ctx, driftproof.Retention{Name: "local", MaxAge: 2 * time.Second}))
	c.check(admin.PutRetention(c.ctx, driftproof.Retention{Name: "a/", IsPrefix: true, MaxAge: time.Since(began)}))
	c.until("the limit falls in the archived run", bucket.asked.Load)
	_, err = lease.Append(nil, []byte("here"))
	c.check(err)
	stored := time.Now()
	c.until("the event has expired", func() bool {
		info, err := c.client.Describe(c.ctx, "local")
		return err == nil && info.First == 2
	})
	if kept := time.Since(stored); kept > 40*time.Second { // a read of the archive is tried for a minute
		t.Errorf("the event was kept for %v", kept)
	}
}

func TestABackupLeavesANodeWhoseArchiveIsSilent(t *testing.T) {
	folder := archive.Folder{FS: disk.Dir(t.TempDir())}
	c := startHistoryCluster(t, folder)
	c.archiveRuns(1, c.holders)
	bucket := &silencing{Bucket: folder}
	bucket.silent.Store(true)
	c.stop(c.layout.Servers[0]) // which takes the backup
	c.options.Bucket = bucket
	c.start(c.layout.Servers[0])
	c.check(c.write(1))
	began := time.Now()
	c.addBackup(newBucket(t, t.TempDir()))
	if took := time.Since(began); took > 45*time.Second { // a read of the archive is tried for a minute
		t.Errorf("the backup took %v", took)
	}
}
