package holder

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of a crowd of clients whose packets share one queue on the way to their door. Times are in milliseconds.
type crowdModel struct {
	// capacity is the packets that the queue passes at a time, as a share of the events that are offered.
	capacity func(now int) float64
	// dropsFrom is the length from which the queue drops packets, or 0. TCP sends those again after a timeout, or once a later one has arrived.
	dropsFrom float64
	jitter    float64 // the mean of what each trip takes besides
}

type crowdPacket struct {
	from    *harness
	acks    []wire.Ack
	timeout int
	// sentAt is the time of its latest or next copy, and arrived says that one has passed the queue.
	sentAt  int
	arrived bool
}

// p99 returns that of the waits of the events that are due between the two times.
func (m crowdModel) p99(t *testing.T, from, to int) int {
	const clients, meanRate, step, drain = 200, 0.0125, 2, 3000
	random := rand.New(rand.NewPCG(1, 2))
	crowd, leases, rates := make([]*harness, clients), make([]*Lease, clients), make([]float64, clients)
	for i := range crowd {
		crowd[i] = newHarness(t)
		crowd[i].core.rand = random
		leases[i], rates[i] = crowd[i].acquire("a"), meanRate*(0.4+0.6*random.ExpFloat64())
	}
	var queue []*crowdPacket
	var waits []int
	unanswered := map[*harness][]*crowdPacket{}
	arriving, answered, passes := map[int][]*crowdPacket{}, map[int][]*crowdPacket{}, 0.0
	for now := 0; now < to+drain; now += step {
		for _, p := range answered[now] {
			p.arrived = true
			h, sent := p.from, unanswered[p.from]
			for ; len(sent) > 0 && sent[0].arrived; sent = sent[1:] {
				_ = h.core.Frame(wire.TypeHeld, wire.AppendHeld(nil, 0))
				h.ack(wire.Stored, sent[0].acks...)
			}
			if unanswered[h] = sent; len(sent) > 0 && sent[0].sentAt > now && slices.Contains(sent, p) {
				sent[0].sentAt, arriving[now] = now, append(arriving[now], sent[0])
			}
		}
		for i, h := range crowd {
			if random.Float64() < step*rates[i] {
				tag := 0
				if now >= from && now < to {
					waits = append(waits, -now)
					tag = len(waits)
				}
				_ = leases[i].Append(uint64(tag), nil, [][]byte{nil}) // one that is refused counts as never answered
			}
			if len(h.appends) > 0 {
				p := &crowdPacket{from: h, acks: h.copies(), timeout: 200, sentAt: now}
				arriving[now], unanswered[h] = append(arriving[now], p), append(unanswered[h], p)
			}
			for _, a := range h.answers {
				if a.Tag > 0 {
					waits[a.Tag-1] += now
				}
			}
			for _, r := range takeAll(h, (*pb.Request).GetRenew) {
				h.reply(r, testHold)
			}
			h.answers = h.answers[:0]
			h.pass(step * time.Millisecond)
		}
		rate := m.capacity(now) * clients * meanRate
		for _, i := range random.Perm(len(arriving[now])) {
			switch p := arriving[now][i]; {
			case p.sentAt != now:
			case m.dropsFrom > 0 && float64(len(queue)) > m.dropsFrom*rate:
				p.sentAt, p.timeout = now+p.timeout, 2*p.timeout
				arriving[p.sentAt] = append(arriving[p.sentAt], p)
			default:
				queue = append(queue, p)
			}
		}
		for passes = min(passes, 1) + step*rate; passes >= 1 && len(queue) > 0; passes, queue = passes-1, queue[1:] {
			at := now + step*(1+int(random.ExpFloat64()*m.jitter/step))
			answered[at] = append(answered[at], queue[0])
		}
	}
	for i, wait := range waits {
		if wait < 0 {
			waits[i] = drain
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

func TestACrowdIsPacedThroughAnOverloadAndNoLonger(t *testing.T) {
	steady := func(share float64) func(int) float64 { return func(int) float64 { return share } }
	dipUntil4s := func(now int) float64 {
		if now > 1000 && now < 4000 {
			return 0.15
		}
		return 1.4
	}
	for name, c := range map[string]struct {
		crowdModel
		from, to, most int
	}{
		"jitter":                    {crowdModel{steady(1.5), 0, 10}, 2000, 7000, 75},
		"2 s after a deep overload": {crowdModel{dipUntil4s, 0, 10}, 6000, 9000, 250},
		"a door short of CPU":       {crowdModel{steady(0.33), 0, 3}, 4000, 10000, 500},
		"a network that drops":      {crowdModel{steady(0.5), 55, 3}, 4000, 10000, 500},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p99 := c.p99(t, c.from, c.to)
			if t.Logf("the p99 is %d ms", p99); p99 > c.most {
				t.Fail()
			}
		})
	}
}
