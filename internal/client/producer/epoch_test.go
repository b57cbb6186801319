package producer

import (
	"testing"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestARecoveryStopsAProducerFromBeforeTheUpgrade(t *testing.T) {
	for present, stops := range map[uint32]bool{1: false, 7: false, 7 | epoch.Strict: true} {
		h := new(fakeHost)
		p, err := New(h, &pb.FindInboxRequest{Producer: "p"}, &pb.Inbox{Next: 1}, 1)
		if err != nil {
			t.Fatal(err)
		}
		p.lookUp()
		h.dones[0](&pb.Response{Body: &pb.Response_Inbox{Inbox: &pb.Inbox{Next: 1, Epoch: present}}}, nil)
		if (p.Err() != nil) != stops {
			t.Errorf("in the epoch %d, the producer's error is %v", present, p.Err())
		}
	}
}
