package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestALostObjectIsReportedAndCanBeGivenUp(t *testing.T) {
	bucket, err := archive.OpenBucket(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	c := startHistoryCluster(t, bucket)
	for _, n := range c.layout.Servers {
		c.until("a run is archived", func() bool { return len(c.files(n, "*.index")) > 0 || c.write(10) != nil })
	}
	names, err := bucket.List(c.ctx)
	c.check(err)
	names = slices.DeleteFunc(names, func(name string) bool { // such as a probe, by which the nodes see that they share the archive
		r, ok := catalog.ParseFile(name)
		return !ok || r.Events == 0
	})
	c.check(bucket.Delete(c.ctx, slices.Min(names)))

	c.until("a read fails, and the status says why", func() bool {
		reading, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		for e, err := range c.client.Read(reading, streamName(0), driftproof.ReadOptions{}) {
			if err == nil {
				t.Fatalf("event %d was read", e.Seq)
			}
		}
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Health == driftproof.Degraded && strings.Contains(fmt.Sprint(status.Reasons), slices.Min(names))
	})

	term := c.term()
	loss, err := c.acceptLoss()
	for err != nil && c.term() != term { // a new leader rightly knows of no listing
		term = c.term()
		loss, err = c.acceptLoss()
	}
	if c.check(err); loss.Streams != historyStreams {
		t.Fatalf("the loss is %+v", loss)
	}
	c.until("the cluster is healthy", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Health == driftproof.Healthy
	})
	c.check(c.write(100))
	c.readBack()
	resp, err := http.Post("http://"+c.layout.Servers[0].Door+backup.Path, "", nil)
	c.check(err)
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	c.check(err)
	b, err := backup.Open(c.ctx, bytes.NewReader(data))
	c.check(err)
	c.check(b.Whole())
}
