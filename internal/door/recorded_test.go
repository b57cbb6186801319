package door

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	pacing "github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

var update = flag.Bool("update", false, "write the recorded frames again")

const recordedFrames = "../../clients/conformance/testdata/frames.json"

// A recordedAppend is a batch, and the frame in which a client sends it first on a connection. Bytes are in base64.
type recordedAppend struct {
	Secret, Token, Seq, Mark uint64
	Shard                    uint32
	OfBlock                  bool
	Cursor                   string
	Events                   []wire.Item
	Frame                    []byte
}

// A recordedAnswer is a door's frame, and what it says.
type recordedAnswer struct {
	Says  string
	Frame []byte
}

// The Java client's tests check the same file, so a change of a format, or of when to send, fails there too until the client follows.
func TestRecordedFramesAreThoseOfToday(t *testing.T) {
	var lines []string
	add := func(name string, value any) {
		text, err := json.Marshal(map[string]any{name: value})
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, string(text))
	}
	add("hello", wire.AppendFrame(nil, wire.TypeHello, wire.AppendMessage(nil, &pb.Hello{Cluster: "hårbor", Key: "dp_key", Founding: 1<<63 + 5})))
	add("probe", wire.AppendFrame(nil, wire.TypeProbe, wire.AppendProbe(nil)))
	renewal := &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: &pb.Session{Secret: 77}, Number: 300}}}
	add("renewal", wire.AppendFrame(nil, wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, 9), renewal)))
	for _, a := range appendsToRecord() {
		add("append", a.coded())
	}
	pass := &pb.Pass{Ticket: bytes.Repeat([]byte{1}, 32), Key: bytes.Repeat([]byte{2}, 32), Permit: bytes.Repeat([]byte{3}, 44), Spare: &pb.Pass{Key: []byte{4}}}
	reply := wire.AppendMessage(wire.AppendID(nil, 9), &pb.Response{Body: &pb.Response_Update{Update: &pb.SessionUpdate{Version: 4}}, Pass: pass})
	add("pass", recordedAnswer{fmt.Sprintf("pass %x %x %x reply 9 1004", pass.Ticket, pass.Key, pass.Permit), wire.AppendFrame(nil, wire.TypeReply, reply)})
	for _, a := range answersToRecord() {
		add("answer", a)
	}
	for status := wire.Stored; status < wire.Unmarked; status++ {
		add("status", []any{int(status), status.String()})
	}
	for _, us := range []time.Duration{-5, 0, 249, 251, 1200, 82_000, 930_000, 931_000, 60_000_000} {
		add("trip", []any{us, wire.TripFor(us * time.Microsecond).Tag()})
	}
	add("steps", stepsToRecord())
	add("link", ownPausesToRecord())
	want := []byte("[\n" + strings.Join(lines, ",\n") + "\n]\n")
	if *update {
		if err := os.WriteFile(recordedFrames, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(recordedFrames); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is out of date (%v): run this test with -update, and then the Java client's tests", recordedFrames, err)
	}
}

// stepsToRecord has a sender try to send, and be answered, at random times. Each step is the µs, what happened and to what cost.
func stepsToRecord() (steps []string) {
	var s pacing.Sender
	var inFlight []int
	var now clock.Instant
	random := rand.New(rand.NewPCG(1, 2))
	s.Welcomed(40_000)
	s.Measured(5 * time.Millisecond)
	for range 600 {
		longest := []time.Duration{time.Millisecond, time.Millisecond, 40 * time.Millisecond, 40 * time.Millisecond, 3 * time.Second}[random.IntN(5)]
		now = now.Add(time.Duration(1+random.Int64N(longest.Microseconds())) * time.Microsecond)
		us, cost := time.Duration(now).Microseconds(), 1+random.IntN(50_000)
		if len(inFlight) > 0 && random.IntN(5) < 2 {
			c := wire.Credit{Bytes: random.IntN(150_000), Pause: time.Duration(max(random.IntN(60)-40, 0)) * time.Millisecond}
			s.Granted(c, now)
			s.Landed(inFlight[0], now)
			steps, inFlight = append(steps, fmt.Sprint(us, " answered ", inFlight[0], c.Bytes, c.Pause.Microseconds())), inFlight[1:]
		} else if may, _ := s.MaySend(now); may {
			s.Sent(cost, now)
			steps, inFlight = append(steps, fmt.Sprint(us, " sent ", cost)), append(inFlight, cost)
		} else {
			steps = append(steps, fmt.Sprint(us, " kept ", cost))
		}
	}
	return steps
}

// ownPausesToRecord has a sender's way fill, clear and grow. Each step is when an append was sent and answered, how long the door
// held it, the credit, and the pause that the sender then keeps. Times are in µs.
func ownPausesToRecord() (steps [][]int64) {
	var s pacing.Sender
	var distance, longest time.Duration
	now, random := clock.Instant(time.Hour), rand.New(rand.NewPCG(1, 2))
	upTo := func(d time.Duration) time.Duration {
		return time.Duration(1+random.Int64N(d.Microseconds())) * time.Microsecond
	}
	for step := range 300 {
		if step%15 == 0 {
			longest = []time.Duration{5, 90, 15, 400, 90, 90, 90, 90, 5, 400}[step/15%10] * time.Millisecond
			distance = []time.Duration{30, 30, 30, 30, 30, 30, 30, 30, 250, 250}[step/15%10] * time.Millisecond
		}
		held, credit := upTo(300*time.Millisecond), 4096
		switch random.IntN(60) {
		case 0:
			held = 0
		case 1:
			credit = 1 << 20
		case 2:
			now = now.Add(2 * time.Second)
		}
		sentAt := now
		s.MaySend(now)
		s.Sent(100, now)
		now = now.Add(held + distance + upTo(longest))
		s.Granted(wire.Credit{Bytes: credit}, now)
		s.Held(held)
		s.Answered(now.Sub(sentAt), now)
		s.Landed(100, now)
		_, resumeAt := s.MaySend(now)
		pause := max(resumeAt.Sub(now), 0)
		steps = append(steps, []int64{time.Duration(sentAt).Microseconds(), time.Duration(now).Microseconds(), held.Microseconds(), int64(credit), pause.Microseconds()})
		now = now.Add(pause.Truncate(time.Microsecond) + upTo(50*time.Millisecond))
	}
	return steps
}

func appendsToRecord() []recordedAppend {
	event := func(shard int, subject string, size int) wire.Item {
		return wire.Item{Shard: shard, Subject: subject, Data: bytes.Repeat([]byte{0xff, 0, 'a'}, size)[:size]}
	}
	all := []recordedAppend{
		{Events: []wire.Item{event(0, "", 0)}},
		{Secret: 1<<64 - 1, Shard: 1<<32 - 1, Token: 1<<53 - 1, Seq: 1 << 52, Mark: 1<<64 - 2, Events: []wire.Item{event(0, "", 200)}},
		{Cursor: strings.Repeat("c", wire.MaxCursorBytes), Events: []wire.Item{event(0, "påke", 127), event(0, "", 128), event(0, strings.Repeat("s", wire.MaxSubjectBytes), 0)}},
		{Cursor: "alone"},
		{Cursor: "alone", OfBlock: true, Mark: 9},
		{Cursor: "parts", OfBlock: true, Events: []wire.Item{event(4, "", 1), event(4, "parcel", 2), event(300, "", 130), event(4, "", 0)}},
	}
	for _, size := range []int{2, 3, 6, 7, 30, 31, 32, 63, 76} { // a save's sum takes its bytes by 32, 8, 4 and 1
		all = append(all, recordedAppend{Cursor: strings.Repeat("c", size), OfBlock: true, Events: []wire.Item{event(1, "", size)}})
	}
	return all
}

// coded goes the way of a batch that came over gRPC, since a client may repeat a batch either way.
func (a recordedAppend) coded() recordedAppend {
	a.Secret, a.Token, a.Seq = max(a.Secret, 77), max(a.Token, 3), max(a.Seq, 10)
	b := Batch{Append: wire.Append{Secret: wire.Secret(a.Secret), Shard: wire.ShardID(a.Shard), Token: wire.Token(a.Token), Seq: wire.Seq(a.Seq), Cursor: []byte(a.Cursor)}}
	if a.OfBlock || len(a.Events) == 0 {
		b.Save, b.Items = 1, a.Events
	} else {
		for _, e := range a.Events {
			b.Messages = append(b.Messages, wire.Message{Subject: e.Subject, Data: e.Data})
		}
	}
	var t bundler.Tagged
	b.code(&t, nil, wire.BindingOf(nil))
	t.Secret, t.Size = b.Secret, uint32(len(t.Coded))
	item := wire.AppendTagged(wire.ErasureMark(a.Mark).AppendTo(nil), wire.UnknownTrip.Tag()|1, &t.Append)
	a.Frame = wire.AppendFrame(nil, wire.TypeAppends, append(item, t.Coded...))
	return a
}

func answersToRecord() (all []recordedAnswer) {
	add := func(t wire.Type, body []byte, says ...any) {
		all = append(all, recordedAnswer{strings.TrimSpace(fmt.Sprintln(says...)), wire.AppendFrame(nil, t, body)})
	}
	welcome := &pb.Welcome{Cluster: "c", Doors: []string{"a:1", "b:1"}, SlotSets: []byte{0, 1, 200}, Founding: 7, Zones: map[string]string{"a:1": "z"},
		FirstCredit: 4096, DoorName: "9f", Self: "a:1", Slow: []string{"b:1"}, SpreadMs: 2500, Revocations: &pb.Revocations{Revoked: []string{"1/x"}}}
	add(wire.TypeWelcome, wire.AppendMessage(nil, welcome), "welcome", "9f", "0001c8", 4096, 0)
	welcome.Slow = append(welcome.Slow, "a:1")
	add(wire.TypeWelcome, wire.AppendMessage(nil, welcome), "welcome", "9f", "0001c8", 4096, 2500)
	add(wire.TypeWelcome, nil, "welcome", "", "", 64<<10, 0)
	add(wire.TypeError, wire.AppendMessage(nil, pb.Errorf(pb.Code_CODE_DENIED, "no")), "error", pb.Code_CODE_DENIED, "no")
	for _, c := range []wire.Credit{{Set: 200, Bytes: 9}, {Bytes: wire.MaxCredit + 1, Mark: 1<<64 - 1}, {Set: 1, Pause: 1500 * time.Microsecond}, {Mark: 5, Pause: time.Hour}} {
		read, _ := wire.ParseCredit(c.AppendTo(nil))
		add(wire.TypeCredit, c.AppendTo(nil), "credit", read.Set, read.Bytes, read.Mark, read.Pause.Microseconds())
	}
	add(wire.TypeHeld, wire.AppendHeld(nil, time.Hour), "held", time.Hour.Microseconds())
	acks := wire.Ack{Tag: 2, Shard: 3, Token: 4, Seq: wire.SaveSeq(5), Status: wire.SetStopped}.AppendTo(wire.Ack{Tag: 1 << 31, Shard: 1 << 31, Token: 1 << 52, Seq: 6, Status: wire.Stored}.AppendTo(nil))
	add(wire.TypeAcks, acks, "ack", 1<<31, 1<<31, 1<<52, 6, int(wire.Stored), "ack", 2, 3, 4, wire.SaveSeq(5), int(wire.SetStopped))
	for _, p := range []wire.Probed{{HasLeader: true}, {HoldsAppends: true}, {Receiving: true}, {LeaderIsLate: true}} {
		add(wire.TypeProbed, p.AppendTo(nil), "probed", p.HasLeader, p.HoldsAppends, p.Receiving, p.LeaderIsLate)
	}
	reply, pieces := wire.AppendID(nil, 1<<40), ""
	for _, piece := range []*pb.SessionUpdate{{Version: 4}, {HoldMs: 8000}} {
		reply = wire.AppendMessage(reply, &pb.Response{Body: &pb.Response_Update{Update: piece}})
		pieces += fmt.Sprintf("%x", wire.AppendMessage(nil, piece))
		add(wire.TypeReply, reply, "reply", 1<<40, pieces)
	}
	add(wire.TypeReply, append(wire.AppendID(nil, 2), wire.Failure(pb.Code_CODE_SESSION_ENDED, "over")...), "reply", 2, pb.Code_CODE_SESSION_ENDED)
	notices := wire.Notice{Secret: 3, Version: wire.SessionEnded}.AppendTo(wire.Notice{Secret: 1 << 62, Version: 2}.AppendTo(nil))
	add(wire.TypeNotices, notices, "notice", 1<<62, 2, "notice", 3, uint64(wire.SessionEnded))
	add(wire.TypePeer-1, []byte("of a later release"))
	return all
}
