package door

import (
	"cmp"
	"sync"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// A Go client confirms repeats in its own process, from the answer to a look-up. One of 0.6.0 does so without comparing them, and
// only from 0.8.0 on does a client's hello tell it from those. See journal/uncompared-repeats.md.

// mostEarlierProducers is how many others may publish between a producer's publish and its look-up.
const mostEarlierProducers = 1 << 16

// earlierProducers is what such a client has published under ids of its own, on one connection.
type earlierProducers struct {
	// reconnected says that the client has been at a door before, where it may have opened producers.
	reconnected bool

	mu            sync.Mutex
	recent, older map[inboxProducer]sentSoFar
}

type inboxProducer struct {
	inbox    wire.ShardID
	producer uint64
}

type sentSoFar struct {
	end         uint64 // of its furthest publish with a running checksum between two look-ups
	sinceLookUp bool   // it has published since it was last answered
}

func newEarlierProducers(hello *pb.Hello) *earlierProducers {
	return &earlierProducers{reconnected: hello.GetFounding() != 0}
}

func (e *earlierProducers) get(p inboxProducer) sentSoFar { return cmp.Or(e.recent[p], e.older[p]) }

func (e *earlierProducers) put(p inboxProducer, sent sentSoFar) {
	if _, has := e.recent[p]; !has && len(e.recent)%mostEarlierProducers == 0 {
		e.recent, e.older = map[inboxProducer]sentSoFar{}, e.recent
	}
	e.recent[p] = sent
}

// notePublish takes the inbox's first shard, and the number after the publish.
func (e *earlierProducers) notePublish(to wire.ShardID, h *inbox.Head, end uint64) {
	if e == nil || h.Producer.Birth != 0 || h.Before == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	p := inboxProducer{to, h.Producer.Sum}
	if sent := e.get(p); sent.sinceLookUp { // or else the earlier end may be that of a producer which has failed since
		end = max(end, sent.end)
	}
	e.put(p, sentSoFar{end, true})
}

// noteLookUp reports whether the asker is sure to compare all its repeats, and whether it may be a producer that is open at all.
//
// Any client compares them if it knows its running checksum and reaches the inbox's latest event, as one does that has sent so far. A
// producer that is opened later in that process needs two answers before it confirms anything, so each publish earns only one.
func (e *earlierProducers) noteLookUp(id inbox.Producer, found *pb.Inbox) (compares, mayBeOpen bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	p := inboxProducer{wire.ShardID(found.GetFirstShard()), id.Sum}
	sent := e.get(p)
	if sent.end == 0 {
		return false, e.reconnected
	}
	e.put(p, sentSoFar{end: sent.end})
	return sent.sinceLookUp && sent.end >= found.GetNext() && found.GetRunningSum() != 0, true
}

// screen refuses a look-up, or changes its answer so that the client can confirm no event that it has not compared.
func (e *earlierProducers) screen(name string, id inbox.Producer, found *pb.Inbox) error {
	compares, mayBeOpen := e.noteLookUp(id, found)
	if !mayBeOpen {
		return pb.Errorf(pb.Code_CODE_REFUSED, "the producer %q has published before, and from cluster version 8 on only a Go client or command "+
			"of 0.8.0 or later may go on with it, since some earlier ones confirm repeats that they have not compared: rebuild this program", name)
	}
	// It then refuses all repeats but those that have a checksum of their own, and can still go on from the next number.
	if latest := found.GetNext() - 1; !compares && latest > inbox.Opening(found.GetOpening()).End() {
		found.Doubted = max(found.GetDoubted(), latest)
		found.FirstSum++ // a client of 0.5.0 knows no doubt, and this stops one that begins at 1
	}
	return nil
}

// screenLookUp returns a reply that screens the answer to such a client's look-up of a used id of its own.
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
		if wire.ParseMessage(coded, &response) != nil || response.GetInbox().GetNext() <= 1 || c.door.Version() < version.V8 {
			reply(coded)
		} else if err := c.earlier.screen(find.GetProducer(), id, response.GetInbox()); err != nil {
			reply(wire.AppendMessage(nil, pb.Failure(err)))
		} else {
			reply(wire.AppendMessage(nil, &response))
		}
	}
}
