// Package sim runs a whole cluster and its workers in one goroutine, from one seed.
//
// The code under test is the production code: the consensus core, the log on an in-memory disk, the
// state machine, the lanes, the client's core, and the cores of a door's pipeline, the leader's steward and a storage node.
// The simulation supplies what they leave out: time, the network, and what carries out their decisions. A ledger outside
// all processes checks the promises at every step. After the faults, everything is healed and must
// make progress.
package sim

import (
	"container/heap"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"time"
)

// world is everything in one run.
type world struct {
	rand  *rand.Rand
	now   time.Duration // true time, which no process can read
	queue eventQueue
	order uint64

	// fingerprint covers the time of every event and every committed entry, to show that a replay is exact.
	fingerprint   uint64
	trace         io.Writer // may be nil
	traceMessages bool
	counts        map[string]int

	setup   setup
	net     network
	ledger  *ledger
	servers []*server // by id, from 1; removed ones too
	workers []*worker
	admin   *operator

	healed bool // the faults are over
	quiet  bool // workers begin no more appends
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.order++
	heap.Push(&w.queue, &event{w.now + d, w.order, do})
}

// storm is far more events than ever wait, or fall on one instant, unless they breed.
const storm = 50_000

// run lets d of true time pass.
func (w *world) run(d time.Duration) {
	end, atOnce := w.now+d, 0
	for len(w.queue) > 0 && w.queue[0].at <= end {
		e := heap.Pop(&w.queue).(*event)
		if atOnce++; e.at > w.now {
			atOnce = 0
		}
		if atOnce > storm || len(w.queue) > storm {
			w.failf("a storm: %d events wait, and %d fell on this instant\n%s", len(w.queue), atOnce, w.describeServers())
		}
		w.now = e.at
		w.mix(uint64(e.at))
		e.do()
	}
	w.now = end
}

// await runs until missing returns "", and fails with what it says if that takes longer than healLimit.
func (w *world) await(missing func() string) {
	for end := w.now + healLimit; missing() != ""; w.run(10 * time.Millisecond) {
		if w.now >= end {
			w.failf("no progress in %v: %s\n%s", healLimit, missing(), w.describeServers())
		}
	}
}

func (w *world) mix(v uint64) { w.fingerprint = (w.fingerprint ^ v) * 0x100000001b3 }

func digest(b []byte) uint64 {
	h := fnv.New64a()
	h.Write(b)
	return h.Sum64()
}

// violation is what failf panics with.
type violation string

func (w *world) failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) check(err error, doing string) {
	if err != nil {
		w.failf("%s: %v", doing, err)
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) traceMessage(who any, verb string, message any) {
	if w.traceMessages {
		w.tracef("%v: %s %+v", who, verb, message)
	}
}

// note counts something that a set of seeds should reach, and traces it.
func (w *world) note(what string, who any) {
	w.counts[what]++
	w.tracef("%v: %s", who, what)
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.rand.Int64N(int64(hi-lo)+1))
}

// skewed returns a duration up to hi, with short ones as likely as long ones on a log scale.
func (w *world) skewed(hi time.Duration) time.Duration { return w.between(0, hi>>w.rand.IntN(8)) }

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }
