package storage

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
)

// BenchmarkArchiving times one run of a GiB from its upload until the node has dropped its copy. The bucket is a mock
// that takes 20 ms for a request and gives 90 MB/s on a connection, unless DRIFTPROOF_TEST_ARCHIVE names another.
func BenchmarkArchiving(b *testing.B) {
	address := os.Getenv("DRIFTPROOF_TEST_ARCHIVE")
	if address == "" {
		var server io.Closer
		var err error
		address, server, err = bucket.New(20 * time.Millisecond).Listen()
		must(b, err)
		context.AfterFunc(b.Context(), func() { _ = server.Close() })
		for _, setting := range bucket.Env() {
			name, value, _ := strings.Cut(setting, "=")
			b.Setenv(name, value)
		}
	}
	store, err := archive.OpenBucket(address, b.Name()+time.Now().Format("150405"))
	must(b, err)
	n, r := newNode(b, newHistory(1, 1), disk.Dir(b.TempDir()), Options{Bucket: store}), new(record)
	noise := rand.NewChaCha8([32]byte{})
	for b.Loop() {
		b.StopTimer()
		for n.history.windowWeight = 1 << 30; n.countRuns(isDue) == 0; n.settle() {
			for range 64 {
				events := make([]byte, 1<<20)
				_, _ = noise.Read(events)
				n.history.bundle(1, func() (wire.ShardID, [][]byte) { return 0, slices.Collect(slices.Chunk(events, 2<<10)) })
			}
			n.history.cut()
		}
		b.SetBytes(n.runs()[len(n.runs())-1].Bytes)
		b.StartTimer()
		if must(b, n.tryArchive(r, true)); n.countRuns(isDue) > 0 {
			b.Fatal("the run is still on the disk")
		}
	}
}
