//go:build integration

// Package sourcetest tests an example that reads a partitioned source, with workers that are killed and paused.
package sourcetest

import (
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

const (
	// Partitions is how many the source must have.
	Partitions = 8
	// blockShards is that of 2 million shards over 64 partitions. Most stay idle.
	blockShards = 31_250
	parcels     = 200 // of a partition
)

// Publish adds a scan to the source.
type Publish func(partition int, parcel string, scan []byte) error

type trial struct {
	t       *testing.T
	cluster *driftprooftest.Cluster
	client  *driftproof.Client
	env     string   // tells a worker where the source is, as NAME=VALUE
	outputs []string // of the workers
}

func newTrial(t *testing.T, options driftprooftest.Options, partitions int, env string) *trial {
	r := &trial{t: t, cluster: driftprooftest.New(t, options), env: env}
	r.client = r.cluster.Client()
	Check(t, r.client.Admin().PutPool(t.Context(), driftproof.Pool{Name: "scans", Shards: partitions * blockShards, Partitions: partitions}))
	return r
}

// Run publishes scans without a pause while workers fail, and then checks what was stored.
// The example's cursor must begin with the count of the partition's scans so far.
func Run(t *testing.T, env string, publish Publish) {
	r := newTrial(t, driftprooftest.Options{}, Partitions, env)

	var published [Partitions]int
	var publishers errgroup.Group
	publishing, stop := context.WithCancel(t.Context())
	defer func() { _ = publishers.Wait() }()
	defer stop()
	for p := range Partitions {
		publishers.Go(func() error {
			for n := &published[p]; publishing.Err() == nil; *n++ {
				if err := publish(p, fmt.Sprint("parcel", *n%parcels), fmt.Append(nil, p, *n)); err != nil {
					return err
				}
			}
			return nil
		})
	}

	killed, paused := r.startWorker("killed"), r.startWorker("paused")
	r.awaitOwners("killed", "paused")
	Check(t, killed.Process.Kill())
	r.awaitOwners("paused")
	stopped := r.startWorker("stopped")
	r.awaitOwners("paused", "stopped")
	Check(t, paused.Process.Signal(syscall.SIGSTOP))
	r.awaitOwners("stopped")
	Check(t, paused.Process.Signal(syscall.SIGCONT))
	r.cluster.Stop(r.cluster.Leader())
	r.awaitOwners("paused", "stopped")
	Check(t, stopped.Process.Signal(syscall.SIGTERM))
	Check(t, stopped.Wait())
	r.awaitOwners("paused")

	stop()
	Check(t, publishers.Wait())
	for p := range Partitions {
		Await(t, "every scan is stored", func() bool { return strings.HasPrefix(string(r.block(p).Cursor), fmt.Sprint(published[p], " ")) })
	}
	r.checkResumptions(r.checkScans(published))
}

func (r *trial) block(p int) driftproof.ShardInfo {
	info, err := r.client.Describe(r.t.Context(), fmt.Sprint("scans/block/", p))
	Check(r.t, err)
	return info
}

// awaitOwners waits until exactly these workers, sorted, have the blocks, and each block has moved on under its present token.
func (r *trial) awaitOwners(workers ...string) {
	var first [Partitions]driftproof.ShardInfo
	Await(r.t, fmt.Sprint(workers, " store every partition"), func() bool {
		owners := map[string]bool{}
		for p := range Partitions {
			now := r.block(p)
			if now.Token != first[p].Token {
				first[p] = now
			}
			if !now.Held || string(now.Cursor) == string(first[p].Cursor) {
				now.Worker = "nobody yet"
			}
			owners[now.Worker] = true
		}
		return slices.Equal(slices.Sorted(maps.Keys(owners)), workers)
	})
}

// checkScans reads everything back, and returns the token that stored each scan.
func (r *trial) checkScans(published [Partitions]int) (tokens [Partitions][]driftproof.Token) {
	latest := map[string]int{} // scan, by shard
	shards := map[[2]int]string{}
	for p := range tokens {
		tokens[p] = make([]driftproof.Token, published[p])
	}
	for page, err := range r.client.Feed(r.t.Context(), driftproof.FeedOptions{Prefix: "scans/"}) {
		Check(r.t, err)
		for _, e := range page.Events {
			var p, n, index int
			_, err := fmt.Sscanf(e.Shard+" "+string(e.Data), "scans/%d %d %d", &index, &p, &n)
			Check(r.t, err)
			last, seen := latest[e.Shard]
			switch home := shards[[2]int{p, n % parcels}]; {
			case index/blockShards != p || home != "" && home != e.Shard:
				r.t.Fatalf("scan %d of partition %d is in %s", n, p, e.Shard)
			case tokens[p][n] != 0:
				r.t.Fatalf("scan %d of partition %d is stored twice", n, p)
			case seen && n < last:
				r.t.Fatalf("in %s, scan %d follows scan %d", e.Shard, n, last)
			}
			tokens[p][n], latest[e.Shard], shards[[2]int{p, n % parcels}] = e.Token, n, e.Shard
		}
	}
	for p := range tokens {
		if n := slices.Index(tokens[p], 0); n >= 0 || !slices.IsSorted(tokens[p]) {
			r.t.Fatalf("partition %d lacks scan %d, or an older token stored a later scan", p, n)
		}
	}
	r.t.Logf("the partitions had %v scans", published)
	return tokens
}

var resumption = regexp.MustCompile(`partition (\d+): token (\d+) resumes from "(\d*)[ "]`)

// checkResumptions checks that each holder began just after all that earlier ones had stored, and so read none of it again.
func (r *trial) checkResumptions(tokens [Partitions][]driftproof.Token) {
	count := 0
	for _, output := range r.outputs {
		text, err := os.ReadFile(output)
		Check(r.t, err)
		for _, match := range resumption.FindAllStringSubmatch(string(text), -1) {
			p, _ := strconv.Atoi(match[1])
			token, _ := strconv.Atoi(match[2])
			from, _ := strconv.Atoi(match[3])
			if stored, _ := slices.BinarySearch(tokens[p], driftproof.Token(token)); from != stored {
				r.t.Errorf("%s, and earlier tokens stored %d scans", match[0], stored)
			}
			count++
		}
	}
	if r.t.Logf("blocks were taken up %d times", count); count <= Partitions {
		r.t.Error("the workers logged no takeover")
	}
}
