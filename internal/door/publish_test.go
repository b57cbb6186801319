package door

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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

func TestAnEarlierClientIsToldOnlyOfItsOwnEventsAndOnlyOnce(t *testing.T) {
	var e earlierProducers
	id := must(inbox.ParseID("log"))
	for n := range uint64(3 * mostMarks) {
		e.notePublish(&inbox.Head{Producer: id, Before: 1 + 7*n, Added: 7}, 1+n, 2+n)
	}
	const next = 3*mostMarks - 64
	own := &pb.Inbox{Next: next, RunningSum: 1 + 7*(next-1)}
	want := func(when string, found *pb.Inbox, told bool) {
		if e.isRunning(id, found) != told {
			t.Errorf("%s, want it told: %v", when, told)
		}
	}
	want("with another's events", &pb.Inbox{Next: next, RunningSum: 5}, false)
	want("with its own", own, true)
	want("a second time", own, false)
	if len(e.marks)+len(e.olderMarks) > 2*(mostMarks+3) {
		t.Error("it keeps ever more marks")
	}
}
