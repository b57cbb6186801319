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
// only from 0.8.0 on does a client's hello name its release. So a door answers any other client's look-up of a used id only if the
// client is sure to compare them, by what it has sent or by its mark. See journal/uncompared-repeats.md.

// mostEarlierProducers is how many others may publish between a producer's publish and its look-up.
const mostEarlierProducers = 1 << 16

// earlierProducers is what such a client has published on one connection.
type earlierProducers struct {
	offeredMark bool // guarded by Door.mu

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

func (e *earlierProducers) get(p inboxProducer) sentSoFar { return cmp.Or(e.recent[p], e.older[p]) }

func (e *earlierProducers) put(p inboxProducer, sent sentSoFar) {
	if _, has := e.recent[p]; !has && len(e.recent)%mostEarlierProducers == 0 {
		e.recent, e.older = map[inboxProducer]sentSoFar{}, e.recent
	}
	e.recent[p] = sent
}

// notePublish takes the inbox's first shard, and the number after the publish.
func (e *earlierProducers) notePublish(to wire.ShardID, h *inbox.Head, end uint64) {
	if e == nil || h.Before == 0 {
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

// noteLookUp reports whether the asker is sure to compare all its repeats.
//
// Any client compares them if it knows its running checksum and reaches the inbox's latest event, as one does that has sent so far. A
// producer that is opened later in that process needs two answers before it confirms anything, so each publish earns only one.
func (e *earlierProducers) noteLookUp(id inbox.Producer, found *pb.Inbox) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	p := inboxProducer{wire.ShardID(found.GetFirstShard()), id.Sum}
	sent := e.get(p)
	if !sent.sinceLookUp {
		return false
	}
	e.put(p, sentSoFar{end: sent.end})
	return sent.end >= found.GetNext() && found.GetRunningSum() != 0
}

// screenLookUp returns a reply that keeps the answer to a look-up from a client that might confirm repeats by it unseen.
func (c *conn) screenLookUp(find *pb.FindInboxRequest, reply func([]byte)) func([]byte) {
	if find == nil || c.earlier == nil {
		return reply
	}
	id, err := inbox.ParseID(find.GetProducer())
	if err != nil {
		return reply
	}
	return func(coded []byte) {
		var response pb.Response
		switch {
		case c.door.Version() < version.V8, c.isMarked(), wire.ParseMessage(coded, &response) != nil, response.GetInbox().GetNext() <= 1,
			c.earlier.noteLookUp(id, response.GetInbox()):
			reply(coded)
		case c.markIfLater():
			reply(wire.Failure(pb.Code_CODE_REFUSED, "the producer %q has published before, and this client cannot confirm safely which of its events are stored: "+
				"from cluster version 8 on, that takes a Go client or command of 0.7.0 or later, so rebuild this program with 0.8.0 or later", find.GetProducer()))
		default:
			reply(wire.Failure(pb.Code_CODE_UNAVAILABLE, "the door has yet to hear from the leader"))
		}
	}
}
