package nodesim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// tell runs a scripted story on calm clusters of 3 and of 5 servers, with a gateway. Only datagrams are lost and delayed.
// The ledger checks every answer, as it does in a search.
func tell(t *testing.T, story func(w *world, d dice)) { tellWithWindows(t, 1<<20, story) }

func tellWithWindows(t *testing.T, windowBytes int, story func(w *world, d dice)) {
	tellWith(t, func(s *setup) { s.WindowBytes = windowBytes }, story)
}

// tellTwice also runs a story with no trouble for the datagrams of appends, so that it knows where each append has been.
func tellTwice(t *testing.T, story func(w *world, d dice)) {
	tellEach(t, []float64{1, 0}, func(*setup) {}, story)
}

func tellWith(t *testing.T, change func(*setup), story func(w *world, d dice)) {
	tellEach(t, []float64{1}, change, story)
}

func tellEach(t *testing.T, pathTroubles []float64, change func(*setup), story func(w *world, d dice)) {
	const seeds = 4
	if run, isChild := childSeed(t); isChild {
		seed := run % seeds
		s := setup{Servers: 3 + 2*int(seed%2), Gateways: 1, Latency: time.Millisecond, Sync: time.Millisecond, SocketBytes: 4 << 20,
			WindowBytes: 1 << 20, FanIn: 4, Cores: 1, SnapshotBytes: 1 << 20, SegmentBytes: 64 << 10, ApplyBytes: 4 << 20, Lease: 10 * time.Second,
			PathTrouble: pathTroubles[run/seeds]}
		change(&s)
		report(t, simulate(seed, s, t.TempDir(), os.Stdout, func(w *world) {
			w.stormy, w.loaded = ended(), context.Background()
			w.cluster = w.found("server", s.Servers, s.Gateways, nil)
			go w.cluster.monitor(w.loaded)
			w.within("a healthy cluster", w.awaitHealth)
			story(w, newDice(seed, "story"))
		}))
		return
	}
	t.Parallel()
	for run := range uint64(len(pathTroubles) * seeds) {
		if output, err := child(t.Name(), run).CombinedOutput(); err != nil {
			t.Fatalf("run %d: %s\n%s", run, verdict(string(output), err), output)
		}
	}
}

func ended() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}

func (w *world) assert(holds bool, format string, args ...any) {
	if !holds {
		w.must(fmt.Errorf(format, args...), "the story")
	}
}

func (w *world) leader() *node {
	w.within("a healthy cluster", w.awaitHealth)
	return w.cluster.serversNow()[w.cluster.status.Leader-1]
}

// sever blocks what one host sends to some others, until heal is called.
func (w *world) sever(from *host, to ...*host) (heal func()) {
	add := func(n int) {
		for _, h := range to {
			w.locked(func() { w.net.cuts[[2]*host{from, h}] += n })
		}
	}
	add(1)
	return func() { add(-1) }
}

func (w *world) mute(h *host) (heal func()) { return w.sever(h, w.net.hosts...) }

func (w *world) deafen(h *host) (heal func()) {
	var heals []func()
	for _, other := range w.net.hosts {
		heals = append(heals, w.sever(other, h))
	}
	return all(heals...)
}

func all(fs ...func()) func() {
	return func() {
		for _, f := range fs {
			f()
		}
	}
}

// A holder is a client that has the probe's shard.
type holder struct {
	*driftproof.Lease
	p *process
}

// nextHolder waits for the shard, with a clock that runs at a given rate.
func (w *world) nextHolder(lease time.Duration, rate float64) (h holder) {
	p, c := w.newClient(fmt.Sprint("holder", len(w.clients)+1))
	w.locked(func() { p.setClock(0, rate) })
	w.within("a grant", func() { h = holder{w.acquire(c, probeShard, lease), p} })
	return h
}

func (w *world) store(d dice, l *driftproof.Lease) {
	w.within("an append", func() { w.must(w.appendSome(d, l), "appending") })
}

func (w *world) send(d dice, l *driftproof.Lease) *batch {
	b := w.ledger.offer(d, l.Shard(), l.Token(), l.Next())
	w.must(l.Send(context.Background(), b.cursor(), b.events...), "sending")
	return b
}

func TestAReceiptDiesWithItsDisk(t *testing.T) {
	tellTwice(t, func(w *world, d dice) {
		servers, gateway := w.cluster.serversNow(), w.cluster.nodes[w.setup.Servers]
		admin := operator{w: w, p: w.observer, c: w.cluster.connectTo(servers[0]), dice: d}
		admin.addSet(3)
		admin.drain(0)
		nodes, l := w.cluster.nodesOf(w.cluster.sets[0]), w.acquire(w.cluster.connectTo(gateway), probeShard, time.Minute)
		w.store(d, l)
		w.leader()

		// Two nodes store the bundle, and its heads are held up until one of those has lost its disk.
		w.sever(gateway.host, nodes[2].host)
		var heals []func()
		for _, n := range servers {
			heals = append(heals, w.sever(gateway.host, n.host))
		}
		before := l.Next()
		w.send(d, l)
		w.sleep(50 * time.Millisecond)
		w.locked(func() {
			gateway.process.pauses++ // or it would store the bundle again
			nodes[0].kill(false)
			nodes[0].data = newDrive(d)
		})
		w.sleep(400 * time.Millisecond)
		all(heals...)()
		w.sleep(3 * time.Second)
		w.assert(admin.describe(probeShard).Next == before, "the heads were not refused")
	})
}

func TestANodeThatRestartsAfterAFailedSyncHasWhatItReports(t *testing.T) {
	tell(t, func(w *world, d dice) {
		admin := operator{w: w, p: w.observer, c: w.cluster.connectTo(w.leader()), dice: d}
		admin.addSet(3)
		admin.drain(0)
		nodes, h := w.cluster.nodesOf(w.cluster.sets[0]), w.nextHolder(time.Minute, 1)
		w.store(d, h.Lease)
		w.leader()

		// The first node restarts before it has stored the bundle again, and its machine still has the bytes in memory.
		w.locked(func() { nodes[0].mayExit = true; nodes[0].data.FailNextSync() })
		w.store(d, h.Lease)
		w.sleep(20 * time.Millisecond)
		w.locked(func() { nodes[0].kill(false) })
		w.sleep(time.Second)
		w.leader()

		// The set is healthy, so that node's disk alone must be enough.
		w.locked(func() {
			for _, n := range nodes {
				n.kill(true)
			}
			wipe(nodes[1])
			wipe(nodes[2])
		})
		w.sleep(time.Second)
		w.leader()
	})
}

func TestADeposedLeaderServesNothingOld(t *testing.T) {
	tell(t, func(w *world, d dice) {
		old := w.leader()
		pinned, h := w.cluster.connect(context.Background(), w.observer,
			driftproof.Config{Addrs: []string{old.addr(doorPort)}, NoDiscovery: true, LocalReads: true}), w.nextHolder(time.Minute, 1)
		w.store(d, h.Lease)
		const lease = 2 * time.Second
		var stranded *driftproof.Lease
		w.within("a grant", func() { stranded = w.acquire(pinned, busyShard, lease) })

		// The leader sleeps, with its clock stopped, while the others elect a new one and store more.
		var heals []func()
		for _, n := range slices.DeleteFunc(slices.Clone(w.cluster.nodes), func(n *node) bool { return n == old }) {
			heals = append(heals, w.sever(n.host, old.host), w.sever(old.host, n.host))
		}
		heals = append(heals, w.sever(h.p.host, old.host))
		w.locked(func() { old.process.setClock(0, 0) })
		w.store(d, h.Lease)
		for range 10 {
			ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 200*time.Millisecond)
			w.describe(ctx, "a client of the deposed leader", pinned, probeShard)
			cancel()
		}
		w.sleep(lease)
		w.assert(!stranded.Held(), "promise 5: the deposed leader confirms renewals")
		w.locked(func() { old.process.setClock(0, 1) })
		all(heals...)()
		w.within("the true end", func() { w.describe(context.Background(), "a client of the deposed leader", pinned, probeShard) })
	})
}

func TestElectionsDoNotKeepADeadWorkerAlive(t *testing.T) {
	// The service waits T(1+ρ) and a tick's cap. Each of the three elections in that time may stop service time for half a second.
	const lease, onTime = 10 * time.Second, 11250*time.Millisecond + 3*500*time.Millisecond
	tell(t, func(w *world, d dice) {
		deposed := 0
		go func() {
			for {
				w.sleep(5 * time.Second)
				w.locked(func() {
					if id := w.cluster.status.Leader; id != 0 {
						w.reboot(w.cluster.servers()[id-1], d.chance(0.5))
						deposed++
					}
				})
			}
		}()
		w.locked(w.keepServersExact)
		_, c := w.newClient("bystander")
		var live *driftproof.Lease
		w.within("a grant", func() { live = w.acquire(c, busyShard, lease) })
		// The twelfth leader is killed half a second after the first minute.
		for h := w.nextHolder(lease, 1); w.now() < time.Minute+time.Second; { // each dies just after its first renewal, the worst moment
			w.locked(func() { h.p.kill(true) })
			died := w.now()
			h = w.nextHolder(lease, 1)
			w.assert(w.now()-died <= onTime, "the takeover took %v", w.now()-died)
		}
		w.assert(deposed >= 12, "only %d leaders were killed", deposed)
		w.assert(live.Held(), "a live worker has lost its lease")
	})
}

// reboot ends a server for a second. Its machine then resets the connections that it no longer knows. It needs world.mu.
func (w *world) reboot(n *node, power bool) {
	conns := slices.Clone(n.process.conns)
	n.keptDown = true
	n.kill(power)
	w.after(time.Second, func() {
		n.keptDown = false
		for _, c := range conns {
			c.peer.abort()
		}
	})
}

// keepServersExact has every server's clock tell the true time, after a restart too. It needs world.mu.
func (w *world) keepServersExact() { w.keepServersAt(1) }

func (w *world) keepServersAt(rate float64) {
	for _, n := range w.cluster.servers() {
		if n.process.rate != rate {
			n.process.setClock(0, rate)
		}
	}
	w.after(10*time.Millisecond, func() { w.keepServersAt(rate) })
}

func TestTheDriftMarginHoldsAtItsEdge(t *testing.T) {
	const lease = 20 * time.Second
	tell(t, func(w *world, _ dice) {
		for _, n := range w.cluster.serversNow() {
			w.locked(func() { n.process.setClock(0, 1.1) })
		}
		slow := w.nextHolder(lease, 0.9)

		// Its last renewal arrives at once, and the confirmation is read late.
		w.sleep(lease/4 - time.Second)
		for sending := false; !sending; w.sleep(100 * time.Microsecond) {
			w.locked(func() { sending = slices.ContainsFunc(slow.p.conns, func(c *conn) bool { return c.unread > 20 }) })
		}
		renewed, heal := w.now(), w.deafen(slow.p.host)
		w.sleep(10 * time.Millisecond)
		w.mute(slow.p.host)
		w.sleep(300 * time.Millisecond)
		heal()
		go func() {
			w.sleep(renewed + lease - 100*time.Millisecond - w.now())
			w.assert(slow.Held(), "the holder gave up sooner than it must")
		}()
		w.nextHolder(lease, 1)
		w.assert(!slow.Held(), "promise 5: both hold the shard")
	})
}

func TestBatchesInFlightAreSettledExactly(t *testing.T) {
	tellTwice(t, func(w *world, d dice) {
		for arrive := range 6 {
			// The worker hears nothing more, and after some of the batches nothing more leaves.
			h := w.nextHolder(2*time.Second, 1)
			w.store(d, h.Lease)
			heal, end := w.deafen(h.p.host), h.Next()
			for i := range 5 {
				if i == arrive {
					heal = all(heal, w.mute(h.p.host))
				}
				if w.send(d, h.Lease); i < arrive {
					end = h.Next()
				}
				w.sleep(4 * time.Millisecond) // later ones would wait for an answer
			}
			heal = all(heal, w.mute(h.p.host))

			// The lease lapses, and the next holder writes over the numbers that are left.
			next := w.nextHolder(2*time.Second, 1)
			if w.setup.PathTrouble > 0 { // a deaf worker cannot learn that a datagram was lost, so its successor shows which arrived
				end = min(end, next.Next())
			}
			whole := end == h.Next()
			for next.Next() < h.Next() {
				w.store(d, next.Lease)
			}
			heal()
			w.within("the answers", func() {
				got, err := h.Flush(context.Background())
				w.assert(got == end && (whole && err == nil || errors.Is(err, driftproof.ErrNotStored)),
					"%d of 5 batches arrived, and end before %d. The flush ended before %d: %v", arrive, end, got, err)
				w.must(next.Release(context.Background()), "releasing")
			})
		}
	})
}

func TestAStaleHolderIsRefusedBeforeTheNewOneWrites(t *testing.T) {
	tellTwice(t, func(w *world, d dice) {
		// With its clock frozen the holder cannot tell that it has slept.
		stale := w.nextHolder(2*time.Second, 1)
		w.store(d, stale.Lease)
		heal := all(w.mute(stale.p.host), w.deafen(stale.p.host))
		w.locked(func() { stale.p.setClock(0, 0) })
		next := w.nextHolder(2*time.Second, 1)
		w.assert(stale.Held() && next.Token() > stale.Token(), "both should believe that they hold the shard")

		late := w.send(d, stale.Lease)
		heal()
		w.sleep(3 * time.Second)
		w.locked(func() { stale.p.setClock(0, 1) })
		w.within("the refusal", func() {
			end, err := stale.Flush(context.Background())
			w.assert(end == late.first && errors.Is(err, driftproof.ErrNotStored), "the late append was answered with %v", err)
		})
		w.assert(next.Next() == late.first, "the stream has grown")
		w.store(d, next.Lease)
	})
}

func TestALostDiskFormsNoNewHistory(t *testing.T) {
	tell(t, func(w *world, d dice) {
		h := w.nextHolder(time.Minute, 1)
		for _, empty := range []bool{false, true} {
			// A, the leader, and the Bs store an append while the Cs are down.
			a := w.leader()
			others := slices.DeleteFunc(w.cluster.serversNow(), func(n *node) bool { return n == a })
			bs, cs := others[:len(others)/2], others[len(others)/2:]
			keepDown := func(down bool, nodes ...*node) {
				for _, n := range nodes {
					w.locked(func() {
						if n.keptDown = down; down {
							n.kill(false)
						}
					})
				}
			}
			for _, b := range bs {
				w.locked(func() { b.oldCopies = []*drive{{Mem: b.data.Clone()}} })
			}
			keepDown(true, cs...)
			w.store(d, h.Lease)

			keepDown(true, append([]*node{a}, bs...)...)
			for _, b := range bs {
				w.locked(func() {
					if b.kill(d.chance(0.5)); empty {
						b.data = newDrive(d)
					} else {
						rollBack(b)
					}
				})
			}
			keepDown(false, others...)
			w.sleep(10 * time.Second)
			w.assert(w.cluster.status.Leader == 0, "the servers that lack the append elected a leader")
			keepDown(false, a)
			w.store(d, h.Lease)
		}
	})
}

func TestAnAppendWaitsForSyncs(t *testing.T) {
	const sync = 100 * time.Millisecond
	tell(t, func(w *world, d dice) {
		h := w.nextHolder(time.Minute, 1)
		for _, n := range w.cluster.serversNow()[:w.setup.Servers/2+1] {
			w.locked(func() { n.data.syncDelay = sync })
		}
		for range 5 {
			began := w.now()
			w.must(w.appendSome(d, h.Lease), "appending")
			w.assert(w.now()-began >= sync, "an append was confirmed in %v, and every majority has a disk that takes %v", w.now()-began, sync)
			w.sleep(d.upTo(time.Second))
		}
	})
}
