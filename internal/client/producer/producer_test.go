package producer

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// fakeHost keeps each request until it is answered, as the client does in order to send it again.
type fakeHost struct {
	requests []*pb.Request
	dones    []func(*pb.Response, error)
}

func (h *fakeHost) Call(r *pb.Request, _ time.Duration, done func(*pb.Response, error)) *holder.Call {
	h.requests, h.dones = append(h.requests, r), append(h.dones, done)
	return nil
}
func (*fakeHost) Cancel(*holder.Call)         {}
func (*fakeHost) After(time.Duration, func()) {}
func (*fakeHost) Changed()                    {}

func TestMemoryIsUsedAgainOnlyOnceItsPublishIsAnswered(t *testing.T) {
	h, stored := new(fakeHost), &pb.Response{Body: &pb.Response_Published{Published: uint32(wire.Stored)}, Credit: wire.Credit{Bytes: callWeight}.AppendTo(nil)}
	p, err := New(h, &pb.FindInboxRequest{Producer: "p"}, &pb.Inbox{Partitions: 4, Next: 1}, 1)
	if err != nil {
		t.Fatal(err)
	}
	var data []byte
	event := func(number uint64) []byte {
		data = strconv.AppendUint(append(data[:0], "event "...), 1e6+number, 10)
		return data
	}
	step := func() {
		for len(h.requests) < 3 {
			p.Add([]wire.Message{{Subject: "s", Data: event(p.Next())}})
		}
		for i, r := range h.requests {
			want := event(p.Stored() + uint64(i))
			if !bytes.HasSuffix(r.GetPublish(), want) || !bytes.Equal(p.unconfirmed.all()[i].Data, want) {
				t.Fatalf("%q has been overwritten", want)
			}
		}
		done := h.dones[0]
		h.requests, h.dones = slices.Delete(h.requests, 0, 1), slices.Delete(h.dones, 0, 1)
		done(stored, nil)
	}
	if n := testing.AllocsPerRun(200, step); n > 0 || p.Stored() < 200 {
		t.Errorf("each of %d publishes took %v allocations", p.Stored(), n)
	}
}

// The inbox has no epoch, so only the numbers show that a recovery has lost events.
func TestARepeatIsConfirmedOnlyByALookUpThatFollowsIt(t *testing.T) {
	h := new(fakeHost)
	p, err := New(h, &pb.FindInboxRequest{Producer: "p"}, &pb.Inbox{Next: 10}, 2)
	if err != nil {
		t.Fatal(err)
	}
	p.Add([]wire.Message{{Data: []byte("kept")}})
	p.Add([]wire.Message{{Data: []byte("lost")}})
	for i, step := range []struct{ confirmed, next uint64 }{{2, 10}, {3, 3}} {
		if p.Stored()+p.Uncompared() != step.confirmed || h.requests[i].GetFindInbox() == nil {
			t.Fatalf("after %d answers, the events below %d are confirmed", i, p.Stored())
		}
		h.dones[i](&pb.Response{Body: &pb.Response_Inbox{Inbox: &pb.Inbox{Next: step.next}}}, nil)
	}
	if p.Stored() != 3 || !bytes.HasSuffix(h.requests[2].GetPublish(), []byte("lost")) {
		t.Errorf("the events below %d are confirmed, and the requests are %v", p.Stored(), h.requests)
	}
}

// The producer has published before version 6, so no running checksum shows whose events the inbox has.
func TestARetryIsConfirmedThoughTheInboxHasNoRunningChecksum(t *testing.T) {
	for _, adopts := range []bool{false, true} { // from version 7 on, the inbox takes the sender's
		h := new(fakeHost)
		p, err := New(h, &pb.FindInboxRequest{Producer: "p"}, &pb.Inbox{Partitions: 1, Next: 30}, 30)
		if err != nil {
			t.Fatal(err)
		}
		p.Add(make([]wire.Message, 5))
		var a wire.Append
		if _, _, _, err := wire.ParseTagged(h.requests[0].GetPublish(), &a); err != nil {
			t.Fatal(err)
		}
		save, _ := a.Save()
		head, _ := inbox.ParseHead(save.Cursor)
		found := &pb.Inbox{Next: 35, LastSum: head.LastSum}
		if adopts {
			found.RunningSum = head.Before + head.Added
		}
		p.stop() // the answer is lost in a failover
		p.lookUp()
		h.dones[1](&pb.Response{Body: &pb.Response_Inbox{Inbox: found}}, nil)
		if p.Stored() != 35 || p.Uncompared() != 0 {
			t.Errorf("with the checksum %x, the events below %d are confirmed, and %d are uncompared: %v", found.GetRunningSum(), p.Stored(), p.Uncompared(), p.Err())
		}
	}
}
