package server_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// removable is a bucket that can refuse every request.
type removable struct {
	archive.Bucket
	away atomic.Bool
}

func (r *removable) do(request func() error) error {
	if r.away.Load() {
		return fs.ErrPermission
	}
	return request()
}

func (r *removable) Get(ctx context.Context, name string, b []byte, offset int64) error {
	return r.do(func() error { return r.Bucket.Get(ctx, name, b, offset) })
}

func (r *removable) Put(ctx context.Context, name string, data *io.SectionReader) error {
	return r.do(func() error { return r.Bucket.Put(ctx, name, data) })
}

func (r *removable) List(ctx context.Context) (names []string, err error) {
	err = r.do(func() error { names, err = r.Bucket.List(ctx); return err })
	return names, err
}

func TestAReadFromARecentTimeNeedsNoArchive(t *testing.T) {
	bucket := &removable{Bucket: archive.Folder{FS: disk.Dir(t.TempDir())}}
	c := startHistoryCluster(t, bucket)
	lease, err := c.client.Acquire(c.ctx, "scans")
	c.check(err)
	_, err = lease.Append(nil, make([][]byte, 800)...)
	c.check(err)
	c.archiveRuns(1, c.holders)
	var times []time.Time
	for range 6 {
		time.Sleep(5 * time.Millisecond)
		_, err = lease.Append(nil, nil)
		c.check(err)
	}
	for e, err := range c.client.Read(c.ctx, "scans", driftproof.ReadOptions{Last: 6}) {
		c.check(err)
		times = append(times, e.Time)
	}
	c.whileStopped(func(*local.Node) { bucket.away.Store(true) }) // which empties the caches
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	for e, err := range c.client.Read(ctx, "scans", driftproof.ReadOptions{Since: times[3]}) {
		if err != nil || !e.Time.Equal(times[3]) {
			t.Errorf("the read began with event %d of %v, and not at %v: %v", e.Seq, e.Time, times[3], err)
		}
		return
	}
	t.Error("the read gave nothing")
}

// holding keeps the reads that begin while it is shut waiting, until it is released.
type holding struct {
	archive.Bucket
	shut, asked atomic.Bool
	release     chan struct{}
}

func (h *holding) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if h.shut.Load() {
		h.asked.Store(true)
		select {
		case <-h.release:
		case <-ctx.Done():
		}
	}
	return h.Bucket.Get(ctx, name, b, offset)
}

// The parcel's first event is in set 0, its second in the archive of set 1, and its third on that set's disks.
func TestALookupThatATrimOvertakesLeavesNoSilentGap(t *testing.T) {
	bucket := &holding{Bucket: archive.Folder{FS: disk.Dir(t.TempDir())}, release: make(chan struct{})}
	c := startHistoryCluster(t, bucket)
	lease, err := c.client.Acquire(c.ctx, "scans")
	c.check(err)
	scan := func() {
		_, err := lease.AppendMessages(nil, driftproof.Message{Subject: "parcel"})
		c.check(err)
	}
	scan()
	c.useStorageNodes()
	scan()
	c.archiveRuns(1, c.holders)
	scan()

	bucket.shut.Store(true)
	var got []driftproof.Seq
	ended := make(chan error, 1)
	go func() {
		defer close(ended)
		for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Prefix: "scans", Subject: "parcel"}) {
			if err != nil {
				ended <- err
			}
			for _, e := range page.Events {
				got = append(got, e.Seq)
			}
		}
	}()
	c.until("the lookup has reached the archive", bucket.asked.Load)
	_, err = c.client.Admin().Trim(c.ctx, "scans", 3)
	c.check(err)
	bucket.shut.Store(false)
	c.check(c.client.Admin().Erase(c.ctx))
	close(bucket.release)
	err = <-ended
	if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); !trimmed && (err != nil || len(got) != 4-int(got[0])) {
		t.Errorf("the lookup gave %v, and then %v", got, err)
	}
}
