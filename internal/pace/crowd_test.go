package pace

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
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
	*packet
	timeout int
	// sentAt is the time of its latest or next copy, and arrived says that one has passed the queue.
	sentAt  int
	arrived bool
}

// p99 returns that of the waits of the events that are due between the two times.
func (m crowdModel) p99(seed uint64, from, to int) int {
	const clients, meanRate, step, drain, cost = 200, 0.0125, 2, 3000, 90
	random := rand.New(rand.NewPCG(seed, 2))
	crowd, rates := make([]client, clients), make([]float64, clients)
	for i := range crowd {
		rates[i] = meanRate * (0.4 + 0.6*random.ExpFloat64())
	}
	var door Governor
	var queue []*crowdPacket
	var waits []int
	unanswered, due := map[*client][]*crowdPacket{}, 0
	arriving, answered, passes := map[int][]*crowdPacket{}, map[int][]*crowdPacket{}, 0.0
	for now := 0; now < to+drain; now += step {
		instant := origin.Add(time.Duration(now) * ms)
		for _, p := range answered[now] {
			p.arrived = true
			sent := unanswered[p.from]
			for ; len(sent) > 0 && sent[0].arrived; sent = sent[1:] {
				door.answer(sent[0].packet, 0, Crowd, instant)
				sent[0].land(instant)
				for _, b := range sent[0].batches {
					if at := int(b.dueAt.Sub(origin) / ms); at >= from && at < to {
						waits = append(waits, now-at)
					}
				}
			}
			if unanswered[p.from] = sent; len(sent) > 0 && sent[0].sentAt > now && slices.Contains(sent, p) {
				sent[0].sentAt, arriving[now] = now, append(arriving[now], sent[0])
			}
		}
		for i := range crowd {
			c := &crowd[i]
			if random.Float64() < step*rates[i] {
				if c.append(cost, instant, instant); now >= from && now < to { // one that is refused counts as never answered
					due++
				}
			}
			if sent := c.send(math.MaxInt, instant); sent != nil {
				p := &crowdPacket{packet: sent, timeout: 200, sentAt: now}
				arriving[now], unanswered[c] = append(arriving[now], p), append(unanswered[c], p)
			}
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
	waits = append(waits, slices.Repeat([]int{drain}, due-len(waits))...)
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
		"a network that drops most": {crowdModel{steady(0.33), 55, 3}, 4000, 10000, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var all []int
			for seed := range uint64(4) {
				all = append(all, c.p99(seed+1, c.from, c.to))
			}
			if t.Logf("%s: the p99s are %d ms", name, all); slices.Max(all) > c.most {
				t.Fail()
			}
		})
	}
}
