// Package store keeps the history of every stream and serves reads of it. It knows shard ids, not names.
//
// Applied log entries go into the tail, in memory. The log is cut into windows, and each full window
// is sealed into an immutable run on disk. Runs merge by age, lose their trimmed events, and may move
// to object storage. Cuts and merges depend on the log alone, so every server's runs cover the same
// stretches of it, and one server's file can stand in for another's.
//
// Nothing here is on the path of an append: until a window is sealed, the log is what keeps it.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/archive"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/store/tail"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

// Config is what a Store needs.
type Config struct {
	// Cluster marks the feed's positions, so that another cluster refuses them.
	Cluster string
	FS      disk.FS
	Clock   clock.Clock
	Logger  *slog.Logger
	// Net carries the History service, by which servers copy runs from their Peers.
	Net   *transport.Network
	Peers func() []*pb.Member
	// Leading reports whether this server is the leader.
	Leading func() bool
	// Term returns the highest Raft term that this server knows of.
	Term func() uint64
	// Bounds returns the state machine's first kept and next number of a stream. The store holds
	// no lock when it calls this, and Add never waits for a call of it.
	Bounds func(wire.ShardID) (first, next wire.Seq)
	// LastAppend returns the log index of a stream's last event. Like Bounds, it is never behind what a read asks for.
	LastAppend func(wire.ShardID) uint64
	// LastTrim returns a log index at or after the last trim that Bounds shows, or zero if there never was one.
	LastTrim func() uint64
	// LastTrimOf is LastTrim for one stream.
	LastTrimOf func(wire.ShardID) uint64
	Options
}

// Options are the settings of a Store. The zero value keeps all history on the local disk.
type Options struct {
	// Bucket, if set, takes fully merged runs once they are KeepLocal old in service time.
	Bucket    archive.Bucket
	KeepLocal time.Duration
	// ScrubPause is the rest before each pass of the scrub. It defaults to ten minutes.
	ScrubPause time.Duration

	// WindowBytes (64 MiB) and FanIn (16) decide where runs begin and end, so they must be the same
	// on every server of a cluster, for good. Only tests set them.
	WindowBytes, FanIn int
}

// Event is one stored event. Its Data is valid only during the call that yields it.
type Event = run.Event

// Store is safe for concurrent use, except that one goroutine calls Resume and Add.
type Store struct {
	cfg   Config
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	tail    *tail.Tail
	catalog *catalog.Catalog
	archive *archive.Archive // nil if there is no Bucket

	cutter   cutter // belongs to the goroutine that calls Add
	queue    chan step
	queued   *semaphore.Weighted // bytes in the queue
	unsealed chan struct{}       // a slot for each window being sealed

	// Reads see the log through visible, at which the service time was serviceMilli or less.
	visible      watermark
	serviceMilli atomic.Int64
	// Runs hold the log above resumed, through sealed. They should hold it through resumed too,
	// and through replayed, and what is missing there is being repaired.
	resumed, replayed atomic.Uint64
	sealed            watermark
	changing          sync.Mutex // keeps an older value of sealed from following a newer one
	// unwritten is the size in the log of the events that are not yet in runs.
	unwritten atomic.Int64

	// While keepTrimmed is above zero, no trimmed event is dropped.
	keepTrimmed atomic.Int32

	lineage   lineage
	followers followers
	merges    merges
	repairs   repairs
	problems  problems
	surveys   map[run.Info]survey // belongs to the caller of Reclaim
	collector collector           // belongs to the caller of Archive
}

var errClosed = unavailable(errors.New("the server is shutting down"))

func unavailable(cause error) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this server cannot read that history now: %v", cause)
}

// Open opens the store in cfg.FS and registers the History service.
func Open(cfg Config) (*Store, error) {
	cfg.WindowBytes, cfg.FanIn = cmp.Or(cfg.WindowBytes, 64<<20), cmp.Or(cfg.FanIn, 16)
	cfg.ScrubPause = cmp.Or(cfg.ScrubPause, 10*time.Minute)
	runs, err := catalog.Open(cfg.FS)
	if err != nil {
		return nil, fmt.Errorf("opening the stored history: %w", err)
	}
	s := &Store{cfg: cfg, tail: tail.New(cfg.WindowBytes), catalog: runs,
		queue: make(chan step, maxQueued), queued: semaphore.NewWeighted(maxQueuedBytes), unsealed: make(chan struct{}, maxUnsealed),
		merges: merges{wake: newBell()}, repairs: repairs{wake: newBell(), fetching: semaphore.NewWeighted(1)},
		problems: problems{logger: cfg.Logger}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	if cfg.Bucket != nil {
		s.archive = archive.New(cfg.Bucket, cfg.Clock)
	}
	s.Resume(catalog.Origin)
	cfg.Net.Handle(transport.History, s.serveHistory)
	for _, task := range []func(){s.fillTail, s.planMerges, s.repair, s.scrub} {
		s.tasks.Go(task)
	}
	return s, nil
}

// Close stops the store, and ends every call that waits. What is not yet sealed is left to the log.
func (s *Store) Close() error {
	s.stop()
	s.tasks.Wait()
	s.tail.Close()
	s.catalog.Close()
	return nil
}

// WaitVisible waits until reads see the log through an index.
func (s *Store) WaitVisible(ctx context.Context, index uint64) error {
	return s.visible.wait(ctx, s.ctx.Done(), index)
}

// WaitSealed waits until the log through an index is in durable runs.
func (s *Store) WaitSealed(ctx context.Context, index uint64) error {
	return s.sealed.wait(ctx, s.ctx.Done(), index)
}

// Unwritten estimates the disk space that the events added so far have yet to take in runs.
func (s *Store) Unwritten() int64 { return s.unwritten.Load() }

// Stats describes a Store.
type Stats struct {
	// SealedBytes and SealedEvents count all Runs, and ArchivedBytes those in object storage.
	SealedBytes, SealedEvents, ArchivedBytes uint64
	Runs                                     int
	// Unsealed counts the full windows that are not yet runs.
	Unsealed int
	// Problem says what is wrong, or is empty.
	Problem string
}

// Stats describes the store.
func (s *Store) Stats() Stats {
	runs := s.catalog.Runs()
	stats := Stats{Runs: len(runs), Unsealed: len(s.unsealed), Problem: s.problems.first()}
	for _, r := range runs {
		stats.SealedBytes, stats.SealedEvents = stats.SealedBytes+uint64(r.Bytes), stats.SealedEvents+r.Events
		if r.Archived {
			stats.ArchivedBytes += uint64(r.Bytes)
		}
	}
	return stats
}

// install makes drafts current, and tells those who wait on the set of runs.
func (s *Store) install(drafts ...*catalog.Draft) error {
	defer s.runsChanged()
	return s.catalog.Install(drafts...)
}

func (s *Store) runsChanged() {
	s.changing.Lock()
	defer s.changing.Unlock()
	sealed := s.catalog.Runs().Reach(s.resumed.Load())
	s.tail.Sealed(sealed)
	s.sealed.lower(sealed)
	s.sealed.raise(sealed)
	s.merges.wake.ring()
}

// first returns a stream's first kept number. It spares the state machine's lock where it can.
func (s *Store) first(id wire.ShardID) wire.Seq {
	if s.cfg.LastTrim() == 0 {
		return 1
	}
	first, _ := s.cfg.Bounds(id)
	return first
}
