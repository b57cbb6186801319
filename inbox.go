package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/client/line"
	"github.com/driftproof/driftproof/internal/client/producer"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Inbox is the streams "<Name>/0" and on, which have no holder. Any key that may write there can publish to it with a Producer.
type Inbox struct {
	Name string
	// Partitions is how many streams it has, up to 4,096. It cannot change.
	Partitions int
	// Producers is how many it remembers, by default 65,536. It can only grow.
	Producers int
}

// Backlog is what a block or a pool has yet to handle of its inbox. It is known once any block has begun to read, to a key that
// reaches the inbox. Otherwise it is the zero value.
type Backlog struct {
	Inbox  string
	Events uint64
	// Age is that of the oldest of them. It is up to an eighth too low.
	Age time.Duration
	// AgeUnknown says that this event is from before the server started, and could not be read yet. It may be much older than Age.
	AgeUnknown bool
	// Trimmed counts the events that were trimmed before they were handled. Their block has stopped.
	Trimmed uint64
}

func backlogOf(b *pb.Backlog) Backlog {
	return Backlog{b.GetInbox(), b.GetEvents(), millis(b.GetAgeMs()), b.GetAgeUnknown(), b.GetTrimmed()}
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

// ErrForgotten means that an inbox no longer remembers a producer, since many others have published after it. Nothing more is
// stored under its id, so go on with a new producer.
var ErrForgotten = errors.New("the inbox has forgotten the producer")

// ProducerOptions let a producer go on where an earlier process stopped. With none, the inbox issues a new id.
type ProducerOptions struct {
	// ID is an earlier Producer.ID, or a name of your own, such as that of the file that is being published. Under one id, a number
	// must stand for the same event in every process. The events whose numbers the inbox has already are compared, and not stored again.
	// An inbox never forgets a name, and so takes a limited number of them. A recovery of the cluster stops every producer
	// that has a name, with ErrConflict.
	ID string
	// First is the number of the first event that this process sends. The default is 1, or with Resume the first that the inbox lacks.
	// From any other number, the producer stops with ErrConflict if it meets repeats that the inbox cannot compare.
	First  uint64
	Resume bool
}

// Producer publishes to one inbox. It needs no session and no closing. It numbers its events, and sends each again until it is stored.
// They are stored once, and those of one partition in the order of the calls. If one is not stored, no later one is.
type Producer struct {
	client    *Client
	id, inbox string

	// The client's lock guards these.
	core    *producer.Producer
	changed wake.Signal
	blocked line.Line
	report  report
	waiters []publishWaiter // by end
	times   publishTimes
}

type publishWaiter struct {
	end  uint64
	done chan struct{}
}

// NewProducer looks up an inbox, and returns a producer for it.
func (c *Client) NewProducer(ctx context.Context, name string, o ProducerOptions) (*Producer, error) {
	if o.ID == "" && (o.First > 1 || o.Resume) || o.First != 0 && o.Resume {
		return nil, invalid(errors.New("a producer takes at most one of First and Resume, and either needs an ID"))
	}
	if err := checkNames(name, cmp.Or(o.ID, name)); err != nil {
		return nil, err
	}
	reply, err := c.call(ctx, &pb.Request{Body: &pb.Request_FindInbox{FindInbox: &pb.FindInboxRequest{Inbox: name, Producer: o.ID}}}, 0)
	if err != nil {
		return nil, err
	}
	found := reply.GetInbox()
	if o.Resume {
		o.First = found.GetNext()
	}
	p := &Producer{client: c, inbox: name, id: cmp.Or(o.ID, inbox.IssueID(found.GetBirth(), rand.Uint64()))}
	if p.core, err = producer.New(producerHost{c.core, p}, &pb.FindInboxRequest{Inbox: name, Producer: p.id}, found, max(o.First, 1)); err != nil {
		return nil, publishCause(err)
	}
	return p, nil
}

// ID returns the producer's id.
func (p *Producer) ID() string { return p.id }

// Next returns the number that the next event gets. These numbers are the producer's own, and not those of a partition.
func (p *Producer) Next() uint64 {
	p.client.lock()
	defer p.client.unlock()
	return p.core.Next()
}

// Uncompared counts the latest events whose numbers the inbox has, but which it compares only when the producer reaches the last of
// those. Until then they are not confirmed, and a wait for them fails with ErrConflict once nothing is left to send. So to go over a source again, Send it all and then Flush.
func (p *Producer) Uncompared() uint64 {
	p.client.lock()
	defer p.client.unlock()
	return p.core.Uncompared()
}

// Publish returns once the events are durable. Many goroutines may call it at once, and their events then travel together.
// Any error matches ErrNotStored or ErrOutcomeUnknown. If ctx ends during the wait, the events stay on their way.
func (p *Producer) Publish(ctx context.Context, messages ...Message) error {
	end, err := p.send(ctx, messages)
	if err == nil {
		_, err = p.Await(ctx, end-1)
	}
	return err
}

// Send is Publish without the wait for the outcome, which Flush and Await give. It copies the events, and waits only while
// about 4 MiB are unconfirmed. Any error, from ctx too, matches ErrNotStored and means that these events were not taken.
func (p *Producer) Send(ctx context.Context, messages ...Message) error {
	_, err := p.send(ctx, messages)
	p.client.turns.Pass(ctx)
	return err
}

func (p *Producer) send(ctx context.Context, messages []Message) (end uint64, err error) {
	if err := wire.CheckMessages(nil, messages); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotStored, invalid(err))
	}
	c := p.client
	c.driver.LockToAppend()
	defer c.unlock()
	var call *line.Call
	defer func() { p.blocked.Leave(call) }()
	for {
		if err := p.refusal(ctx); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrNotStored, publishCause(err))
		}
		if p.blocked.Admits(call) && !p.core.Full() {
			c.driver.MayWrite()
			c.producers[p] = struct{}{}
			if next := p.core.Next(); c.config.OnWait != nil && len(messages) > 0 {
				p.times.add(next, next+uint64(len(messages)), c.core.Now())
			}
			p.core.Add(messages)
			return p.core.Next(), nil
		}
		if call == nil {
			call = p.blocked.Join()
		}
		var changed <-chan struct{} = call.Turn
		if p.blocked.Admits(call) {
			changed = p.changed.Wait()
		}
		c.unlock()
		_ = await(ctx, changed) // the next round reports the context's end
		c.driver.LockToAppend()
	}
}

// refusal says why a call gets no numbers, and the caller must return that.
func (p *Producer) refusal(ctx context.Context) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case p.core.Err() != nil:
		return p.failure()
	case p.client.sealed:
		return ErrClosed
	}
	return p.client.core.Err()
}

// Flush is Await for the last event that was sent, including by the calls that are still waiting for room. Closing the client flushes too.
func (p *Producer) Flush(ctx context.Context) (next uint64, err error) {
	c := p.client
	c.lock()
	call := p.blocked.Join()
	c.unlock()
	err = await(ctx, call.Turn)
	c.lock()
	p.blocked.Leave(call)
	if err != nil {
		defer c.unlock()
		return p.core.Stored(), p.unknown(err)
	}
	last := p.core.Next() - 1
	c.unlock()
	return p.Await(ctx, last)
}

// Await waits until the event with this number is durable, and returns one past the last number that is known to be. Any error
// matches ErrOutcomeUnknown. Unless it comes from ctx or from Uncompared events, the producer has stopped, and a new one with its ID and Resume can go on.
func (p *Producer) Await(ctx context.Context, number uint64) (next uint64, err error) {
	c := p.client
	c.lock()
	defer c.unlock()
	if !p.isDecided(number + 1) {
		w := publishWaiter{number + 1, make(chan struct{})}
		at, _ := slices.BinarySearchFunc(p.waiters, w, func(a, b publishWaiter) int { return cmp.Compare(a.end, b.end) })
		p.waiters = slices.Insert(p.waiters, at, w)
		c.unlock()
		err = await(ctx, w.done)
		c.turns.Pass(ctx)
		if c.lock(); err != nil {
			p.waiters = slices.DeleteFunc(p.waiters, func(other publishWaiter) bool { return other == w })
		}
	}
	if next = p.core.Stored(); next > number {
		return next, nil
	} else if p.core.Err() == nil && err == nil {
		err = uncompared(p.id)
	}
	return next, p.unknown(cmp.Or(p.failure(), err))
}

// isDecided reports whether a wait for the events below a number is over. Repeats are compared only if the producer has more to send.
func (p *Producer) isDecided(end uint64) bool {
	return p.core.Err() != nil || end <= p.core.Stored() || p.core.Idle() && end <= p.core.Next()
}

func uncompared(producer string) error {
	return &refusal{ErrConflict, fmt.Sprintf("the producer %q has not reached the last event that its id has published, so its events were not compared: "+
		"send them all before you wait, or resume. If they are other events, they are not stored, and need a new id", producer)}
}

// unknown returns the error about the events that are not confirmed.
func (p *Producer) unknown(cause error) error {
	return fmt.Errorf("publishing from number %d on: %w: %w", p.core.Stored(), ErrOutcomeUnknown, p.client.withObstacles(publishCause(cause)))
}

// failure returns why the producer has stopped, for the caller to report. If none does, closing the client will.
func (p *Producer) failure() error {
	if p.core.Err() != nil {
		p.client.unreported.told(&p.report)
	}
	return p.core.Err()
}

func publishCause(err error) error {
	if pb.CodeOf(err) == pb.Code_CODE_CONFLICT {
		return &refusal{ErrConflict, err.Error()}
	}
	return public(err)
}

type producerHost struct {
	*holder.Core
	p *Producer
}

func (h producerHost) After(d time.Duration, f func()) {
	c := h.p.client
	c.clock.AfterFunc(d/2+rand.N(d+1), func() {
		c.lock()
		defer c.unlock()
		f()
	})
}

func (h producerHost) Changed() {
	p := h.p
	stopped, woken := p.core.Err() != nil, 0
	for ; woken < len(p.waiters) && p.isDecided(p.waiters[woken].end); woken++ {
		close(p.waiters[woken].done)
	}
	p.waiters = p.waiters[woken:]
	p.client.unreported.noteRepeats(&p.report, p.id, !stopped && p.core.Uncompared() > 0)
	if stopped {
		p.client.unreported.note(&p.report, p.unknown(p.core.Err()))
	} else {
		h.Published()
		if events, since := p.times.confirm(p.core.Stored() + p.core.Uncompared()); events > 0 {
			p.client.noteWait(p.inbox, events, since)
		}
	}
	if p.changed.Fire(); stopped || p.core.Idle() {
		delete(p.client.producers, p)
	}
}

// The reader of block 0 compares the inbox with the pool this often, since either may change. One reader is enough to report that.
const inboxCheckGap = 5 * time.Second

// ReadInbox follows the block's partition of an inbox from the block's latest cursor on, and appends the items that handle returns for each event.
// The inbox must have as many partitions as the pool has blocks. It returns nil once Draining has ended, so a handler can return its result.
// After an error it may be called again, and goes on where it stopped.
//
// Each event's items are stored exactly once. But a later holder handles the event again if they were not stored, so handle should have
// no other effect. Its items must stay unchanged until the next page. The cursor is the number of the last event that was handled,
// in decimal, and a checksum of the inbox's name. If later events were trimmed, the error is a *TrimmedError.
func (b *Block) ReadInbox(name string, handle func(Event) ([]Item, error)) error {
	return b.readInbox(name, handle, nil)
}

func (b *Block) readInbox(name string, handle func(Event) ([]Item, error), keeper *stateKeeper) error {
	if b.readingInbox.Swap(true) {
		return invalid(fmt.Errorf("%s is reading an inbox already, and has only one cursor", b.Name()))
	}
	defer b.readingInbox.Store(false)
	r := inboxReader{block: b, client: b.lease.session.client, inbox: name, suffix: inbox.SuffixOf(name)}
	if r.keeper = keeper; keeper != nil {
		keeper.inboxReader = &r
	}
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
	keeper        *stateKeeper // or nil

	items               []Item
	bytes               int
	sent, last, pageEnd Seq
}

func (b *Block) poolName() string {
	return strings.TrimSuffix(b.Name(), fmt.Sprint("/block/", b.Index()))
}

func (r *inboxReader) partition() string { return fmt.Sprintf("%s/%d", r.inbox, r.block.Index()) }

func (r *inboxReader) read(ctx context.Context, handle func(Event) ([]Item, error)) error {
	if err := r.checkPartitions(ctx); err != nil {
		return err
	}
	at, _ := inbox.ParseCursor(r.block.latestCursor())
	if err := r.resume(ctx); err != nil {
		return err
	} else if r.keeper != nil {
		if err := r.keeper.restore(ctx, at.Suffix == inbox.SkipsTrimmed); err != nil {
			return err
		}
	}
	if at.Suffix != r.suffix { // this tells retention that the block reads the inbox, and has accepted its cursor
		if err := r.save(r.suffix); err != nil {
			return err
		}
	}
	pages, checkedAt := streamPager{pager: pager{client: r.client}, ctx: ctx}, r.client.clock.Now()
	defer pages.stop()
	// The cursor fits every history, since it goes back together with the inbox.
	from := ReadOptions{From: r.last + 1, Mark: epoch.AnyMark, Follow: true}
	for e, err := range readPages(r.partition(), from, func(request *pb.ReadRequest) (*pb.ReadResponse, error) {
		if now := r.client.clock.Now(); r.block.Index() == 0 && now.Sub(checkedAt).Abs() >= inboxCheckGap {
			if err := r.checkPartitions(ctx); err != nil {
				return nil, err
			}
			checkedAt = now
		}
		if r.keeper != nil && r.last > 0 {
			if err := cmp.Or(r.send(), r.keeper.saveIfDue(ctx)); err != nil {
				return nil, err
			}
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
	pool, err := r.client.Admin().Pool(ctx, r.block.poolName())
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
	at, ok := inbox.ParseCursor(cursor)
	switch {
	case !ok:
		return refuse("is not a number in an inbox")
	case at.Suffix == inbox.PastEnd:
		return refuse(pastEnd)
	case at.Names() && at.Suffix != r.suffix && at.Handled > 0:
		return refuse("belongs to another inbox")
	}
	kept, err := r.client.Describe(ctx, r.partition())
	if err != nil {
		return err
	}
	if r.last = Seq(at.Handled); r.last >= kept.Next { // the refusal must outlast the partition's growth
		return errors.Join(refuse(pastEnd), r.save(inbox.PastEnd))
	} else if at.Suffix == inbox.SkipsTrimmed {
		r.last = max(r.last, kept.First-1)
	} else if at.Suffix == "" && r.last > 0 {
		if err := r.checkNoOtherInboxFits(ctx); err != nil {
			return err
		}
	}
	r.sent = r.last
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
	if r.keeper != nil && r.last == 0 {
		if err := r.keeper.saveFirst(ctx); err != nil {
			return err
		}
	}
	r.client.turns.Pass(ctx)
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
	if r.keeper != nil {
		if err := r.keeper.replaceOutdated(ctx, e.Seq); err != nil {
			return err
		}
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
