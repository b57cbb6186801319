package door

import (
	"sync"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// A Go client confirms repeats in its own process, from the answer to a look-up. One of 0.6.0 does so without comparing them, and
// only from 0.8.0 on does a client's hello tell it from those. See journal/uncompared-repeats.md.

// mostMarks is many times what one producer has on its way.
const mostMarks = 1024

// earlierProducers is what such a client has published under ids of its own, on one connection.
type earlierProducers struct {
	mu sync.Mutex
	// These have the marks before and after its latest publishes. One with no number stands for the producer's right to an answer.
	marks, olderMarks map[producerMark]bool
}

type producerMark struct {
	producer    inbox.Producer
	number, sum uint64
}

// notePublish takes the numbers from first up to end.
func (e *earlierProducers) notePublish(h *inbox.Head, first, end uint64) {
	if e == nil || h.Producer.Birth != 0 || h.Before == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.marks == nil || len(e.marks) >= mostMarks {
		e.marks, e.olderMarks = map[producerMark]bool{}, e.marks
	}
	for _, m := range [...]producerMark{{h.Producer, first, h.Before}, {h.Producer, end, h.Before + h.Added}, {producer: h.Producer}} {
		e.marks[m] = true
	}
}

// isRunning reports whether the inbox has only the sender's own events, and this is its first look-up since it last published.
// A producer that is opened later in that process needs two answers before it confirms anything.
func (e *earlierProducers) isRunning(id inbox.Producer, found *pb.Inbox) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	has := func(m producerMark) bool { return e.marks[m] || e.olderMarks[m] }
	right := producerMark{producer: id}
	if !has(right) || !has(producerMark{id, found.GetNext(), found.GetRunningSum()}) {
		return false
	}
	delete(e.marks, right)
	delete(e.olderMarks, right)
	return true
}

// screenLookUp returns a reply that keeps back any answer from which the client might confirm events that it has not compared.
func (c *conn) screenLookUp(find *pb.FindInboxRequest, reply func([]byte)) func([]byte) {
	if find == nil || c.earlier == nil {
		return reply
	}
	id, err := inbox.ParseID(find.GetProducer())
	if err != nil || id.Birth != 0 {
		return reply
	}
	return func(coded []byte) {
		var response pb.Response
		if wire.ParseMessage(coded, &response) == nil && response.GetInbox().GetNext() > 1 &&
			c.door.version() >= version.V8 && !c.earlier.isRunning(id, response.GetInbox()) {
			coded = wire.Failure(pb.Code_CODE_REFUSED, "the producer %q has published before, and from cluster version 8 on only a Go client or command "+
				"of 0.8.0 or later may go on with it, since some earlier ones confirm repeats that they have not compared: rebuild this program", find.GetProducer())
		}
		reply(coded)
	}
}
