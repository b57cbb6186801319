package door

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func TestOnlyAClientThatCannotNameAnEpochIsStoppedForIt(t *testing.T) {
	r := newRig(t)
	must(0, r.door.cfg.Net.Versions().Learn(version.V7, ""))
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
