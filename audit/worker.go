//go:build linux

package main

import (
	"context"
	"errors"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

// A Go worker has up to maxDepth batches of a lease unanswered.
const maxDepth = 4

type workerCmd struct {
	Target
	Kind  string        `enum:"go,blocks,consumer,python,typescript,java,flood,steady,http,grpc,cli,revoker,keys,retention,seeker,feeds,producer,finder" default:"go" help:"go works the pool and competes for named shards. blocks works the pool of blocks, and consumer reads for the group. python, typescript and java do all of that. steady keeps one shard, and must lose it only to a vouch. http, grpc and cli compete through those interfaces. revoker takes shards away, keys tries wrong and revoked keys, retention writes under rules, seeker moves groups, feeds trims and revokes under open feeds, producer publishes to an inbox, finder reads that by subject, and flood offers more than the cluster can take: these need an admin key."`
	Lease time.Duration `default:"2s" help:"The lease."`
	Rate  int           `default:"500" help:"Events a second for each shard held."`
	Batch uint64        `default:"20" help:"The most events in a Go worker's batch."`
	Languages
	Steady  bool          `help:"Has a python, typescript or java worker do as a steady one does."`
	Relay   bool          `help:"Has a go, python, typescript or java worker publish to the relays and copy them. It needs a key with no prefix."`
	Earlier bool          `help:"Keeps a worker to what release 0.6.0 may do after the upgrade."`
	Final   bool          `help:"Has a finder end once it has read each subject, and a go relay once it has copied and read all that was published."`
	Large   float64       `help:"The share of a Go worker's batches whose events have about 20 KB."`
	Seed    uint64        `default:"1" help:"Draws shards, batch sizes and holding times."`
	For     time.Duration `default:"24h" help:"Stop after this long, as on SIGTERM."`
}

func (w *workerCmd) Run(ctx context.Context) error {
	if w.Kind == "python" || w.Kind == "typescript" || w.Kind == "java" {
		return w.becomeScript()
	}
	if err := w.open(); err != nil {
		return err
	}
	w.config.Lease = w.Lease
	ctx, cancel := context.WithTimeout(ctx, w.For)
	defer cancel()
	work := map[string]func(context.Context) error{
		"go": w.workGo, "steady": w.workSteady, "http": w.workHTTP, "grpc": w.workHTTP,
		"cli": w.workCLI, "revoker": w.revoke, "keys": w.tryKeys, "retention": w.workRetention,
		"blocks": w.workBlocks, "consumer": w.consume, "flood": w.flood, "seeker": w.workSeeker, "feeds": w.interruptFeeds,
		"producer": w.produce, "finder": w.find,
	}[w.Kind]
	if w.Relay && w.Final {
		work = w.finishRelays
	} else if w.Relay {
		work = w.relay
	}
	err := work(ctx)
	if interrupted := ctx.Err() != nil && errors.Is(err, driftproof.ErrUnavailable); err != nil && !errors.Is(err, ctx.Err()) && !interrupted {
		w.rec.probe("worker-errors", false, "%v", err)
		return err
	}
	w.rec.add(entry{Kind: kindStop})
	return nil
}

// random gives each activity its own numbers from the seed.
func random(seed uint64, activity string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(activity))
	return rand.New(rand.NewPCG(seed, hash.Sum64()))
}

// between draws a duration, given its limits in milliseconds.
func between(rng *rand.Rand, low, high int) time.Duration {
	return time.Duration(low+rng.IntN(high-low)) * time.Millisecond
}

func (w *workerCmd) workGo(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return w.mayGiveUp(ctx, func() error {
			return client.Work(ctx, poolName, func(l *driftproof.Lease) error { return w.write(l.Draining(), l, 0) })
		})
	})
	for i := range 2 {
		rng := random(w.Seed, w.Name+strconv.Itoa(i))
		group.Go(func() error {
			for ctx.Err() == nil {
				asked := now()
				l, err := client.Acquire(ctx, namedShard(rng.IntN(namedShards)))
				if err != nil {
					return err
				}
				turn, cancel := context.WithTimeout(ctx, between(rng, 20, 1200))
				_ = w.write(turn, l, asked) // the record has the error
				cancel()
				_ = l.Release(ctx)
			}
			return nil
		})
	}
	return group.Wait()
}

// mayGiveUp runs work, and records if it was told to end and could not hand its shards on.
func (w *workerCmd) mayGiveUp(ctx context.Context, work func() error) error {
	toldAt := make(chan int64, 1)
	context.AfterFunc(ctx, func() { toldAt <- now() })
	err := work()
	if ctx.Err() != nil && errors.Is(err, driftproof.ErrUnavailable) {
		w.rec.add(entry{Kind: kindGaveUp, Began: <-toldAt, Lease: w.Lease})
		return nil
	}
	return err
}

func (w *workerCmd) workSteady(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	for ctx.Err() == nil {
		asked := now()
		l, err := client.Acquire(ctx, steadyPrefix+w.rec.who)
		if err != nil {
			return err
		}
		_ = w.write(ctx, l, asked) // the record has the error
	}
	return nil
}

// write appends under a lease until ctx ends or an append fails. A pool's shard copies an endless source
// whose items are numbered from 1, with the last item's number as its cursor.
func (w *workerCmd) write(ctx context.Context, l *driftproof.Lease, asked int64) error {
	shard, token := l.Shard(), uint64(l.Token())
	w.rec.add(entry{Kind: kindGrant, Began: asked, Shard: shard, Token: token, Seq: uint64(l.Next()), Cursor: string(l.Cursor())})
	go w.rec.watch(shard, l, l.Err)
	rng := random(w.Seed+token, shard)
	position, _ := strconv.ParseUint(string(l.Cursor()), 10, 64)
	next := func() (e entry, cursor []byte) {
		e = entry{Kind: kindSend, Shard: shard, Token: token, Seq: uint64(l.Next()), Batch: w.rec.newID(), Count: 1 + rng.Uint64N(w.Batch)}
		if w.Large > 0 && rng.Float64() < w.Large {
			e.Batch += largeMark
		}
		if l.Index() >= 0 {
			position += e.Count
			e.Cursor = strconv.FormatUint(position, 10)
			cursor = []byte(e.Cursor)
		}
		w.rec.add(e)
		return e, cursor
	}
	for ctx.Err() == nil {
		start, first := time.Now(), l.Next()
		var err error
		if depth := rng.IntN(maxDepth + 1); depth == 0 {
			e, cursor := next()
			var seq driftproof.Seq
			seq, err = l.Append(cursor, payloads(e.Batch, e.Count)...)
			w.result(e.Batch, uint64(seq), err)
		} else {
			err = w.pipeline(l, depth, next)
		}
		if err != nil {
			return err
		}
		sleep(ctx, time.Duration(l.Next()-first)*time.Second/time.Duration(w.Rate)-time.Since(start))
	}
	return nil
}

// pipeline sends several batches, and then asks what became of them.
func (w *workerCmd) pipeline(l *driftproof.Lease, depth int, next func() (entry, []byte)) error {
	var sent []entry
	var refused error
	for len(sent) < depth && refused == nil {
		e, cursor := next()
		if refused = l.Send(context.Background(), cursor, payloads(e.Batch, e.Count)...); refused != nil {
			w.result(e.Batch, 0, refused)
		} else {
			sent = append(sent, e)
		}
	}
	end, err := l.Flush(context.Background())
	for _, e := range sent {
		if err == nil || e.Seq < uint64(end) {
			w.result(e.Batch, e.Seq, nil)
		} else {
			w.result(e.Batch, 0, err)
		}
	}
	return errors.Join(refused, err)
}

func (w *workerCmd) result(batch string, seq uint64, err error) {
	e := entry{Kind: kindResult, Batch: batch, Outcome: stored, Seq: seq}
	if err != nil {
		e.Outcome, e.Note = unknown, err.Error()
		if errors.Is(err, driftproof.ErrNotStored) && !errors.Is(err, driftproof.ErrOutcomeUnknown) {
			e.Outcome = notStored
		}
	}
	w.rec.add(e)
}

// holding is a lease, a block or a share.
type holding interface {
	Held() bool
	Token() driftproof.Token
}

// watch asks Held every 2 ms, until it is false and ended gives an error. It records the latest true answer every
// 50 ms, and when the answer turns false.
func (r *recorder) watch(shard string, l holding, ended func() error) {
	e := entry{Kind: kindHeld, Shard: shard, Token: uint64(l.Token())}
	var recorded int64
	for {
		asked := now()
		held := l.Held()
		if held {
			e.Began = asked
		}
		if e.Began > recorded && (!held || time.Duration(e.Began-recorded) > 50*time.Millisecond) {
			r.add(e)
			recorded = e.Began
		}
		if err := ended(); err != nil && !held {
			if errors.Is(err, driftproof.ErrLost) {
				r.add(entry{Kind: kindLost, Shard: e.Shard, Token: e.Token, Note: err.Error()})
			}
			return
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// revoke plays an operator who takes a shard away about once a second.
func (w *workerCmd) revoke(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	for rng := random(w.Seed, w.Name); sleep(ctx, between(rng, 300, 2000)); {
		shard := anyShard(rng)
		info, err := client.Describe(ctx, shard)
		if err == nil && info.Held && client.Admin().Revoke(ctx, shard, info.Token) == nil {
			w.rec.add(entry{Kind: kindRevoke, Shard: shard, Token: uint64(info.Token)})
		}
	}
	return nil
}

func anyShard(rng *rand.Rand) string {
	switch rng.IntN(6) {
	case 0, 1:
		return namedShard(rng.IntN(namedShards))
	case 2:
		return blockShard(rng.IntN(blockCount * blockSize))
	}
	return poolShard(rng.IntN(poolShards))
}
