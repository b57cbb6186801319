package holder

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	testLease = 10 * time.Second
	testHold  = 9 * time.Second

	// These are the chooser's times, which the manual promises.
	firstProbeAfter, trickle, recheckAfter = 40 * time.Millisecond, 800 * time.Millisecond, 100 * time.Millisecond
	outageAfter, stuckAfter, longestDelay  = 450 * time.Millisecond, 4 * time.Second, 4 * time.Second
	firstPathBackoff, sweepEvery           = 2 * time.Second, time.Second
)

// harness plays the door and the service, by hand, for one session.
type harness struct {
	waiter any
	testing.TB
	core        *Core
	session     *Session
	boot        clock.Instant
	version     uint64
	unreachable bool

	requests []sentRequest
	appends  []wire.Ack // as they would be answered, but for the status
	probes   int
	probing  bool
	answers  []Answer
	events   []Event
}

type sentRequest struct {
	id uint64
	*pb.Request
	onPath bool
}

func (h *harness) SendRequest(id uint64, r *pb.Request) {
	h.requests = append(h.requests, sentRequest{id, r, false})
}
func (h *harness) Waiter(*Lease) any { return h.waiter }

func (*harness) NewLease(*Session) *Lease { return new(Lease) }
func (h *harness) SendProbe()             { h.probes, h.probing = h.probes+1, true }
func (h *harness) Unreachable() bool      { return h.unreachable }
func (h *harness) Answered(a Answer)      { h.answers = append(h.answers, a) }
func (h *harness) Happened(e Event)       { h.events = append(h.events, e) }

func (h *harness) SendAppend(item []byte) {
	var a wire.Append
	tag, _, _, err := wire.ParseTagged(item, &a)
	if err != nil {
		h.Fatal(err)
	}
	h.appends = append(h.appends, wire.Ack{Tag: tag &^ wire.TripBits, Shard: a.Shard, Token: a.Token, Seq: a.Seq})
}

func newHarness(t testing.TB) *harness {
	h := &harness{TB: t, boot: clock.Instant(time.Hour)}
	h.core = New(h, rand.New(rand.NewPCG(1, 2)))
	h.pass(0)
	h.core.Connected()
	h.session = h.core.Open(7, testLease, "worker", nil)
	h.reply(take(h, (*pb.Request).GetOpenSession), testHold)
	return h
}

// pass moves the clock, stopping wherever the core has asked to be woken.
func (h *harness) pass(d time.Duration) {
	end := h.boot.Add(d)
	for at, due := h.core.Wake(); due && at <= end; at, due = h.core.Wake() {
		h.boot = max(h.boot, at)
		h.core.Advance(h.boot)
	}
	h.boot = end
	h.core.Advance(end)
}

// takeAll removes and returns the requests of one kind.
func takeAll[B any](h *harness, body func(*pb.Request) *B) (taken []sentRequest) {
	h.pass(0)
	h.requests = slices.DeleteFunc(h.requests, func(r sentRequest) bool {
		if body(r.Request) != nil {
			taken = append(taken, r)
		}
		return body(r.Request) != nil
	})
	return taken
}

// take is takeAll that returns the latest, of which there must be one.
func take[B any](h *harness, body func(*pb.Request) *B) sentRequest {
	h.Helper()
	taken := takeAll(h, body)
	if len(taken) == 0 {
		h.Fatalf("no %T was sent", new(B))
	}
	return taken[len(taken)-1]
}

func (h *harness) reply(r sentRequest, hold time.Duration, changes ...*pb.Change) {
	h.respond(r, &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{
		Session: &pb.Session{Secret: 7, Opened: 1}, Version: h.version, Changes: changes, HoldMs: uint32(hold.Milliseconds()),
	}}})
}

// respond answers a request the way that it came.
func (h *harness) respond(r sentRequest, response *pb.Response) {
	if !r.onPath {
		h.core.Reply(r.id, response)
		return
	}
	h.core.PathReply(datagram.Reply{Frames: datagram.AppendFrame(nil, wire.TypeReply, func(b []byte) []byte { return wire.AppendMessage(wire.AppendID(b, r.id), response) })})
}

// probed answers a probe for a door that holds none of the connection's appends.
func (h *harness) probed(hasLeader bool) { h.probedWith(wire.Probed{HasLeader: hasLeader}) }

func (h *harness) probedWith(answer wire.Probed) {
	h.probing = h.probing && answer.Receiving
	h.core.probed(answer)
}

// change makes the next change at the service. Shards have names of one letter.
func (h *harness) change(kind pb.Change_Kind, shard string, token uint64) *pb.Change {
	h.version++
	return &pb.Change{Version: h.version, Kind: kind, Shard: shard, ShardId: uint32(shard[0]), Slot: uint32(shard[0]), Token: token, Next: 1}
}

func (h *harness) acquire(shard string) *Lease {
	h.Helper()
	h.session.Acquire(shard, true, nil)
	h.reply(take(h, (*pb.Request).GetAcquire), 0, h.change(pb.Change_KIND_GRANTED, shard, 1))
	return h.events[len(h.events)-1].Lease
}

// send appends n batches of one event, and returns the copies that went out.
func (h *harness) send(l *Lease, n int) []wire.Ack {
	h.Helper()
	for range n {
		if err := l.Append(0, nil, [][]byte{[]byte("event")}); err != nil {
			h.Fatal(err)
		}
	}
	return h.copies()
}

func (h *harness) copies() (sent []wire.Ack) {
	sent, h.appends = h.appends, nil
	return sent
}

func (h *harness) ack(status wire.Status, copies ...wire.Ack) {
	for _, a := range copies {
		a.Status = status
		h.core.Ack(a)
	}
}

func (h *harness) settle(ended bool, end uint64) {
	h.Helper()
	h.core.Reply(take(h, (*pb.Request).GetSettle).id, &pb.Response{Body: &pb.Response_Settle{Settle: &pb.SettleResponse{
		Settlements: []*pb.Settlement{{Ended: ended, End: end}},
	}}})
}

func (h *harness) count(kind Kind) (n int) {
	for _, e := range h.events {
		if e.Kind == kind {
			n++
		}
	}
	return n
}

func (h *harness) wantOutcomes(want ...Outcome) {
	h.Helper()
	var got []Outcome
	for i, a := range h.answers {
		if got = append(got, a.Outcome); a.Seq != wire.Seq(i+1) {
			h.Fatalf("answer %d is about number %d", i+1, a.Seq)
		}
	}
	h.want("the outcomes", slices.Equal(got, want), got)
}

func (h *harness) want(what string, ok bool, got ...any) {
	h.Helper()
	if !ok {
		h.Fatalf("wrong: %s %v", what, got)
	}
}
