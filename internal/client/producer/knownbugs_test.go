package producer

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func TestKnownBugAProducerFromBeforeTheUpgradePassesARecovery(t *testing.T) {
	goesOn := func(openedIn uint32) bool {
		h := new(fakeHost)
		p, err := New(h, &pb.FindInboxRequest{Producer: "p"}, &pb.Inbox{Next: 1, Epoch: openedIn}, 1)
		if err != nil {
			t.Fatal(err)
		}
		p.lookUp()
		h.dones[0](&pb.Response{Body: &pb.Response_Inbox{Inbox: &pb.Inbox{Next: 1, Epoch: 7}}}, nil)
		return p.Err() == nil
	}
	if goesOn(1) {
		t.Fatal("a recovery does not even stop a producer that was opened at version 6")
	}
	knownbug.Expect(t, goesOn(0), "a named producer goes on after a recovery")
}
