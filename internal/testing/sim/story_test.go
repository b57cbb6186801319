package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/holder"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/wire"
)

// tell runs a story on calm clusters of 3 and of 5 servers, with several seeds for the timing.
// The ledger checks the promises throughout, besides what the story itself asserts.
func tell(t *testing.T, story func(w *world)) {
	for _, servers := range []int{3, 5} {
		for seed := range uint64(5) {
			r := simulate(seed, options(), func(w *world) {
				w.begin(setup{
					servers: servers, limits: consensus.Limits{SegmentBytes: 64 << 10}, snapshotEvery: 300,
					latency: time.Millisecond, sync: time.Millisecond, audit: 0.01, exactRoutes: true,
				})
				w.until("a leader", func() bool { return w.laggard(foundingIndex+1) == "" })
				story(w)
			})
			if r.Err != nil {
				t.Fatalf("%d servers, seed %d %v", servers, seed, r.Err)
			}
		}
	}
}

func (w *world) until(what string, happened func() bool) {
	w.await(func() string {
		if happened() {
			return ""
		}
		return "waiting for " + what
	})
}

func (w *world) assert(holds bool, format string, args ...any) {
	if !holds {
		w.failf(format, args...)
	}
}

// addWaiter starts a worker that waits for the shard "a".
func (w *world) addWaiter(duration time.Duration) *worker {
	k := w.addWorker(duration)
	k.step(func() { k.acquire("a", true) })
	return k
}

func (k *worker) awaitGrant() *lease {
	k.w.until("a grant", func() bool { return len(k.leases) > 0 && k.holds(k.leases[0]) })
	return k.leases[0]
}

// send appends one event, in a bundle of its own.
func (k *worker) send(l *lease) (b *batch) {
	k.step(func() { b = k.append(l, 1) })
	k.w.assert(b != nil, "%v cannot append", k)
	return b
}

func (k *worker) store(l *lease) {
	b := k.send(l)
	k.w.until("an answer", func() bool { return b.answered })
	k.w.assert(b.stored, "the append was not stored")
}

func TestAReceiptDiesWithItsDisk(t *testing.T) {
	tell(t, func(w *world) {
		w.setup.stored, w.setup.windowBytes = 1, 1<<20
		leader := w.leader()
		leader.steward(leader.view.Term, map[uint64]sets.Report{})
		k := w.addWaiter(time.Minute)
		l := k.awaitGrant()
		w.until("the door to hear of the set", func() bool { return k.door.quorum.Met(k.door.quorum.All()) })
		w.run(time.Second)

		// A bare majority stores the bundle, and its heads are held up until one of those has lost its disk.
		others := slices.DeleteFunc(slices.Clone(w.servers), func(s *server) bool { return s == leader })
		wiped, unreached := others[0], others[len(others)/2:]
		w.net.cut = func(from, to *process) bool {
			return from == &k.process && slices.ContainsFunc(unreached, func(s *server) bool { return to == &s.process })
		}
		k.door.leader = nil
		b := k.send(l)
		w.until("the receipts", func() bool { return k.door.pipeline.Waiting() == 0 })
		heads := k.door.inFlight[len(k.door.inFlight)-1]
		k.pause(time.Hour)
		wiped.kill()
		w.mayHarm(wiped)
		wiped.wipe()
		wiped.start()
		w.until("its new incarnation", func() bool { return w.ledger.reference.Incarnation(wiped.id) == wiped.node.incarnation })
		leader.enqueue(leader.view.Term, heads.entry)
		w.run(time.Second)
		w.assert(!b.stored && w.counts["append busy"] > 0, "the heads were not refused")
	})
}

func TestADeposedLeaderConfirmsNothing(t *testing.T) {
	tell(t, func(w *world) {
		k := w.addWaiter(10 * time.Second)
		l := k.awaitGrant()
		k.store(l)
		session := &pb.Session{Secret: uint64(k.secret), Opened: w.ledger.openingOf(k.secret)}

		// The leader sleeps while the others elect a new one and store more.
		old := w.leader()
		term := old.view.Term
		w.isolate(&old.process)
		old.pause(3 * time.Second)
		k.store(l)
		k.store(l)
		w.run(old.pausedUntil - w.now - time.Millisecond)

		// A door that knows no better meets it as it wakes.
		w.isolate(&old.process, &w.admin.process)
		door := &w.admin.door
		door.leader, door.term = old, term
		refusals := 0
		for range 30 {
			door.request(&pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: session, Number: 1000, Heard: 999}}},
				func(r *pb.Response) { w.failf("the deposed leader answers a renewal: %v", r) })
			door.ask(old, describe("a"), func(r *pb.Response) {
				w.assert(r.GetError().GetCode() == pb.Code_CODE_UNAVAILABLE, "the deposed leader serves %v", r)
				refusals++
			})
			w.run(10 * time.Millisecond)
		}
		w.assert(old.view.Leading && old.core.Status().Last > old.applied, "the old leader should still believe that it leads, and have taken the renewals")
		w.run(2 * time.Second)
		w.assert(refusals == 30 && !old.view.Leading, "%d reads were refused, and leading is %v", refusals, old.view.Leading)

		// Once it hears of the new term, it serves the true tail.
		door.inFlight, w.net.cut = nil, nil
		w.until("the old leader to catch up", func() bool { return w.laggard(w.ledger.last()) == "" })
		var next uint64
		door.ask(old, describe("a"), func(r *pb.Response) { next = r.GetShard().GetNext() })
		w.until("the tail", func() bool { return next == 4 })
	})
}

// openingOf returns the index of the entry that opened a session.
func (l *ledger) openingOf(secret wire.Secret) uint64 {
	return uint64(slices.IndexFunc(l.log, func(c committed) bool {
		var commands pb.Commands
		e, _ := wire.ParseEntry(c.data)
		return e.Kind == wire.KindRenewals && wire.ParseMessage(e.Body, &commands) == nil &&
			commands.GetRequests()[0].GetOpenSession().GetSecret() == uint64(secret)
	}))
}

func TestElectionsDoNotKeepADeadWorkerAlive(t *testing.T) {
	const (
		duration = 10 * time.Second
		// The service waits T(1+ρ) and a tick's cap. Each of the three elections in that time may
		// stop service time for half a second.
		onTime = duration*11/10 + wire.TickCap + 3*500*time.Millisecond
	)
	tell(t, func(w *world) {
		var depose func()
		depose = func() {
			s := w.leader()
			pick(w, s.kill, s.losePower)()
			w.after(time.Second, s.start)
			w.after(5*time.Second, depose)
		}
		w.after(5*time.Second, depose)

		// Each holder in turn dies just after its last renewal, the worst moment.
		holder := w.addWaiter(duration)
		holder.awaitGrant()
		for w.now < time.Minute {
			next := w.addWaiter(duration)
			w.run(time.Second)
			holder.step(holder.core.Connected) // renews
			w.run(10 * time.Millisecond)
			holder.crash()
			died := w.now
			next.awaitGrant()
			w.assert(w.now-died <= onTime, "the takeover took %v", w.now-died)
			holder = next
		}
		w.assert(w.counts["leads"] >= 13 && w.counts["lost"] == 0, "there were %d leaders, and %d live workers lost a lease", w.counts["leads"], w.counts["lost"])
	})
}

func TestTheDriftMarginHoldsAtItsEdge(t *testing.T) {
	tell(t, func(w *world) {
		for _, s := range w.servers {
			s.setRate(1.1)
		}
		slow := w.addWaiter(20 * time.Second)
		slow.setRate(0.9)
		slow.awaitGrant()
		next := w.addWaiter(20 * time.Second)

		// Its last renewal arrives at once, and the confirmation is read late.
		slow.step(slow.core.Connected)
		slow.pause(time.Second)
		slow.muteUntil = time.Hour
		w.after(time.Second, func() { slow.deafUntil = time.Hour })
		w.run(19900 * time.Millisecond)
		w.assert(slow.holds(slow.leases[0]), "the holder gave up sooner than it must")
		next.awaitGrant() // the ledger checks that the two never overlap
	})
}

func TestBatchesInFlightAreSettledExactly(t *testing.T) {
	for arrive := range 6 {
		t.Run(fmt.Sprint(arrive, " of 5 arrive"), func(t *testing.T) {
			tell(t, func(w *world) {
				k := w.addWaiter(2 * time.Second)
				l := k.awaitGrant()
				k.store(l)

				// The worker hears nothing more, and after some of the batches nothing more leaves.
				var batches []*batch
				w.net.cut = func(from, to *process) bool { return to == &k.process || from == &k.process && len(batches) >= arrive }
				for range 5 {
					batches = append(batches, k.send(l))
				}

				// The lease lapses, and the next holder writes over the numbers that are left.
				next := w.addWaiter(2 * time.Second)
				taken := next.awaitGrant()
				for range 5 {
					next.store(taken)
				}
				w.assert(k.pending == 5, "the worker has answers that it cannot have heard")

				w.net.cut = nil
				w.until("the answers", func() bool { return k.pending == 0 })
				for i, b := range batches {
					w.assert((b.outcome == holder.Stored) == (i < arrive), "batch %d has outcome %d", i, b.outcome)
				}
				w.assert(l.Phase() == holder.PhaseLost && len(w.ledger.stream("a").events) == 1+arrive+5, "the lease is not lost, or the stream is wrong")
			})
		})
	}
}

func TestAStaleHolderIsRefusedBeforeTheNewOneWrites(t *testing.T) {
	tell(t, func(w *world) {
		// With its clock frozen the holder cannot tell that it has slept.
		w.setup.wildClocks = true
		stale := w.addWaiter(2 * time.Second)
		l := stale.awaitGrant()
		stale.store(l)
		w.isolate(&stale.process)
		stale.setRate(0)

		next := w.addWaiter(2 * time.Second)
		taken := next.awaitGrant()
		w.net.cut = nil
		w.assert(stale.holds(l) && taken.Token > l.Token, "both should believe that they hold the shard")

		late := stale.send(l)
		w.until("the refusal", func() bool { return late.answered })
		w.assert(w.counts["append fenced"] > 0 && late.outcome == holder.NotStored, "the late append has outcome %d", late.outcome)
		w.assert(len(w.ledger.stream("a").events) == 1 && taken.Next() == 2, "the stream has grown")
		next.store(taken)
	})
}

func TestAServerWithoutItsSnapshotStillKnowsTheMembers(t *testing.T) {
	tell(t, func(w *world) {
		w.setup.limits.KeepBytes = 1
		w.admin.replace()
		w.until("the replacement", func() bool { return !w.admin.replacing })
		w.until("a leader", func() bool { return w.laggard(w.ledger.last()) == "" })
		s, added := w.servers[w.leader().view.Members[0].GetId()-1], w.servers[len(w.servers)-1]
		s.kill()
		s.start()
		w.addWaiter(time.Second) // an idle log grows too slowly
		w.until("the log to be compacted", func() bool { return s.applied > w.setup.snapshotEvery+50 })

		s.kill()
		names, err := s.disk.List("snapshot")
		w.check(errors.Join(err, s.disk.Remove("snapshot/"+names[0])), "removing the snapshot")
		s.harm = &harm{}
		s.start()
		w.assert(!s.view.Sure && added.isVoterIn(s.view.Members), "it starts with %+v", s.view)
		w.until("the repair", func() bool { return w.laggard(w.ledger.last()) == "" })
	})
}

// logAndDamage has a leader log an entry, and then damages it on the disk.
func (s *server) logAndDamage() {
	marker := bytes.Repeat([]byte{0xA5}, 100)
	s.enqueue(s.view.Term, append(wire.BeginEntry(nil, wire.KindCommands, 0), marker...))
	s.w.run(20 * time.Millisecond)
	for _, name := range s.disk.Files() {
		data, _ := disk.ReadFile(s.disk, name)
		if at := bytes.Index(data, marker[:40]); at >= 0 {
			s.harm = &harm{}
			s.w.check(s.disk.Corrupt(name, int64(at), 1), "damaging the entry")
		}
	}
}

// The leader's only copy of an entry is damaged while it runs.
func TestADamagedEntryThatNobodyElseHas(t *testing.T) {
	for _, reboot := range []bool{false, true} {
		tell(t, func(w *world) {
			w.setup.limits.TailBytes = 1 // so that entries are read back from the disk
			for _, s := range w.servers {
				s.kill()
				s.start()
			}
			k := w.addWaiter(10 * time.Second)
			l := k.awaitGrant()
			leader := w.leader()
			w.isolate(&leader.process, &k.process)
			leader.logAndDamage()
			w.net.cut = nil
			w.until("the damage to be found", func() bool { return len(leader.jobs.Damage()) > 0 })
			for _, s := range w.servers {
				if reboot && s != leader {
					s.losePower()
					s.start()
				}
			}
			k.awaitGrant()
			k.store(l)
			w.until("all to be well", func() bool { return w.laggard(w.ledger.last()) == "" })
		})
	}
}

// The leader's only copy of an entry is damaged, and servers that could have committed it with the
// leader are wiped. With one fewer, nobody can have been told of the entry, and nothing may wait.
func TestADamagedEntryThatWipedServersMayHaveHad(t *testing.T) {
	for _, remedy := range []string{"none needed", "the right disk", "a vouch"} {
		t.Run(remedy, func(t *testing.T) {
			tell(t, func(w *world) {
				k := w.addWaiter(10 * time.Second)
				l := k.awaitGrant()
				k.store(l)
				leader := w.leader()
				w.isolate(&leader.process)
				w.run(20 * time.Millisecond)
				leader.logAndDamage()
				for _, s := range w.servers {
					s.losePower()
				}
				wiped := slices.DeleteFunc(slices.Clone(w.servers), func(s *server) bool { return s == leader })[:len(w.servers)/2]
				if remedy == "none needed" {
					wiped = wiped[1:]
				}
				for _, s := range wiped {
					s.backups, s.disk, s.harm = []*disk.Mem{s.disk}, w.newDisk(), &harm{}
				}
				w.net.cut = nil
				for _, s := range w.servers {
					s.start()
				}
				w.assert(len(leader.jobs.Damage()) > 0, "the damage was not found")
				damaged, _ := w.impasse()
				w.assert((damaged == nil) == (remedy == "none needed"), "the simulation misjudges whether the cluster must wait")

				if damaged != nil {
					leaders := w.counts["leads"]
					w.run(20 * time.Second)
					w.assert(w.counts["leads"] == leaders && len(leader.jobs.Damage()) > 0, "an entry that may have been committed was dropped")
				}
				switch remedy {
				case "the right disk":
					wiped[0].losePower()
					wiped[0].disk = wiped[0].backups[0]
					wiped[0].start()
				case "a vouch":
					w.admin.breakImpasse()
					w.assert(w.counts["is vouched for"] == len(wiped), "the status does not name every wiped server")
				}
				w.until("all to be well", func() bool { return w.laggard(w.ledger.last()) == "" })
				k.awaitGrant()
				k.store(l)
			})
		})
	}
}

func TestALostDiskFormsNoNewHistory(t *testing.T) {
	for _, loss := range []string{"empty", "old"} {
		t.Run(loss, func(t *testing.T) {
			tell(t, func(w *world) {
				k := w.addWaiter(10 * time.Second)
				l := k.awaitGrant()

				// A, the leader, and the Bs commit while the Cs are cut off.
				a := w.leader()
				others := slices.DeleteFunc(slices.Clone(w.servers), func(s *server) bool { return s == a })
				bs, cs := others[:len(others)/2], others[len(others)/2:]
				var cutOff []*process
				for i, c := range cs {
					cutOff = append(cutOff, &c.process)
					bs[i].backUp()
				}
				w.isolate(cutOff...)
				k.store(l)

				a.kill()
				for _, b := range bs {
					pick(w, b.kill, b.losePower)()
					if b.disk, b.harm = b.backups[0], (&harm{}); loss == "empty" {
						b.disk = w.newDisk()
					}
					b.start()
				}
				w.net.cut = nil
				leaders := w.counts["leads"]
				w.run(20 * time.Second)
				w.assert(w.counts["leads"] == leaders, "the servers that lack the append elected a leader")

				a.start()
				k.awaitGrant()
				k.store(l)
				w.until("all to catch up", func() bool { return w.laggard(w.ledger.last()) == "" })
			})
		})
	}
}
