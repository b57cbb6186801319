package door

import (
	"bytes"
	"context"
	"runtime/pprof"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestAnIdleClientHasNoGoroutine(t *testing.T) {
	var r *rig
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { r = newRig(t) })
	c := r.greet()
	r.until("no goroutine of this door reads", func() bool {
		var profile bytes.Buffer
		_ = pprof.Lookup("goroutine").WriteTo(&profile, 1)
		for stack := range bytes.SplitSeq(profile.Bytes(), []byte("\n\n")) {
			if bytes.Contains(stack, []byte(t.Name()+`"`)) && bytes.Contains(stack, []byte("door.(*conn).")) {
				return false
			}
		}
		return true
	})
	c.append(1, 100)
	if n := doortest.AppendsIn(<-r.servers[0].Bundles); n != 1 {
		t.Fatalf("the bundle has %d appends", n)
	}
	_ = c.Close()
	r.until("the door forgets the client", func() bool { return len(r.conns()) == 0 })
}

// holdQueries keeps the lock of the door's queries until the test ends. A read whose id is in use is refused with it held.
func (r *rig) holdQueries() {
	r.deafen()
	queries, held := r.door.upstream.Queries, make(chan struct{})
	queries.Read(nil, 1, &pb.Request{Body: readRequest.Body}, func([]byte) {})
	go queries.Read(nil, 1, &pb.Request{}, func([]byte) {
		close(held)
		<-r.t.Context().Done()
	})
	<-held
}

func TestAppendsAndRenewalsPassAReadThatWaits(t *testing.T) {
	r := newRig(t)
	reader, leaver, worker := r.greet(), r.greet(), r.greet()
	for range 3 { // by when the poller has them
		_, _, _ = reader.sync(), leaver.sync(), worker.sync()
	}
	r.holdQueries()
	reader.ask(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}})
	_ = leaver.Close()
	for seq := range wire.Seq(3) {
		worker.append(1+seq, 100)
		r.servers[0].Store(<-r.servers[0].Bundles)
		worker.expect(wire.TypeAcks)
	}
	worker.ask(doortest.Renewal(5, 1))
	r.servers[0].Confirm(r.servers[0].NextRenewals())
	worker.reply()
	if !(frame{kind: wire.TypeRequest, body: wire.AppendMessage(wire.AppendID(nil, 1), doortest.Renewal(5, 1))}).isQuick() {
		t.Error("a renewal would cost a goroutine")
	}
}
