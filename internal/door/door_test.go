package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

var (
	readRequest  = &pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}
	renewRequest = &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{}}}
)

func TestAFloodIsTurnedBackAndItsNeighbourIsNot(t *testing.T) {
	r := newRig(t)
	leader, flood, other := r.servers[0], r.greet(), r.greet()
	const frames = 100
	for i := range wire.Seq(frames) {
		flood.append(1+i, 1<<20)
	}
	refused := flood.sync()[wire.Busy]
	if taken := frames - refused; taken > 2*bundler.Budget>>20+1 || taken < bundler.Budget>>20 {
		t.Fatalf("the door took %d MiB from one connection", taken)
	}
	other.append(1, 100)
	if got := other.sync(); len(got) > 0 {
		t.Fatalf("the neighbour got %v", got)
	}

	// The flood's own renewals still pass, and each append that was taken is answered once.
	flood.ask(renewRequest)
	for renewed, stored := false, 0; !renewed || stored < frames-refused+1; {
		if e := <-leader.Bundles; e.Kind == wire.KindRenewals {
			renewed = true
		} else {
			stored += doortest.AppendsIn(e)
			leader.Store(e)
		}
	}
	for c, want := range map[*client]int{flood: frames - refused, other: 1} {
		r.until("all is confirmed", func() bool {
			want -= c.sync()[wire.Stored]
			return want == 0
		})
	}
	if left := r.door.bundler.Unanswered(); left != 0 {
		t.Errorf("%d bytes are left", left)
	}
}

// askForPages asks for more than the door would hold for one client, and waits until it has answered.
func askForPages(r *rig) (c *client, pages int) {
	c, pages = r.greet(), 2*maxUnread>>20
	for range pages {
		c.ask(readRequest)
	}
	c.ask(renewRequest)
	<-r.servers[0].Bundles
	r.until("every read is answered", func() bool { return r.places() == 0 })
	return c, pages
}

func TestASlowReaderIsRefusedPagesAndStaysConnected(t *testing.T) {
	r := newRig(t)
	c, pages := askForPages(r)
	codes := map[pb.Code]int{}
	for range pages {
		codes[c.reply().GetError().GetCode()]++
	}
	if len(codes) != 2 || codes[pb.Code_CODE_UNSPECIFIED] == 0 || codes[pb.Code_CODE_UNAVAILABLE] < pages/2 {
		t.Errorf("it got %v", codes)
	}
	if c.ask(readRequest); c.reply().GetRead() == nil {
		t.Error("it gets no page now that it has caught up")
	}
}

func TestAStuckClientDelaysNobodyAndIsDropped(t *testing.T) {
	r := newRig(t)
	stuck, _ := askForPages(r)
	other := r.greet()
	for _, c := range []*client{stuck, other} {
		c.append(1, 100)
		r.servers[0].Store(<-r.servers[0].Bundles)
	}
	other.expect(wire.TypeAcks)
	if other.ask(readRequest); other.reply().GetRead() == nil {
		t.Fatal("its neighbour got no page")
	}
	r.until("one is dropped", func() bool {
		r.pass(frameBeats)
		return len(r.conns()) == 1
	})
	other.sync()
}

func TestAConnectionThatStallsIsDroppedAndAnIdleOneIsNot(t *testing.T) {
	r := newRig(t)
	idle, halfway := r.greet(), r.greet()
	must(halfway.Write(wire.AppendFrame(nil, wire.TypeRequest, make([]byte, 100_000))[:50_000]))
	r.connect()
	must(r.connect().Write([]byte{wire.Version}))
	r.until("all are accepted", func() bool { return len(r.conns()) == 4 })

	r.pass(helloBeats)
	r.until("those with no hello are dropped", func() bool { return len(r.conns()) == 2 })
	r.until("the one with half a frame is dropped", func() bool {
		r.pass(frameBeats)
		return len(r.conns()) == 1
	})
	r.pass(frameBeats)
	idle.sync()
}

func TestAClientCannotSpeakAsANodeOrAnotherKey(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	for _, req := range []*pb.Request{
		{Body: &pb.Request_TrimMany{TrimMany: &pb.TrimMany{}}},
		{Body: &pb.Request_Archive{Archive: &pb.ArchiveChange{}}},
		{Body: &pb.Request_SetSteps{SetSteps: &pb.SetSteps{}}},
		{Body: &pb.Request_Compare{Compare: &pb.CompareRequest{}}},
		{Body: &pb.Request_Authenticate{Authenticate: &pb.AuthenticateRequest{}}},
		{Body: &pb.Request_MemberStatus{MemberStatus: &pb.StatusRequest{}}},
	} {
		if c.ask(req); c.reply().GetError().GetCode() != pb.Code_CODE_DENIED {
			t.Errorf("%v was let through", req)
		}
	}

	c.ask(&pb.Request{KeyId: 1, Body: &pb.Request_ListKeys{ListKeys: &pb.ListKeysRequest{}}})
	if id := c.reply().GetKey().GetId(); id != doortest.KeyID {
		t.Errorf("a query went out under key %d", id)
	}
	c.ask(&pb.Request{KeyId: 1, Body: renewRequest.Body})
	var commands pb.Commands
	if err := wire.ParseMessage((<-r.servers[0].Bundles).Body, &commands); err != nil || commands.Requests[0].KeyId != doortest.KeyID {
		t.Errorf("a command went out as %v: %v", &commands, err)
	}

	c.send(wire.TypeBundle, wire.AppendID(nil, 1))
	c.expect(wire.TypeError)
}

func TestAfterAFailoverOnlyTheNewLeaderAnswers(t *testing.T) {
	r := newRig(t)
	old, next, c := r.servers[0], r.servers[1], r.greet()
	c.ask(&pb.Request{Body: &pb.Request_PutRetention{PutRetention: &pb.RetentionRule{}}})
	first := <-old.Bundles
	r.lead(next, 2)
	if again := <-next.Bundles; again.Number != first.Number || string(again.Body) != string(first.Body) {
		t.Fatal("the new leader got another bundle")
	}
	answer := func(s *doortest.Server) {
		resp := &pb.Response{Body: &pb.Response_Key{Key: &pb.Key{Id: s.Member.Id}}}
		s.Out.SendCall(wire.TypeResults, first.Number, &pb.Responses{Responses: []*pb.Response{resp}})
	}
	answer(old)
	r.lead(old, 3) // follows that answer on its connection
	<-old.Bundles
	if c.sync(); r.conns()[0].unanswered.Load() != 1 {
		t.Fatal("the client was answered while a copy of its command could still commit")
	}
	answer(old)
	answer(old)
	if c.reply(); len(c.sync()) > 0 || r.conns()[0].unanswered.Load() != 0 {
		t.Error("it was answered twice")
	}
}

func TestQueriesLeaveAServerThatLags(t *testing.T) {
	r := newRig(t)
	c, slow, other := r.greet(), r.servers[0], r.servers[1]
	slow.Deaf.Store(true)
	read := &pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a"}}}
	c.ask(read)
	c.sync()
	<-other.Linked
	other.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Serving: true})
	r.until("the door has a choice", func() bool { return r.door.upstream.View().Reaches(other.Member.Id) })
	slow.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Leading: true, Serving: true, Lagging: true, Members: r.servers.Members()})
	for range 3 {
		if resp := c.reply(); resp.GetRead() == nil {
			t.Fatalf("a read gave %v", resp)
		}
		c.ask(read)
	}
}

func TestRenewalsDoNotWaitForEachOthersRoundTrips(t *testing.T) {
	r := newRig(t)
	c := r.greet()
	const entries = 4
	for session := range uint64(1 + (entries-1)*upstream.BundleWeight) {
		c.ask(doortest.Renewal(session, 1))
	}
	for range entries { // none is answered
		<-r.servers[0].Bundles
	}
}

func TestAGoClientsRepeatIsConfirmedWithoutComparing(t *testing.T) {
	r := newRig(t)
	leader, c := r.servers[0], r.greet()
	c.append(1, 100)
	e := <-leader.Bundles
	leader.Out.SendBytes(wire.TypeResults, e.Number, []byte{byte(wire.Repeated)})
	r.until("the Go client's repeat is confirmed", func() bool { return c.sync()[wire.Stored] == 1 })
}

func TestTheFirstClientLearnsThatItIsInACrowd(t *testing.T) {
	r := newRig(t)
	first := r.greet()
	for range 2 * wire.MinSpread / leaveEvery {
		r.greet()
		r.door.tellMore()
	}
	for range 2 * wire.MinSpread / leaveEvery / ToldInABeat {
		r.door.tellMore()
	}
	for welcome := new(pb.Welcome); int64(welcome.GetSpreadMs()) <= wire.MinSpread.Milliseconds(); {
		must(t, wire.ParseMessage(first.expect(wire.TypeWelcome), welcome))
	}
}

// The other tests let time pass without beats.
func TestTheDoorsOwnBeatsDropAClientThatSaysNoHello(t *testing.T) {
	r := newRig(t)
	c := r.connect()
	if _, err := c.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	r.until("the door has the client", func() bool { return len(r.conns()) == 1 })
	r.door.beats.Store(2*helloBeats - 1)
	r.door.onBeat()
	r.until("the door drops it", func() bool { return len(r.conns()) == 0 })
}
