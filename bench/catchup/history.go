package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const partitions, rate = 64, 500_000

// history is Harborline's traffic, for as long as it takes to have the events.
type history struct {
	*source.Source
	counts []uint32 // by shard
	total  int64
}

func newHistory() *history {
	s := must(scenario.Parse(fmt.Appendf(nil, `
		name = "catchup"
		seed = %d
		warmup = "0s"
		duration = "%dms"
		fleet = { machines = 1, workers = 1, shards = %d }
		traffic = { rate = %d, zipf = 0.9, hot = [%d], payload = { median = 200, p99 = 600, max = 4096 } }`, *seed, *events/(rate/1000), *shards, rate, rate/10)))
	h := &history{Source: source.New(s), counts: make([]uint32, *shards)}
	for shard := range h.Shards() {
		for stream := h.Stream(shard); stream.Due != source.Never; h.Advance(&stream) {
			h.counts[shard]++
		}
		h.total += int64(h.counts[shard])
	}
	return h
}

// store does so unless an earlier run has, and waits until no more moves to the archive.
func (h *history) store(ctx context.Context, c *cluster) {
	client := c.dial(ctx, 0)
	defer client.Close()
	if _, err := client.Admin().Pool(ctx, source.Pool); !errors.Is(err, driftproof.ErrNotFound) {
		check(err)
		return
	}
	check(client.Admin().PutPool(ctx, driftproof.Pool{Name: source.Pool, Shards: *shards, Partitions: partitions, StartPaused: true}))
	blocks, queues := make([]*driftproof.Block, partitions), make([]*source.Partition, partitions)
	sideBySide(partitions, func(i int) {
		blocks[i] = must(client.AcquireBlock(ctx, source.Pool, i))
		queues[i], _ = h.Partition(uint32(blocks[i].First()), blocks[i].Len(), nil)
	})
	const step = 20 * time.Millisecond
	for until := step; until < h.End()+step; until += step {
		sideBySide(partitions, func(i int) {
			var items []driftproof.Item
			for queues[i].Due() < until {
				shard, n := queues[i].Take()
				items = append(items, driftproof.Item{Shard: int(shard), Data: h.AppendPayload(nil, shard, n)})
			}
			check(blocks[i].Send(ctx, queues[i].Cursor(), items...))
		})
	}
	sideBySide(partitions, func(i int) {
		must(blocks[i].Flush(ctx))
		check(blocks[i].Release(ctx))
	})
	for before := int64(-1); before != c.archived(); time.Sleep(25 * time.Second) {
		before = c.archived()
	}
}

// reading has each stream's last number so far. Only the stream's one reader uses it.
type reading struct {
	*history
	last []uint32
	read atomic.Int64
	done context.CancelFunc
}

// read returns how many events the readers have got.
func (h *history) read(ctx context.Context, c *cluster) int64 {
	var all []*driftproof.Client
	for i := range *clients {
		all = append(all, c.dial(ctx, i))
		defer all[i].Close()
	}
	timed, done := context.WithTimeout(ctx, *longest)
	defer done()
	r := &reading{history: h, last: make([]uint32, *shards), done: done}
	switch *way {
	case "group":
		r.asGroup(timed, all)
	case "feed":
		sideBySide(*readers, func(i int) {
			r.takePages(timed, all[i%len(all)].Feed(timed, driftproof.FeedOptions{Prefix: source.Pool + "/", Share: i, Shares: *readers}))
		})
	case "streams":
		r.byStream(timed, all)
	default:
		check(fmt.Errorf("there is no way %q", *way))
	}
	if timed.Err() == nil {
		check(fmt.Errorf("the readers ended with %d of %d events", r.read.Load(), h.total))
	}
	return r.read.Load()
}

// asGroup lets no share move, so that no event comes twice.
func (r *reading) asGroup(ctx context.Context, all []*driftproof.Client) {
	name := fmt.Sprint("group-", time.Now().UnixMilli())
	check(all[0].Admin().PutGroup(ctx, driftproof.Group{Name: name, Prefix: source.Pool + "/", Shares: *readers, ByCount: true, MaxPerWorker: (*readers + len(all) - 1) / len(all), RebalanceDelay: time.Hour}))
	sideBySide(len(all), func(i int) {
		if err := all[i].Consume(ctx, name, func(s *driftproof.Share) error {
			r.takePages(ctx, s.Pages(driftproof.PageOptions{}))
			return nil
		}); ctx.Err() == nil {
			check(err)
		}
	})
}

func (r *reading) takePages(ctx context.Context, pages func(func(driftproof.FeedPage, error) bool)) {
	var want []byte
	for page, err := range pages {
		if ctx.Err() != nil {
			return
		}
		check(err)
		for i := range page.Events {
			want = r.take(&page.Events[i], want)
		}
		r.count(len(page.Events))
	}
}

// byStream goes through the streams in the order of their numbers, from any one on.
func (r *reading) byStream(ctx context.Context, all []*driftproof.Client) {
	var taken atomic.Uint32
	first := rand.Uint32N(r.Shards())
	sideBySide(*readers, func(i int) {
		var want []byte
		for n := taken.Add(1); n <= r.Shards() && ctx.Err() == nil; n = taken.Add(1) {
			shard := (first + n) % r.Shards()
			for e, err := range all[i%len(all)].Read(ctx, source.Name(shard), driftproof.ReadOptions{}) {
				if ctx.Err() != nil {
					return
				}
				check(err)
				want = r.take(&e, want)
				r.count(1)
			}
			if ctx.Err() == nil && r.last[shard] != r.counts[shard] {
				check(fmt.Errorf("%s ended after %d of %d events", source.Name(shard), r.last[shard], r.counts[shard]))
			}
		}
	})
}

// take checks an event, with a buffer that it returns.
func (r *reading) take(e *driftproof.Event, want []byte) []byte {
	shard, ok := source.Index(e.Shard)
	if !ok || shard >= r.Shards() || uint64(e.Seq) != uint64(r.last[shard])+1 || r.last[shard] == r.counts[shard] {
		check(fmt.Errorf("event %d of %s came out of turn", e.Seq, e.Shard))
	}
	if want = r.AppendPayload(want[:0], shard, uint64(e.Seq)-1); !bytes.Equal(e.Data, want) {
		check(fmt.Errorf("event %d of %s has the wrong payload", e.Seq, e.Shard))
	}
	r.last[shard]++
	return want
}

func (r *reading) count(events int) {
	if r.read.Add(int64(events)) == r.total {
		r.done()
	}
}
