package driftproof

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
)

// Client is one connection to a cluster.
type Client struct{ clock clock.Clock }

// Dial connects, and fails at once if no door answers.
func Dial(ctx context.Context, cfg Config) (*Client, error) { _, err := cfg.withDefaults(); panic(err) }

func (c *Client) call(context.Context, *pb.Request, uint32) (*pb.Response, error) { panic(public(nil)) }

// Cluster returns the cluster's id.
func (c *Client) Cluster() string { panic("") }

// Door returns the address that the client is connected to, or "".
func (c *Client) Door() string { panic("") }

// Shutdown drains Work, flushes, closes every session and disconnects. When ctx ends it stops at once.
func (c *Client) Shutdown(ctx context.Context) error { panic("") }

// Close is Shutdown with 5 s of patience.
func (c *Client) Close() error { panic("") }

// Work runs handler once for each grant; returning releases. It returns nil once ctx has ended and all is handed on.
func (c *Client) Work(ctx context.Context, pool string, handler func(*Lease) error) error { panic("") }

// Acquire queues for a shard in the default session.
func (c *Client) Acquire(ctx context.Context, shard string) (*Lease, error) { panic("") }

// TryAcquire returns ErrBusy if the shard is held.
func (c *Client) TryAcquire(ctx context.Context, shard string) (*Lease, error) { panic("") }

// Session returns the default session, opening one if there is none or it has ended.
func (c *Client) Session(ctx context.Context) (*Session, error) { panic("") }

// SessionConfig sets up a session. Lease and Worker default to the client's.
type SessionConfig struct {
	Lease  time.Duration
	Worker string
	Hooks  Hooks
}

// NewSession opens another session on the same connection. It waits out outages until ctx ends.
func (c *Client) NewSession(ctx context.Context, cfg SessionConfig) (*Session, error) { panic("") }

// Session is what leases hang on. Once ended it stays ended: open another.
type Session struct{}

// Acquire queues for a shard.
func (s *Session) Acquire(ctx context.Context, shard string) (*Lease, error) { panic("") }

// TryAcquire returns ErrBusy if the shard is held.
func (s *Session) TryAcquire(ctx context.Context, shard string) (*Lease, error) { panic("") }

// AcquireAll waits for all the shards, or on an error keeps none.
func (s *Session) AcquireAll(ctx context.Context, shards ...string) ([]*Lease, error) { panic("") }

// TryAcquireAll returns a lease for each shard, or nil where it is held.
func (s *Session) TryAcquireAll(ctx context.Context, shards ...string) ([]*Lease, error) { panic("") }

// Queue queues for shards without waiting. They arrive through Hooks.Granted.
func (s *Session) Queue(shards ...string) error { panic("") }

// Join joins a pool. Its shards arrive through Hooks.Granted, maybe before Join returns.
func (s *Session) Join(ctx context.Context, pool string) error { panic("") }

// Leave stops a pool from dealing to the session. Held shards stay until they are released.
func (s *Session) Leave(ctx context.Context, pool string) error { panic("") }

// Close leaves pools, flushes and releases every lease, and ends the session.
func (s *Session) Close(ctx context.Context) error { panic("") }

// Remaining is how much longer, on this process's clock, the leases are held without a renewal; 0 if suspended.
func (s *Session) Remaining() time.Duration { panic("") }

// Done is closed when the session has ended.
func (s *Session) Done() <-chan struct{} { panic("") }

// Err is nil until then, and then ErrClosed, ErrSessionEnded or another cause.
func (s *Session) Err() error { panic("") }

// State is where a lease stands.
type State uint8

// The states.
const (
	Held State = iota + 1
	Suspended
	Releasing
	Released
	Lost
)

// Lease is one grant of a shard.
type Lease struct{}

// Shard returns the name.
func (l *Lease) Shard() string { panic("") }

// Index returns the shard's number in its pool, or -1.
func (l *Lease) Index() int { panic("") }

// Session returns the lease's session.
func (l *Lease) Session() *Session { panic("") }

// Token returns the fencing token.
func (l *Lease) Token() Token { panic("") }

// Cursor returns the stream's cursor at the grant, or nil.
func (l *Lease) Cursor() []byte { panic("") }

// Next returns the number that the next append will be given.
func (l *Lease) Next() Seq { panic("") }

// Held reads the clock and says whether the lease is held now.
func (l *Lease) Held() bool { panic("") }

// Remaining is how much longer Held stays true without a renewal.
func (l *Lease) Remaining() time.Duration { panic("") }

// State returns where the lease stands, and a channel that is closed when that changes.
func (l *Lease) State() (State, <-chan struct{}) { panic("") }

// Draining ends on recall, shutdown, release or loss; context.Cause says which.
func (l *Lease) Draining() context.Context { panic("") }

// Done is closed once the lease is released or lost.
func (l *Lease) Done() <-chan struct{} { panic("") }

// Err is nil until then, and then matches ErrReleased or ErrLost.
func (l *Lease) Err() error { panic("") }

// Append stores the events atomically and returns the first one's number. The cursor may be nil.
func (l *Lease) Append(cursor []byte, events ...[]byte) (Seq, error) { panic("") }

// Send is the pipelined Append: it copies the events, and waits only for room or out a suspension.
func (l *Lease) Send(ctx context.Context, cursor []byte, events ...[]byte) error { panic("") }

// TrySend is Send that never waits: ErrWindowFull or ErrSuspended. The tag comes back in Hooks.Appended.
func (l *Lease) TrySend(tag uint64, cursor []byte, events ...[]byte) error { panic("") }

// Flush waits for the outcome of all appends so far, and returns one past the last stored number.
func (l *Lease) Flush(ctx context.Context) (Seq, error) { panic("") }

// Release flushes, hands the shard on and waits for that.
func (l *Lease) Release(ctx context.Context) error { panic("") }

// StartRelease is Release without the wait.
func (l *Lease) StartRelease() { panic("") }
