// Catchup times readers that start in the archive, and the short reads and appends beside them. It checks every answer.
//
//	go run ./bench/catchup -dir /var/tmp/catchup               # a consumer group
//	go run ./bench/catchup -dir /var/tmp/catchup -way feed     # the shares of a plain feed
//	go run ./bench/catchup -dir /var/tmp/catchup -way streams  # stream by stream
//
// It runs three servers with TLS, and a mock of S3. The first run in a folder stores a history of Harborline's traffic there, and
// later runs with the same -seed, -events and -shards read that again. The default history takes about 7 GB of disk and 3 of memory.
// To measure another commit, copy this folder into its checkout, and give it another -dir.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/local"
)

var (
	dir      = flag.String("dir", "", "the folder that keeps the history (required)")
	way      = flag.String("way", "group", "how to read: group, feed, streams, or none to only store the history")
	seed     = flag.Int("seed", 1, "of the history")
	events   = flag.Int("events", 32_000_000, "in the history")
	shards   = flag.Int("shards", 2_000_000, "in the pool; a multiple of 64")
	window   = flag.Int("window", 60_000_000, "bytes of a window, of which 16 make an object")
	readers  = flag.Int("readers", 8, "shares of the group or feed, or streams that are read at a time")
	clients  = flag.Int("clients", 4, "connections over which the readers are spread")
	longest  = flag.Duration("for", 30*time.Second, "the readers stop after this long, even if they have not read everything")
	delay    = flag.Duration("delay", 20*time.Millisecond, "of each request to the bucket, whose connections carry 90 MB/s each")
	cores    = flag.Int("cores", 8, "GOMAXPROCS of each server")
	port     = flag.Int("port", 7599, "of the bucket")
	profiles = flag.String("profiles", "", "write each server's CPU profile to this folder")
)

func main() {
	if local.IsChild() {
		runServer()
	}
	if flag.Parse(); *dir == "" {
		flag.Usage()
		os.Exit(2)
	}
	ctx := context.Background()
	h := newHistory()
	c := startCluster(ctx)
	defer c.close()
	h.store(ctx, c)
	fmt.Printf("%d events in %d streams, of which %d%% are in the archive\n", h.total, *shards, 100*c.archived()/h.total)
	if *way == "none" {
		return
	}
	live := startLive(ctx, c, h)
	time.Sleep(3 * time.Second)
	fmt.Println("calm:  ", live.report())

	gets, cpu, began := c.bucket.Gets(), c.cpuTime(), time.Now()
	stopProfiles := c.profile()
	read := h.read(ctx, c)
	took, cpu := time.Since(began), c.cpuTime()-cpu
	fmt.Println("beside:", live.report())
	stopProfiles()
	live.stop()
	fmt.Printf("the servers took %.2f µs of CPU and %.0f bytes from the bucket for an event, in %d requests, and the largest had %d MiB\n",
		float64(cpu.Microseconds())/float64(read), float64(c.bucket.Gets().Bytes-gets.Bytes)/float64(read), c.bucket.Gets().Count-gets.Count, c.peakMemory()>>20)
	fmt.Printf("%s: %d events in %.1f s, %.0f events/s\n", *way, read, took.Seconds(), float64(read)/took.Seconds())
}

// sideBySide runs so many calls at once.
func sideBySide(n int, call func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { call(i) })
	}
	all.Wait()
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "catchup:", err)
		os.Exit(1)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
