package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// TestRandomHistories runs holders with clocks at the edges of the drift bound, over a network that
// loses, delays and repeats. The model judges every entry, no two holders may believe in one shard at
// one real instant, and a machine loaded from a recent snapshot must do the same as the original.
func TestRandomHistories(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { newWorld(t, seed, seen).run(6000) })
	}
	for _, what := range []string{"KIND_GRANTED", "KIND_RECALLED", "KIND_REVOKED", "KIND_BUSY", "KIND_REFUSED", "KIND_WITHDRAWN",
		"stored", "repeated", "out of order", "fenced", "conflict", "cursor required", "believed"} {
		if seen[what] == 0 && len(seen) > 0 {
			t.Errorf("no history had %q", what)
		}
	}
	t.Log(seen)
}

type world struct {
	*rig
	*rand.Rand
	model      *model
	now        time.Duration // real time
	lastTick   time.Duration
	leaderRate float64
	holders    []*holder
	flying     []message
	secrets    uint64
	poolSize   uint32
}

type message struct {
	due     time.Duration
	deliver func()
}

// holder follows the rules for clients, but acts at random.
type holder struct {
	secret                       uint64
	id                           *pb.Session
	lease                        time.Duration
	rate                         float64
	until                        time.Duration // the real instant at which its clock reaches its deadline
	cutUntil                     time.Duration
	have, counter, number, heard uint64
	unanswered                   map[uint64]proto.Message // by counter
	leases                       map[wire.ShardID]*pb.Change
}

func newWorld(tb testing.TB, seed uint64, seen map[string]int) *world {
	w := &world{rig: newRig(tb), Rand: rand.New(rand.NewPCG(seed, 0)), leaderRate: 1.1, poolSize: 7}
	w.model = &model{tb: tb, m: w.m, sessions: map[uint64]*modelSession{}, streams: map[wire.ShardID]*modelStream{}, seen: seen}
	w.must(&pb.PoolSpec{Name: "p", Shards: w.poolSize, Block: 1 + w.Uint32N(3), RebalanceDelayMs: 200})
	for range 5 {
		w.holders = append(w.holders, &holder{})
	}
	return w
}

func (w *world) run(steps int) {
	for range steps {
		w.now += time.Duration(w.IntN(20)) * time.Millisecond
		w.deliver()
		w.checkBeliefs()
		switch n := w.IntN(100); {
		case n < 15:
			w.tick()
		case n < 25:
			w.commit(dealEntry)
		case n < 27:
			w.operate()
		case n < 28:
			w.twin = reload(w.tb, snapshotOf(w.m))
		default:
			w.act(w.holders[w.IntN(len(w.holders))])
		}
		checkBlocks(w.tb, w.m)
		w.model.checkSettle(wire.ShardID(w.IntN(w.m.Shards())))
	}
	if w.twin != nil && !bytes.Equal(snapshotOf(w.m), snapshotOf(w.twin)) {
		w.tb.Fatal("the loaded machine ended in another state")
	}
	w.deal()
}

func (w *world) commit(entry []byte) {
	w.apply(entry)
	w.model.notices(&w.out)
}

func (w *world) tick() {
	d := min(time.Duration(float64(w.now-w.lastTick)*w.leaderRate), wire.TickCap)
	w.lastTick, w.model.now = w.now, w.model.now+d
	w.commit(wire.TickEntry(d))
}

// fly delivers a message any number of times, mostly once and soon.
func (w *world) fly(h *holder, deliver func()) {
	for copies := []int{0, 1, 1, 1, 1, 1, 1, 2, 3}[w.IntN(9)]; copies > 0 && w.now >= h.cutUntil; copies-- {
		delay := []time.Duration{0, 0, 0, 0, 0, 50, 300, 4000}[w.IntN(8)] * time.Millisecond
		w.flying = append(w.flying, message{w.now + time.Duration(w.Float64()*float64(delay)), deliver})
	}
}

func (w *world) deliver() {
	for {
		i := slices.IndexFunc(w.flying, func(m message) bool { return m.due <= w.now })
		if i < 0 {
			return
		}
		deliver := w.flying[i].deliver
		w.flying = slices.Delete(w.flying, i, i+1)
		deliver()
	}
}

func (w *world) command(body proto.Message) *pb.Response {
	r := request(body)
	response := w.do(r)[0]
	w.model.command(r, response)
	w.model.notices(&w.out)
	return response
}

func (w *world) send(h *holder, body proto.Message) {
	sent, secret := w.now, h.secret
	w.fly(h, func() {
		response := w.command(body)
		// Pages may be short, so that a worker sees a grant without the revocation after it.
		if u := response.GetUpdate(); u != nil && w.IntN(4) == 0 {
			u.Changes = u.Changes[:w.IntN(len(u.Changes)+1)]
		}
		w.fly(h, func() {
			if h.secret == secret {
				h.hear(body, response, sent)
			}
		})
	})
}

func (h *holder) hear(body proto.Message, response *pb.Response, sent time.Duration) {
	if response.GetError().GetCode() == pb.Code_CODE_SESSION_ENDED {
		*h = holder{}
	}
	u := response.GetUpdate()
	if u == nil || (h.id != nil && h.id.Opened != u.Session.Opened) {
		return
	}
	h.id = u.Session
	for _, c := range u.Changes {
		if c.Version != h.have+1 {
			continue
		}
		switch h.have++; c.Kind {
		case pb.Change_KIND_GRANTED:
			h.leases[wire.ShardID(c.ShardId)] = proto.CloneOf(c)
		case pb.Change_KIND_REVOKED:
			delete(h.leases, wire.ShardID(c.ShardId))
		}
	}
	switch r := body.(type) {
	case *pb.RenewRequest:
		h.heard = max(h.heard, r.Number)
	case countedRequest:
		delete(h.unanswered, r.GetCounter())
	}
	if h.have >= u.Version && u.HoldMs > 0 {
		h.until = max(h.until, sent+time.Duration(float64(u.HoldMs)/h.rate*float64(time.Millisecond)))
	}
}

func (w *world) checkBeliefs() {
	believed := map[wire.ShardID]bool{}
	for _, h := range w.holders {
		for id := range h.leases {
			if w.now >= h.until {
				break
			}
			// Stronger than looking for two believers: nobody believes in a token once there is a later one.
			if believed[id] || wire.Token(h.leases[id].Token) < w.model.stream(id).token {
				w.tb.Fatalf("at %v, a holder still believes in %v", w.now, h.leases[id])
			}
			believed[id] = true
			w.model.seen["believed"]++
		}
	}
}

func (w *world) operate() {
	id := wire.ShardID(w.IntN(w.m.Shards()))
	switch w.IntN(6) {
	case 0:
		w.poolSize += w.Uint32N(2)
		w.command(&pb.PoolSpec{Name: "p", Shards: w.poolSize, MaxPerWorker: 3 * w.Uint32N(4), RebalanceDelayMs: 200})
	case 1:
		w.command(&pb.TrimMany{ShardIds: []uint32{uint32(id)}, Before: []uint64{w.Uint64N(20)}})
	case 2: // a new leader, which measures afresh
		w.lastTick, w.leaderRate = w.now, []float64{0.9, 1.1, 1.1}[w.IntN(3)]
		w.commit(nil)
	default:
		w.command(&pb.RevokeRequest{Shard: string(w.m.AppendName(nil, id)), Token: uint64(w.model.stream(id).token)})
	}
}

func (w *world) act(h *holder) {
	if h.secret == 0 {
		w.secrets++
		*h = holder{secret: w.secrets, lease: time.Duration(1+w.IntN(2)) * time.Second, rate: []float64{0.9, 0.9, 1.1}[w.IntN(3)],
			unanswered: map[uint64]proto.Message{}, leases: map[wire.ShardID]*pb.Change{}}
	}
	if h.id == nil {
		w.send(h, &pb.OpenSessionRequest{Secret: h.secret, LeaseMs: uint32(h.lease.Milliseconds())})
		return
	}
	counted := func(body proto.Message) {
		h.counter++
		h.unanswered[h.counter] = body
		w.send(h, body)
	}
	names := []string{string(rune('a' + w.IntN(4)))}
	var lease *pb.Change
	if ids := slices.Sorted(maps.Keys(h.leases)); len(ids) > 0 {
		lease = h.leases[ids[w.IntN(len(ids))]]
	}
	switch n := w.IntN(200); {
	case n < 60:
		h.number++
		w.send(h, &pb.RenewRequest{Session: h.id, Number: h.number, Heard: h.heard, Have: h.have})
	case n < 90:
		for _, counter := range slices.Sorted(maps.Keys(h.unanswered)) {
			w.send(h, h.unanswered[counter])
		}
	case n < 110:
		counted(&pb.AcquireRequest{Session: h.id, Counter: h.counter + 1, Have: h.have, Shards: names, Wait: w.IntN(2) == 0})
	case n < 115:
		counted(&pb.ReleaseRequest{Session: h.id, Counter: h.counter + 1, Have: h.have, Withdraw: names})
	case n < 125:
		counted(&pb.JoinPoolRequest{Session: h.id, Counter: h.counter + 1, Have: h.have, Pool: "p", Leave: w.IntN(4) == 0})
	case n < 128:
		h.cutUntil = w.now + time.Duration(w.IntN(3000))*time.Millisecond
	case n < 129:
		w.send(h, &pb.CloseSessionRequest{Session: h.id})
		*h = holder{}
	case lease == nil:
	case n < 150:
		delete(h.leases, wire.ShardID(lease.ShardId))
		counted(&pb.ReleaseRequest{Session: h.id, Counter: h.counter + 1, Have: h.have, Leases: []*pb.LeaseRef{{ShardId: lease.ShardId, Token: lease.Token}}})
	default:
		w.appendUnder(h, lease)
	}
}

func (w *world) appendUnder(h *holder, lease *pb.Change) {
	a := wire.Append{Secret: wire.Secret(h.secret), Shard: wire.ShardID(lease.ShardId), Token: wire.Token(lease.Token),
		Seq: wire.Seq(lease.Next - uint64(one(w.IntN(10) == 0))), Count: 1 + w.Uint32N(3)}
	if w.IntN(10) > 0 {
		a.Cursor = []byte(strings.Repeat(string(rune('a'+w.IntN(26))), 1+w.IntN(wire.MaxCursorBytes)))
	}
	if w.IntN(20) == 0 {
		a.Secret = wire.Secret(w.holders[w.IntN(len(w.holders))].secret)
	} else {
		lease.Next += uint64(a.Count)
	}
	w.fly(h, func() {
		w.apply(bundleEntry(a))
		w.model.append(a, w.out.Statuses[0])
	})
}
