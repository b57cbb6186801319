// Package producer numbers the events that a Go client publishes, keeps several publishes on their way, and sends again whatever
// is not stored. It has no clock, lock or goroutine of its own.
package producer

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// For each callsPerEvent publishes that are on their way, the next waits for one more event. A busy producer thus sends
	// fewer packets than events, and no event waits for a whole round trip. See journal/inboxes.md.
	callsPerEvent, maxCalls = 4, 64
	// A publish of this weight takes no more events, and a producer with windowWeight unconfirmed takes none at all.
	callWeight, windowWeight = 512 << 10, 4 << 20

	firstPause, longestPause = 5 * time.Millisecond, 400 * time.Millisecond
)

// Host is the client, under whose lock all methods and callbacks run.
type Host interface {
	// Call and Cancel are those of holder.Core.
	Call(r *pb.Request, wait time.Duration, done func(*pb.Response, error)) *holder.Call
	Cancel(*holder.Call)
	After(time.Duration, func())
	// Changed says that Stored, Full or Err may have.
	Changed()
}

// Producer publishes under one id.
type Producer struct {
	host  Host
	find  *pb.Request
	id    inbox.Producer
	known *pb.Inbox // as a server last described it
	coder *inbox.Coder

	// unconfirmed are the events from the number `stored` on. Those below `sent` are in calls. The last `uncompared` events before
	// `stored` are not confirmed either, but need no more sending.
	unconfirmed  backlog
	weight       int
	stored, sent inbox.Mark
	uncompared   uint64
	calls, idle  []*call
	coded        spares
	allowed      int // calls at a time; it is 0 while the producer waits after a refusal
	pause        time.Duration
	err          error

	credit wire.Credit
	flying int // the weight of the calls
	// The events from this number on were added after the credit's mark had come.
	markedFrom uint64
}

// New takes a request that names the inbox and the producer, its answer, and the number for the first event.
func New(host Host, find *pb.FindInboxRequest, found *pb.Inbox, first uint64) (*Producer, error) {
	id, err := inbox.ParseID(find.GetProducer())
	if err != nil {
		return nil, err
	}
	at := inbox.Begin(found, first).In(found)
	p := &Producer{host: host, find: &pb.Request{Body: &pb.Request_FindInbox{FindInbox: find}}, id: id, stored: at, sent: at, allowed: maxCalls}
	p.known, p.coder, p.credit.Bytes = found, inbox.NewCoder(found, id), callWeight
	_, err = inbox.Skip(found, id, at, nil)
	return p, err
}

// Stored returns one past the last number that is confirmed.
func (p *Producer) Stored() uint64 { return p.stored.Number - p.uncompared }

// Uncompared counts the events from Stored on whose numbers the inbox has. They are confirmed when the producer reaches the latest of those.
func (p *Producer) Uncompared() uint64 { return p.uncompared }

// Idle reports whether nothing is left to send, so that Stored grows only after another Add.
func (p *Producer) Idle() bool { return len(p.unconfirmed.all()) == 0 }

// Next returns the number that the next event gets.
func (p *Producer) Next() uint64 { return p.stored.Number + uint64(len(p.unconfirmed.all())) }

// Full reports whether Add must wait.
func (p *Producer) Full() bool { return p.weight >= windowWeight }

// Err returns why the producer has stopped for good, or nil.
func (p *Producer) Err() error { return p.err }

func weight(m wire.Message) int { return wire.Cost(len(m.Subject)+len(m.Data), 1) }

// Add copies and numbers events that have passed wire.CheckMessages.
func (p *Producer) Add(messages []wire.Message) {
	for _, m := range messages {
		p.unconfirmed.add(m)
		p.weight += weight(m)
	}
	p.send()
}

// skipStored passes those of the events below end that the inbox has.
func (p *Producer) skipStored(end uint64) {
	from, compared := p.stored.Number, false
	to, err := inbox.Skip(p.known, p.id, p.stored, p.unconfirmed.all()[:end-from])
	if err == nil {
		compared, err = inbox.Compared(p.known, p.stored, to)
	}
	switch {
	case err != nil:
		p.fail(err)
		return
	case compared:
		p.uncompared = 0
	default:
		p.uncompared += to.Number - max(from, inbox.Opening(p.known.GetOpening()).End())
	}
	if to.Number > from {
		p.confirm(to)
	}
	p.stored, p.sent = to, to
}

func (p *Producer) send() {
	// An earlier process has come further. A recovery may have lost its events since, so only a new answer can confirm these.
	if p.allowed > 0 && p.stored.Number < min(p.known.GetNext(), p.Next()) {
		p.stop()
		p.lookUp()
		return
	}
	for len(p.calls) < p.allowed && p.sent.Number+uint64(len(p.calls)/callsPerEvent) < p.Next() && (p.flying == 0 || p.flying < p.credit.Bytes) {
		waiting, count, total := p.unconfirmed.all()[p.sent.Number-p.stored.Number:], 0, 0
		for room := min(callWeight, max(p.credit.Bytes-p.flying, 1)); count < len(waiting) && total < room; count++ {
			total += weight(waiting[count])
		}
		var mark wire.ErasureMark
		if p.sent.Number >= p.markedFrom {
			mark = p.credit.Mark
		}
		c := p.newCall()
		c.body.Publish, c.end = p.coder.Code(p.coded.take(), mark, p.sent, waiting[:count])
		p.sent, c.weight = c.end, total
		if c.Call = p.host.Call(&c.request, 0, c.done); p.err == nil {
			p.calls, p.flying = append(p.calls, c), p.flying+total
		}
	}
}

func (p *Producer) answered(end inbox.Mark, r *pb.Response, err error) {
	if credit, garbled := wire.ParseCredit(r.GetCredit()); garbled == nil {
		if credit.Mark != p.credit.Mark {
			p.markedFrom = p.Next()
		}
		p.credit = credit
	}
	switch status := wire.Status(r.GetPublished()); {
	case err != nil:
		p.fail(err)
	case status == wire.Stored:
		p.allowed = min(p.allowed+1, maxCalls)
		p.confirm(end)
		p.send()
	case status.IsPushBack():
		p.pause = max(p.pause, firstPause)
		p.afterPause(p.resume)
	default:
		p.afterPause(p.lookUp)
	}
}

func (p *Producer) confirm(end inbox.Mark) {
	done := p.unconfirmed.all()[:end.Number-p.stored.Number]
	for _, m := range done {
		p.weight -= weight(m)
	}
	p.unconfirmed.drop(len(done))
	p.stored, p.pause = end, 0
	p.cancelThrough(end.Number)
	p.host.Changed()
}

func (p *Producer) cancelThrough(end uint64) {
	count := 0
	for ; count < len(p.calls) && p.calls[count].end.Number <= end; count++ {
		p.flying -= p.calls[count].weight
		p.endCall(p.calls[count])
	}
	p.calls = slices.Delete(p.calls, 0, count)
}

// stop gives up on the publishes that are on their way. Those behind a refused one are out of order.
func (p *Producer) stop() {
	p.cancelThrough(p.sent.Number)
	p.sent, p.allowed = p.stored, 0
}

func (p *Producer) afterPause(goOn func()) {
	p.stop()
	p.host.After(p.pause, func() {
		if p.err == nil {
			goOn()
		}
	})
	p.pause = min(max(2*p.pause, firstPause), longestPause)
}

// lookUp asks how far the producer has come, which also explains a refusal that will last.
func (p *Producer) lookUp() {
	end := p.Next()
	p.host.Call(p.find, 0, func(r *pb.Response, err error) {
		if err != nil {
			p.fail(err)
		} else if p.err == nil {
			p.known, p.coder = r.GetInbox(), inbox.NewCoder(r.GetInbox(), p.id)
			p.skipStored(end)
			p.resume()
		}
	})
}

func (p *Producer) resume() {
	if p.err == nil {
		p.allowed = 1
		p.send()
	}
}

func (p *Producer) fail(err error) {
	if p.stop(); p.err == nil {
		p.err = err
		p.host.Changed()
	}
}
