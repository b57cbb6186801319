// Package store keeps the history of every stream and serves reads of it.
package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

// Config is what a Store needs.
type Config struct {
	FS     disk.FS
	Clock  clock.Clock
	Logger *slog.Logger
	Net    *transport.Network
	Peers  func() []*pb.Member
	First  func(wire.ShardID) wire.Seq
}

// Batch is what applying one log entry did.
type Batch struct {
	Index       uint64
	ServiceTime time.Duration
	Entry       []byte
	Statuses    []wire.Status
	Ended       []wire.Range
}

// Event is one stored event.
type Event struct {
	Seq       wire.Seq
	Token     wire.Token
	UnixMilli int64
	Data      []byte
}

// FeedQuery asks for one page of the feed.
type FeedQuery struct {
	Position []byte
	FromNow  bool
	Match    func(wire.ShardID) bool
	Wait     time.Duration
}

// FeedPage says where a page of the feed ended.
type FeedPage struct {
	Position []byte
	CaughtUp bool
	Lag      time.Duration
}

// Stats describes a Store.
type Stats struct {
	SealedBytes, SealedEvents uint64
	Problem                   string
}

// Store holds the history of every stream.
type Store struct{}

// Open opens the store in cfg.FS.
func Open(Config) (*Store, error) { return &Store{}, nil }

// Resume says that Add goes on from index+1.
func (s *Store) Resume(uint64) {}

// Add takes the next log entry.
func (s *Store) Add(Batch) (cut bool) { return false }

// WaitVisible waits until reads see the log through index.
func (s *Store) WaitVisible(context.Context, uint64) error { return nil }

// WaitSealed waits until the log through index is in durable runs.
func (s *Store) WaitSealed(context.Context, uint64) error { return errors.ErrUnsupported }

// Read yields the events with numbers in [from, end).
func (s *Store) Read(ctx context.Context, id wire.ShardID, from, end wire.Seq, yield func(Event) bool) error {
	return errors.ErrUnsupported
}

// WaitEvent waits until an event is visible.
func (s *Store) WaitEvent(context.Context, wire.ShardID, wire.Seq) error {
	return errors.ErrUnsupported
}

// Seek finds the first event labelled unixMilli or later.
func (s *Store) Seek(ctx context.Context, id wire.ShardID, first, end wire.Seq, unixMilli int64) (wire.Seq, error) {
	return 0, errors.ErrUnsupported
}

// Ended returns the end of an ended token's range, or 0.
func (s *Store) Ended(context.Context, wire.ShardID, wire.Token) (wire.Seq, error) {
	return 0, errors.ErrUnsupported
}

// Feed yields one page of the feed.
func (s *Store) Feed(context.Context, FeedQuery, func(wire.ShardID, Event)) (FeedPage, error) {
	return FeedPage{}, errors.ErrUnsupported
}

// Fetch copies history through an index from a peer.
func (s *Store) Fetch(ctx context.Context, from *pb.Member, through uint64) error {
	return errors.ErrUnsupported
}

// Stats describes the store.
func (s *Store) Stats() Stats { return Stats{} }

// Close stops the store.
func (s *Store) Close() error { return nil }
