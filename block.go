package driftproof

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/client/holder"
)

// WorkBlocks is Work for a pool with Partitions. It calls handler once for each block that the pool grants.
// The handler reads the source's partition Block.Index from Block.Cursor on, and appends to any of the block's shards.
func (c *Client) WorkBlocks(ctx context.Context, pool string, handler func(*Block) error) error {
	if handler == nil {
		return c.Work(ctx, pool, nil)
	}
	return c.work(ctx, pool, (*holder.Session).JoinBlocks, func(l *Lease) error { return handler(&Block{l}) })
}

// Block is one grant of adjacent shards of a pool, with one token and one cursor for them all.
type Block struct{ lease *Lease }

// Item is an event for one shard of a block. Shard is the shard's index in the pool.
type Item = struct {
	Shard int
	Data  []byte
}

// Name returns "<pool>/block/<index>". Describe shows the block's holder and cursor under that name.
func (b *Block) Name() string { return b.lease.Shard() }

// Index returns the block's number in its pool, from 0, which is that of its partition.
func (b *Block) Index() int { return b.lease.Index() }

// First returns the pool's index of the block's first shard.
func (b *Block) First() int { return b.Index() * b.Len() }

// Len returns how many shards the block has.
func (b *Block) Len() int { return b.lease.core.BlockShards() }

// Token returns the fencing token, which every event appended under this grant carries.
func (b *Block) Token() Token { return b.lease.Token() }

// Cursor returns the cursor of the last batch that was stored before this grant, or nil. The caller must not change it.
func (b *Block) Cursor() []byte { return b.lease.Cursor() }

// Held is as for a Lease.
func (b *Block) Held() bool { return b.lease.Held() }

// Draining is as for a Lease.
func (b *Block) Draining() context.Context { return b.lease.Draining() }

// Append stores the items and the cursor as one batch: all of it, or none. Each shard gets its items in their
// order. The cursor is required, and with no items it is saved alone. The limits, the waiting and the errors
// are those of Lease.Append.
func (b *Block) Append(cursor []byte, items ...Item) error {
	f := newFlush()
	if err := b.send(context.Background(), cursor, items, f); err != nil {
		return err
	}
	<-f.done
	return f.err
}

// Send is Append without the wait for the outcome, as Lease.Send is. Batches are stored in the order of
// their calls, and if one is not stored, no later one is.
func (b *Block) Send(ctx context.Context, cursor []byte, items ...Item) error {
	return b.send(ctx, cursor, items, nil)
}

func (b *Block) send(ctx context.Context, cursor []byte, items []Item, f *flush) error {
	first, end := b.First(), b.First()+b.Len()
	for _, item := range items {
		if item.Shard < first || item.Shard >= end {
			return b.lease.refuse(invalid(fmt.Errorf("the block has the shards %d to %d, and an item is for shard %d", first, end-1, item.Shard)))
		}
	}
	return b.lease.send(ctx, &batch{cursor: cursor, items: items, ofBlock: true}, f)
}

// Flush waits for the outcome of every batch made so far under the grant. It returns how many of them are known
// to be stored, which are the earliest, and an error as Lease.Flush does unless they all are.
func (b *Block) Flush(ctx context.Context) (batches int, err error) {
	_, err = b.lease.Flush(ctx)
	b.lease.lock()
	defer b.lease.unlock()
	stored, _ := b.lease.core.Saves()
	return int(stored), err
}

// AcquireBlock is Acquire for a block of a paused pool with Partitions, to import events or to set its cursor.
// Release the block when done.
func (c *Client) AcquireBlock(ctx context.Context, pool string, index int) (*Block, error) {
	switch info, err := c.Admin().Pool(ctx, pool); {
	case err != nil:
		return nil, err
	case index < 0 || index >= info.Partitions:
		return nil, invalid(fmt.Errorf("the pool %q has %d partitions, and so no block %d", pool, info.Partitions, index))
	}
	lease, err := c.Acquire(ctx, fmt.Sprintf("%s/block/%d", pool, index))
	if err != nil {
		return nil, err
	}
	return &Block{lease}, nil
}

// Release is as for a Lease. WorkBlocks does it when the handler returns.
func (b *Block) Release(ctx context.Context) error { return b.lease.Release(ctx) }

// ErrSourceChanged means that going on from the cursor would skip items: the source has dropped some that were
// not yet stored, or has given their numbers to others.
var ErrSourceChanged = errors.New("the source no longer matches the cursor")

// SourceInfo is what a source says about one of its partitions.
type SourceInfo struct {
	// History changes when the partition is created again, as a topic's id or a stream's time of creation does.
	History string
	// Origin is the number of a new partition's first item: 0 in Kafka, and 1 in JetStream.
	Origin uint64
	// First is the number of the oldest item that is kept, and End that of the next to be written.
	First, End uint64
}

// Appender is a *Block, for which T is Item, or a *Lease, for which T is []byte.
type Appender[T any] interface {
	Cursor() []byte
	Send(ctx context.Context, cursor []byte, events ...T) error
}

// Source keeps the cursor of a source that numbers its items without gaps, and refuses to skip any.
//
// A number alone cannot do that, since a source uses its numbers again when it is created anew or loses its last
// writes. So the cursor also has checksums of the source's history and of the last item, and reading resumes at that
// item, which must not have changed. If the source has dropped that item, its history must be the same.
//
// The cursor is the text "COUNT HISTORY ITEM", where COUNT is how many numbers lie between Origin and the next
// item. COUNT alone is a cursor too, and is trusted.
//
// A Source is for one goroutine. If the connection to the source breaks, return from the handler, so that the next
// grant makes these checks again.
type Source[T any] struct {
	to      Appender[T]
	origin  uint64
	history string // the checksum of the history that is being read
	due     uint64 // the first number that is not stored
	// rereading is set until the item before due has been read again, or found to be gone.
	rereading bool
	// What the grant's cursor said. Both are empty if it was a count alone.
	savedHistory, savedItem string
}

// ResumeSource checks the grant's cursor against the source. Read from Source.Next on, and give each item to Source.Send.
// With no cursor, reading starts at the oldest item that is kept. It then sends a cursor for that place, as the
// Appender's Send does, so that a later grant notices if the source drops items before any is stored.
func ResumeSource[T any](to Appender[T], info SourceInfo) (*Source[T], error) {
	s := &Source[T]{to: to, origin: info.Origin, history: checksum([]byte(info.History)), due: max(info.First, info.Origin)}
	if len(to.Cursor()) == 0 {
		if err := to.Send(context.Background(), s.cursor(s.due, noItem)); err != nil {
			return nil, err
		}
		return s, nil
	}
	fields := strings.Split(strings.TrimSpace(string(to.Cursor())), " ")
	count, err := strconv.ParseUint(fields[0], 10, 63)
	if err != nil || len(fields) != 1 && len(fields) != 3 {
		return nil, invalid(fmt.Errorf("the cursor %q is not a source's: it must be a number, alone or with two checksums", to.Cursor()))
	}
	if len(fields) == 3 {
		s.savedHistory, s.savedItem = fields[1], fields[2]
	}
	s.due = info.Origin + count
	s.rereading = count > 0 && info.First < s.due && s.due <= info.End
	if !s.rereading && s.recreated() {
		return nil, errRecreated
	}
	if err := s.Check(info); err != nil {
		return nil, err
	}
	return s, nil
}

var errRecreated = fmt.Errorf("%w: it has been created again, and its numbers are those of other items", ErrSourceChanged)

func (s *Source[T]) recreated() bool { return s.savedHistory != "" && s.savedHistory != s.history }

// Next returns the number of the item to read next. At first that is the last one stored, if the source still has it.
func (s *Source[T]) Next() uint64 {
	if s.rereading {
		return s.due - 1
	}
	return s.due
}

// Check compares the cursor with what the source says now. Call it when the source has been quiet for a while.
func (s *Source[T]) Check(info SourceInfo) error {
	switch {
	case checksum([]byte(info.History)) != s.history:
		return errRecreated
	case info.End < s.due:
		return fmt.Errorf("%w: it has lost items that were stored, and will use the numbers %d to %d again", ErrSourceChanged, info.End, s.due-1)
	case info.First > s.due:
		return s.dropped(info.First)
	}
	return nil
}

func (s *Source[T]) dropped(next uint64) error {
	return fmt.Errorf("%w: it has dropped the items %d to %d, which were not yet stored", ErrSourceChanged, s.due, next-1)
}

// Send stores the events of the item with this number, as the Appender's Send does, unless they are stored already.
// The identity must tell the item from any other that could get its number: give its time of writing and its content.
// For an item that you do not want, give no events.
func (s *Source[T]) Send(ctx context.Context, number uint64, identity []byte, events ...T) error {
	item := checksum(identity)
	switch again := s.rereading && number == s.due-1; {
	case again && (s.savedItem == item || s.savedItem == ""):
		if s.savedHistory == s.history {
			s.rereading = false
			return nil
		}
		events = nil // only the cursor's checksums are new
	case s.rereading && s.recreated():
		return errRecreated
	case again:
		return fmt.Errorf("%w: its item %d is not the one that was stored, so it has lost items and used their numbers again", ErrSourceChanged, number)
	case number < s.due:
		return fmt.Errorf("%w: it gave item %d where %d was due", ErrSourceChanged, number, s.due)
	case number > s.due:
		return s.dropped(number)
	}
	if err := s.to.Send(ctx, s.cursor(number+1, item), events...); err != nil {
		return err
	}
	s.due, s.rereading = number+1, false
	return nil
}

// noItem stands in a cursor for the checksum of the last item, until there is one.
const noItem = "-"

func (s *Source[T]) cursor(due uint64, item string) []byte {
	return fmt.Appendf(nil, "%d %s %s", due-s.origin, s.history, item)
}

func checksum(data []byte) string {
	hash := fnv.New64a()
	hash.Write(data)
	return strconv.FormatUint(hash.Sum64(), 16)
}
