package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// The reader of block 0 compares the inbox with the pool this often, since either may change. One reader is enough to report that.
const inboxCheckGap = 5 * time.Second

// inboxCursorForm is a number, and then the checksum of the inbox's name, or "+" to pass over trimmed events, or "!" if it was refused.
var inboxCursorForm = regexp.MustCompile(`^([0-9]{1,15})(|[+!]| [0-9a-f]+)$`)

// ReadInbox follows the block's partition of an inbox from the block's latest cursor on, and appends the items that handle returns for each event.
// The inbox must have as many partitions as the pool has blocks. It returns nil once Draining has ended, so a handler can return its result.
// After an error it may be called again, and goes on where it stopped.
//
// Each event's items are stored exactly once. But a later holder handles the event again if they were not stored, so handle should have
// no other effect. Its items must stay unchanged until the next page. The cursor is the number of the last event that was handled,
// in decimal, and a checksum of the inbox's name. If later events were trimmed, the error is a *TrimmedError.
func (b *Block) ReadInbox(inbox string, handle func(Event) ([]Item, error)) error {
	if b.readingInbox.Swap(true) {
		return invalid(fmt.Errorf("%s is reading an inbox already, and has only one cursor", b.Name()))
	}
	defer b.readingInbox.Store(false)
	r := inboxReader{block: b, client: b.lease.session.client, inbox: inbox, suffix: " " + checksum([]byte(inbox))}
	err := r.read(b.Draining(), handle)
	if cause := context.Cause(b.Draining()); cause != nil && errors.Is(err, cause) {
		return nil
	}
	return err
}

// inboxReader gathers the items of one page of an inbox, as far as they fit in one batch.
type inboxReader struct {
	block         *Block
	client        *Client
	inbox, suffix string // the suffix follows the number in its cursors
	partitions    int

	items               []Item
	bytes               int
	sent, last, pageEnd Seq
}

func (r *inboxReader) partition() string { return fmt.Sprintf("%s/%d", r.inbox, r.block.Index()) }

func (r *inboxReader) read(ctx context.Context, handle func(Event) ([]Item, error)) error {
	if err := r.checkPartitions(ctx); err != nil {
		return err
	} else if err := r.resume(ctx); err != nil {
		return err
	}
	pages, checkedAt := streamPager{pager: pager{client: r.client}, ctx: ctx}, r.client.clock.Now()
	defer pages.stop()
	// The cursor fits every history, since it goes back together with the inbox.
	from := ReadOptions{From: r.last + 1, Mark: epoch.FirstMark, Follow: true}
	for e, err := range readPages(r.partition(), from, func(request *pb.ReadRequest) (*pb.ReadResponse, error) {
		if now := r.client.clock.Now(); r.block.Index() == 0 && now.Sub(checkedAt).Abs() >= inboxCheckGap {
			if err := r.checkPartitions(ctx); err != nil {
				return nil, err
			}
			checkedAt = now
		}
		page, err := pages.ask(request)
		r.pageEnd = Seq(page.GetNext())
		return page, err
	}) {
		if gone, ok := errors.AsType[*TrimmedError](err); ok {
			err = fmt.Errorf("%w; to go on without those events, run `driftproof pool seek %s --cursor %d+`", err, r.block.Name(), gone.First-1)
		} else if err == nil {
			err = r.take(ctx, e, handle)
		}
		if err != nil {
			return errors.Join(err, r.send())
		}
	}
	return r.send()
}

// checkPartitions refuses an inbox of which some partition would have no reader, or that does not exist and so would look empty for ever.
func (r *inboxReader) checkPartitions(ctx context.Context) error {
	in, err := r.client.Admin().Pool(ctx, r.inbox)
	if errors.Is(err, ErrNotFound) || err == nil && in.Inbox == nil {
		return &refusal{ErrNotFound, fmt.Sprintf("there is no inbox %q: create it with `driftproof inbox create`", r.inbox)}
	} else if err != nil {
		return err
	}
	r.partitions = in.Inbox.Partitions
	pool, err := r.client.Admin().Pool(ctx, strings.TrimSuffix(r.block.Name(), fmt.Sprint("/block/", r.block.Index())))
	if err == nil && pool.Partitions != in.Inbox.Partitions {
		return invalid(fmt.Errorf("the inbox %q has %d partitions and the pool %q has %d, and they must be equal", r.inbox, in.Inbox.Partitions, pool.Name, pool.Partitions))
	}
	return err
}

// resume finds the last event that was handled. It refuses a cursor that would pass over others.
func (r *inboxReader) resume(ctx context.Context) error {
	cursor := r.block.latestCursor()
	if len(cursor) == 0 {
		return nil
	}
	refuse := func(why string) error {
		return invalid(fmt.Errorf("the cursor %q of %s %s: set it with `driftproof pool seek`", cursor, r.block.Name(), why))
	}
	const pastEnd = "has been past the end of its partition"
	fields := inboxCursorForm.FindStringSubmatch(strings.TrimSpace(string(cursor)))
	switch {
	case fields == nil:
		return refuse("is not a number in an inbox")
	case fields[2] == "!":
		return refuse(pastEnd)
	case len(fields[2]) > 1 && fields[2] != r.suffix:
		return refuse("belongs to another inbox")
	}
	number, _ := strconv.ParseUint(fields[1], 10, 64) // its form was checked
	kept, err := r.client.Describe(ctx, r.partition())
	if err != nil {
		return err
	}
	if r.last = Seq(number); r.last >= kept.Next { // the refusal must outlast the partition's growth
		return errors.Join(refuse(pastEnd), r.save("!"))
	} else if fields[2] == "+" {
		r.last = max(r.last, kept.First-1)
	} else if fields[2] == "" && r.last > 0 {
		if err := r.checkNoOtherInboxFits(ctx); err != nil {
			return err
		}
	}
	if r.sent = r.last; fields[2] != r.suffix {
		return r.save(r.suffix)
	}
	return nil
}

// checkNoOtherInboxFits refuses a number up to which the block may have read another inbox. An inbox that has stored an event is never deleted.
func (r *inboxReader) checkNoOtherInboxFits(ctx context.Context) error {
	refuse := func(why string) error {
		return invalid(fmt.Errorf("the cursor %[1]d of %[2]s names no inbox, and %[3]s: "+
			"if it belongs to %[4]q, run `driftproof pool seek %[2]s --cursor '%[1]d%[5]s'`, and otherwise seek to 0", r.last, r.block.Name(), why, r.inbox, r.suffix))
	}
	for _, name := range []string{"a", "b"} { // no prefix covers both
		if _, err := r.client.Describe(ctx, name); errors.Is(err, ErrDenied) {
			return refuse("may be that of one which this key does not reach")
		} else if err != nil {
			return err
		}
	}
	pools, err := r.client.Admin().Pools(ctx)
	for _, other := range pools {
		if other.Inbox == nil || other.Inbox.Partitions != r.partitions || other.Name == r.inbox {
			continue
		}
		if kept, err := r.client.Describe(ctx, fmt.Sprintf("%s/%d", other.Name, r.block.Index())); err != nil {
			return err
		} else if r.last < kept.Next {
			return refuse(fmt.Sprintf("fits %q too", other.Name))
		}
	}
	return err
}

// take moves past an event, unless it fails.
func (r *inboxReader) take(ctx context.Context, e Event, handle func(Event) ([]Item, error)) error {
	items, err := handle(e)
	if err != nil {
		return err
	}
	if isClosed(r.block.stopping) || r.block.dealt && r.client.closing.Err() != nil { // these end a moment before Draining does
		<-ctx.Done()
	}
	if ctx.Err() != nil { // a function that has swallowed the cancellation may have returned too little
		return context.Cause(ctx)
	}
	if err := cmp.Or(r.block.checkShards(items), wire.CheckSave([]byte(r.suffix), items)); err != nil {
		return r.block.lease.refuse(invalid(fmt.Errorf("the items for event %d of %s are refused: %w", e.Seq, e.Shard, err)))
	}
	bytes := 0
	for _, item := range items {
		bytes += len(item.Subject) + len(item.Data)
	}
	if r.bytes+bytes > wire.MaxAppendBytes || len(r.items)+len(items) > wire.MaxAppendEvents {
		if err := r.send(); err != nil {
			return err
		}
	}
	if r.items, r.bytes, r.last = append(r.items, items...), r.bytes+bytes, e.Seq; e.Seq+1 == r.pageEnd {
		return r.send()
	}
	return nil
}

func (r *inboxReader) send() error {
	if r.sent == r.last {
		return nil
	}
	return r.save(r.suffix)
}

func (r *inboxReader) save(suffix string) error {
	err := r.block.Send(context.Background(), fmt.Appendf(nil, "%d%s", r.last, suffix), r.items...)
	clear(r.items)
	r.items, r.bytes, r.sent = r.items[:0], 0, r.last
	return err
}
