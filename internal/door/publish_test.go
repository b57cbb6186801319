package door

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func TestOnlyAClientThatCannotNameAnEpochIsStoppedForIt(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	publish := func(producer string, epoch uint32) {
		in := &pb.Inbox{Partitions: 1, Next: 1, Epoch: epoch}
		coded, _ := inbox.NewCoder(in, must(inbox.ParseID(producer))).Code(nil, 0, inbox.Begin(in, 1), []wire.Message{{Data: []byte("event")}})
		c.ask(&pb.Request{Body: &pb.Request_Publish{Publish: coded}})
	}
	passes := func(producer string, epoch uint32) {
		publish(producer, epoch)
		e := <-r.servers[0].Bundles
		r.servers[0].Store(e)
		if reply := c.reply(); wire.Status(reply.GetPublished()) != wire.Stored {
			t.Fatalf("a publish of %s in epoch %d got %v", producer, epoch, reply)
		}
	}
	passes("log", 0) // the servers fence it, and a client of 0.6.0 then looks its epoch up
	c.ask(&pb.Request{Body: &pb.Request_FindInbox{FindInbox: &pb.FindInboxRequest{Inbox: "in", Producer: "log"}}})
	c.reply()
	passes("log", 1)
	passes("other", 0)
	publish("log", 0)
	if refusal := c.reply().GetError(); !strings.Contains(refusal.GetMessage(), "0.6.0 or later") {
		t.Errorf("a client that has been told the epoch, and still names none, got %v", refusal)
	}
}

// confirms reports whether a client of 0.6.0 gets the answer to its look-up of a producer, in the inbox with that first shard.
func confirms(e *earlierProducers, shard uint32, producer, next uint64) bool {
	return e.noteLookUp(inbox.Producer{Sum: producer}, &pb.Inbox{FirstShard: shard, Next: next, RunningSum: 5})
}

func TestAnEarlierClientConfirmsRepeatsOnlyIfItWillCompareThem(t *testing.T) {
	for _, birth := range []uint64{0, 1} {
		e, head := new(earlierProducers), &inbox.Head{Producer: inbox.Producer{Birth: birth}, Before: 1}
		want := func(when string, shard uint32, next uint64, told bool) {
			if confirms(e, shard, 0, next) != told {
				t.Errorf("%s, want it to confirm: %v", when, told)
			}
		}
		want("before it has published", 1, 50, false)
		e.notePublish(1, &inbox.Head{}, 60)
		want("with no running checksum", 1, 50, false)
		e.notePublish(1, head, 60)
		want("if another has come further", 1, 61, false)
		e.notePublish(1, head, 60)
		e.notePublish(1, head, 40)
		want("in another inbox", 2, 50, false)
		want("as far as it has sent", 1, 50, true)
		want("a second time", 1, 50, false)
		e.notePublish(1, head, 40)
		want("as far as only a producer from before that look-up has sent", 1, 50, false)
	}
}

func TestAnEarlierClientsProducersDoNotPushEachOtherOut(t *testing.T) {
	var e earlierProducers
	publish := func(producer, end uint64) {
		e.notePublish(1, &inbox.Head{Producer: inbox.Producer{Sum: producer}, Before: 1}, end)
	}
	for producer := range uint64(3 * mostEarlierProducers) {
		publish(producer, 50)
	}
	for end := range uint64(3 * mostEarlierProducers) {
		publish(end%100, 50+end)
	}
	if !confirms(&e, 1, 2*mostEarlierProducers, 50) {
		t.Error("a producer is forgotten")
	}
	if len(e.recent)+len(e.older) > 2*mostEarlierProducers {
		t.Error("it keeps ever more producers")
	}
}

// The second producer has sent other events up to number 30, and would confirm them by an answer that only the first has earned.
func TestKnownBugTwoProducersOfAnEarlierClientPassForOne(t *testing.T) {
	var e earlierProducers
	e.notePublish(1, &inbox.Head{Before: 1}, 60)
	e.notePublish(1, &inbox.Head{Before: 2}, 30)
	knownbug.Expect(t, confirms(&e, 1, 0, 60), "a producer that has not come as far as the inbox was answered")
}
