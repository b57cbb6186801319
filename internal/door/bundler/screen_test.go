package bundler

import (
	"bytes"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestALateAppendOfErasedEventsIsAnsweredAndNotStored(t *testing.T) {
	s, servers := start(t)
	s.OnTopology(&pb.Topology{Term: 2, Layout: &pb.Layout{Erasure: 7, Sets: []*pb.Layout_Set{{}}}})
	answers := make(chan []byte, 1)
	from := &Caller{OnAcks: func(acks []wire.Ack) {
		var statuses []byte
		for _, ack := range acks {
			statuses = append(statuses, byte(ack.Seq), byte(ack.Status))
		}
		answers <- statuses
	}}
	offer := func(seqs ...wire.Seq) {
		var appends []Tagged
		for _, seq := range seqs {
			appends = append(appends, Tagged{Append: wire.Append{Secret: 5, Token: 1, Seq: seq, Count: 1}, Coded: wire.AppendEvent(nil, []byte{byte(seq)})})
		}
		if refused := s.Offer(0, from, appends); refused != 0 {
			t.Fatal(refused)
		}
	}
	const kept = doortest.FirstKept

	offer(1, kept, 2, kept+1)
	entry := <-servers[0].Bundles
	var b wire.Bundle
	if err := b.Parse(entry.Body); err != nil {
		t.Fatal(err)
	}
	if events, _ := b.Events(nil); !bytes.Equal(events, []byte{1, kept, 1, kept + 1}) || b.Appends[1].Secret != 5 || entry.PredatesErasure(7) > 0 {
		t.Fatalf("the leader got %+v, with the events %v", b.Appends, events)
	}
	if got := <-answers; !bytes.Equal(got, []byte{1, byte(wire.Repeated), 2, byte(wire.Repeated)}) {
		t.Errorf("the first numbers and statuses are %v", got)
	}
	servers[0].Store(entry)
	if got := <-answers; !bytes.Equal(got, []byte{kept, byte(wire.Stored), kept + 1, byte(wire.Stored)}) {
		t.Errorf("the other numbers and statuses are %v", got)
	}

	offer(3)
	if got := <-answers; !bytes.Equal(got, []byte{3, byte(wire.Repeated)}) || len(servers[0].Bundles) > 0 {
		t.Errorf("the statuses are %v, and the leader got %d bundles", got, len(servers[0].Bundles))
	}

	for range time.Hour / wire.Beat {
		s.OnBeat()
	}
	offer(4)
	select {
	case <-servers[0].Bundles:
		t.Error("an append that came an hour late was stored")
	case got := <-answers:
		if !bytes.Equal(got, []byte{4, byte(wire.Repeated)}) {
			t.Errorf("an hour later, the statuses are %v", got)
		}
	}
}
