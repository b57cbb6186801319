package driftproof

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Inbox is the streams "<Name>/0" and on, which have no holder. Any key that may write there can publish to it with a Producer.
type Inbox struct {
	Name string
	// Partitions is how many streams it has, up to 4,096. It cannot change.
	Partitions int
	// Producers is how many it remembers, by default 65,536. It can only grow.
	Producers int
}

// InboxInfo describes an inbox.
type InboxInfo struct {
	Inbox
	// Remembered counts the producers that it remembers now, and Named those among them whose ids it has not issued.
	Remembered, Named int
}

// PutInbox creates an inbox, or lets one remember more producers. Calling it twice changes nothing.
// Pool and Pools describe inboxes too, and DeletePool deletes one that never stored an event.
func (a Admin) PutInbox(ctx context.Context, in Inbox) error {
	if err := checkNames(in.Name); err != nil {
		return err
	}
	if !fitsUint32(in.Partitions, in.Producers) {
		return invalid(fmt.Errorf("a setting of inbox %q is negative or too large", in.Name))
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{
		Name: in.Name, Shards: uint32(in.Partitions), Inbox: &pb.InboxSpec{Producers: uint32(in.Producers)}}}})
}

func inboxInfoOf(p *pb.PoolInfo) *InboxInfo {
	s := p.GetSpec()
	if s.GetInbox() == nil {
		return nil
	}
	return &InboxInfo{Inbox{s.GetName(), int(s.GetShards()), int(s.GetInbox().GetProducers())}, int(p.GetProducers()), int(p.GetNamedProducers())}
}

// ReadInbox follows the block's partition of an inbox from the block's cursor on, and appends the items that handle returns for each event.
// The inbox must have as many partitions as the pool has blocks. It returns nil once Draining has ended, so a handler can return its result.
//
// Each event's items are stored exactly once. But a later holder handles the event again if they were not stored, so handle should have
// no other effect. Its items must stay unchanged until the next page. The cursor is the number of the last event that was handled,
// in decimal. If later events were trimmed, the error is a *TrimmedError.
func (b *Block) ReadInbox(inbox string, handle func(Event) ([]Item, error)) error {
	err := b.readInbox(inbox, handle)
	if cause := context.Cause(b.Draining()); cause != nil && errors.Is(err, cause) {
		return nil
	} else if gone, ok := errors.AsType[*TrimmedError](err); ok {
		return fmt.Errorf("%w; to go on without those events, set the cursor of %s to %d with `driftproof pool seek`", err, b.Name(), gone.First-1)
	}
	return err
}

func (b *Block) readInbox(inbox string, handle func(Event) ([]Item, error)) error {
	c, ctx := b.lease.session.client, b.Draining()
	batch := inboxBatch{to: b}
	if cursor := b.Cursor(); len(cursor) > 0 {
		last, err := strconv.ParseUint(strings.TrimSpace(string(cursor)), 10, 63)
		if err != nil {
			return invalid(fmt.Errorf("the cursor %q of %s is not a number in an inbox: set it with `driftproof pool seek`", cursor, b.Name()))
		}
		batch.sent, batch.last = Seq(last), Seq(last)
	}
	if err := b.checkInbox(ctx, inbox); err != nil {
		return err
	}
	partition := fmt.Sprintf("%s/%d", inbox, b.Index())
	pages := streamPager{pager: pager{client: c}, ctx: ctx}
	defer pages.stop()
	for e, err := range readPages(partition, ReadOptions{From: batch.last + 1, Follow: true}, func(r *pb.ReadRequest) (*pb.ReadResponse, error) {
		page, err := pages.ask(r)
		batch.pageEnd = Seq(page.GetNext())
		return page, err
	}) {
		var items []Item
		if err == nil {
			items, err = handle(e)
		}
		if err != nil {
			return errors.Join(err, batch.send())
		}
		if err := batch.add(e.Seq, items); err != nil {
			return err
		} else if ctx.Err() != nil {
			break
		}
	}
	return batch.send()
}

// checkInbox refuses an inbox of which some partition would have no reader, or that does not exist and so would look empty for ever.
func (b *Block) checkInbox(ctx context.Context, inbox string) error {
	admin := b.lease.session.client.Admin()
	in, err := admin.Pool(ctx, inbox)
	if errors.Is(err, ErrNotFound) || err == nil && in.Inbox == nil {
		return &refusal{ErrNotFound, fmt.Sprintf("there is no inbox %q: create it with `driftproof inbox create`", inbox)}
	} else if err != nil {
		return err
	}
	pool, err := admin.Pool(ctx, strings.TrimSuffix(b.Name(), fmt.Sprint("/block/", b.Index())))
	if err == nil && pool.Partitions != in.Inbox.Partitions {
		return invalid(fmt.Errorf("the inbox %q has %d partitions and the pool %q has %d, and they must be equal", inbox, in.Inbox.Partitions, pool.Name, pool.Partitions))
	}
	return err
}

// inboxBatch gathers the items of one page of an inbox, as far as they fit in one batch.
type inboxBatch struct {
	to                  *Block
	items               []Item
	bytes               int
	sent, last, pageEnd Seq
}

func (b *inboxBatch) add(seq Seq, items []Item) error {
	bytes := 0
	for _, item := range items {
		bytes += len(item.Subject) + len(item.Data)
	}
	if b.bytes+bytes > wire.MaxAppendBytes || len(b.items)+len(items) > wire.MaxAppendEvents {
		if err := b.send(); err != nil {
			return err
		}
	}
	if b.items, b.bytes, b.last = append(b.items, items...), b.bytes+bytes, seq; seq+1 == b.pageEnd {
		return b.send()
	}
	return nil
}

func (b *inboxBatch) send() error {
	if b.sent == b.last {
		return nil
	}
	err := b.to.Send(context.Background(), strconv.AppendUint(nil, uint64(b.last), 10), b.items...)
	clear(b.items)
	b.items, b.bytes, b.sent = b.items[:0], 0, b.last
	return err
}
