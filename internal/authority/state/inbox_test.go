package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func (r *rig) findInbox(key uint64, name string) *pb.Inbox {
	found, err := r.m.findInbox(key, &pb.FindInboxRequest{Inbox: name})
	if err != nil {
		r.tb.Fatal(err)
	}
	return found.GetInbox()
}

func publishOf(to *pb.Inbox, from inbox.Producer, number, count uint64) (a wire.Append) {
	var messages []wire.Message
	for n := range count {
		messages = append(messages, wire.Message{Subject: fmt.Sprint(number + n)})
	}
	coded, _ := inbox.NewCoder(to, from).Code(nil, 0, inbox.Begin(to, number), messages)
	_, _, _, _ = wire.ParseTagged(coded, &a)
	return a
}

func TestNoNumberOfAProducerIsStoredTwiceOrSkipped(t *testing.T) {
	t.Run("at version 5", func(t *testing.T) { publishAtRandom(t, false) })
	t.Run("across the upgrade", func(t *testing.T) { publishAtRandom(t, true) })
}

func publishAtRandom(t *testing.T, upgrades bool) {
	h := newHistory(t, 1)
	h.must(&pb.ClusterVersion{Version: version.V5})
	type sender struct {
		to   *pb.Inbox
		id   inbox.Producer
		next uint64
	}
	names := []string{"a", "b", "c"} // in different sets
	for _, name := range names {
		h.must(&pb.PoolSpec{Name: name, Shards: 5, Inbox: &pb.InboxSpec{Producers: 4}})
	}
	parallel, before := reload(t, snapshotOf(h.m)), h.m.Stats().Events
	var senders []*sender
	var events uint64
	clear(h.seen)
	for step := range 3000 {
		if step%20 == 0 {
			to := h.findInbox(0, names[h.random.IntN(len(names))])
			senders = append(senders, &sender{to, inbox.Producer{Birth: to.GetBirth() * (1 - h.rarely()), Sum: uint64(step)}, 1})
		}
		s := senders[max(len(senders)-1-h.random.IntN(16), 0)]
		number, count := max(s.next+h.random.Uint64N(4), 3)-2, 1+h.random.Uint64N(3)
		if h.rarely() == 1 {
			number = 1
		}
		a := publishOf(s.to, s.id, number, count)
		screened := h.m.Screen(&a)
		h.add(h.entryFor(h.m.setOf(a.Shard), 0, []wire.Append{a}))
		switch status := h.out.Statuses[0]; {
		case status == wire.Stored && (number != s.next || screened != 0), status == wire.Repeated && number+count > s.next:
			t.Fatalf("the numbers %d to %d were screened as %v and are %v, and the producer's next is %d", number, number+count-1, screened, status, s.next)
		case status == wire.Stored:
			s.next, events = s.next+count, events+count
		}
		switch {
		case step == 1000 && upgrades:
			h.add(wire.CommandsEntry(wire.KindCommands, 0, request(&pb.ClusterVersion{Version: version.V6})))
		case step == 1500:
			h.twin = reload(t, snapshotOf(h.m))
		}
	}
	for _, status := range []wire.Status{wire.Stored, wire.Repeated, wire.OutOfOrder, wire.Conflict, wire.Fenced} {
		if h.seen[status] < 50 {
			t.Errorf("only %d publishes were %v", h.seen[status], status)
		}
	}
	if got := h.m.Stats().Events - before; got != events || len(h.m.poolsBy["a"].inbox.places) != 4 {
		t.Errorf("%d events were confirmed and %d stored, and an inbox remembers %d producers", events, got, len(h.m.poolsBy["a"].inbox.places))
	}
	for b, log := new(Batch), h.log; len(log) > 0; {
		log = log[applyBatch(t, b, parallel, log):]
	}
	if want := snapshotOf(h.m); !bytes.Equal(snapshotOf(parallel), want) || !bytes.Equal(snapshotOf(h.twin), want) {
		t.Error("a machine that applied the sets at once, or began from a snapshot, ends in another state")
	}
}

func TestAHaltedClusterStoresNoPublishUntilItRecovers(t *testing.T) {
	r := newRigWithEpoch(t)
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	a := publishOf(r.findInbox(0, "in"), inbox.Producer{Sum: 1}, 1, 1)
	r.must(&pb.Halt{Seen: &pb.LogMark{Index: 1 << 40}})
	if r.apply(bundleEntry(a)); r.m.Stats().Events != 0 {
		t.Error("a halted cluster has given out a number again")
	}
	r.recover(nil)
	a = publishOf(r.findInbox(0, "in"), inbox.Producer{Sum: 1}, 1, 1)
	if r.apply(bundleEntry(a)); r.m.Stats().Events != 1 {
		t.Error("the recovered cluster has not stored the publish")
	}
}

func TestARecoveryFencesANamedProducerFromBeforeTheUpgrade(t *testing.T) {
	r := newRig(t)
	r.m.BeginAt(version.V5)
	r.must(&pb.History{Epochs: []*pb.Epoch{{Id: 1}}})
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.recover(nil)
	opened, named, issued := r.findInbox(0, "in"), inbox.Producer{Sum: 1}, inbox.Producer{Birth: 1}
	r.must(&pb.ClusterVersion{Version: version.V6})
	if r.apply(bundleEntry(publishOf(opened, named, 1, 1))); r.out.Statuses[0] != wire.Stored {
		t.Errorf("after the upgrade alone, the publish is %v", r.out.Statuses)
	}
	marked := r.findInbox(0, "in")
	marked.Epoch = 1 // as in a history that had the upgrade before that recovery
	if r.apply(bundleEntry(publishOf(marked, named, 2, 1))); r.out.Statuses[0] != wire.Fenced {
		t.Errorf("a publish of the lost history is %v", r.out.Statuses)
	}
	r.recover(nil)
	r.apply(bundleEntry(publishOf(opened, named, 2, 1), publishOf(opened, issued, 1, 1)))
	if r.out.Statuses[0] != wire.Fenced || r.out.Statuses[1] != wire.Stored {
		t.Errorf("after the recovery, the publishes under a name and under an issued id are %v", r.out.Statuses)
	}
}

// repeatAfterLoss returns the answer to a repeat of an event, after some loss at a version and a restart at version 6.
func repeatAfterLoss(t *testing.T, at uint32, lose func(*rig)) wire.Status {
	r := newRigWithEpoch(t)
	r.must(&pb.ClusterVersion{Version: at})
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	r.must(&pb.PoolSpec{Name: "other", Shards: 1, Inbox: &pb.InboxSpec{}})
	publish := func(number uint64) wire.Status {
		r.apply(bundleEntry(publishOf(r.findInbox(0, "in"), inbox.Producer{Sum: 1}, number, 1)))
		return r.out.Statuses[0]
	}
	publish(1)
	publish(2)
	lose(r)
	r.must(&pb.ClusterVersion{Version: version.V6})
	r.m = reload(t, snapshotOf(r.m))
	if first, again := publish(3), publish(3); first != wire.Stored || again != wire.Repeated {
		t.Errorf("a later event is %v, and then %v", first, again)
	}
	return publish(2)
}

func acceptLossOf(id uint32) func(*rig) {
	return func(r *rig) { r.must(&pb.TrimMany{ShardIds: []uint32{id}, Before: []uint64{0}, LeavesGaps: true}) }
}

func TestAnInboxThatHasLostEventsConfirmsNoEarlierRepeat(t *testing.T) {
	if got := repeatAfterLoss(t, version.V6, acceptLossOf(0)); got != wire.Conflict {
		t.Errorf("after an accepted loss, the repeat is %v", got)
	}
	if got := repeatAfterLoss(t, version.V5, func(r *rig) { r.m.Restore().NoteLoss([]uint32{0}) }); got != wire.Conflict {
		t.Errorf("after a restore with a loss, the repeat is %v", got)
	}
	if got := repeatAfterLoss(t, version.V6, acceptLossOf(1)); got != wire.Repeated {
		t.Errorf("after another inbox's loss, the repeat is %v", got)
	}
}

func TestAnInboxForgetsTheProducerThatWasIdleForLongest(t *testing.T) {
	r := newRig(t)
	r.must(&pb.ClusterVersion{Version: version.V5})
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{Producers: 2}})
	for n := uint64(1); n < 10; n++ {
		to := r.findInbox(0, "in")
		r.apply(bundleEntry(publishOf(to, inbox.Producer{Birth: 1}, n, 1), publishOf(to, inbox.Producer{Birth: to.GetBirth(), Sum: n}, 1, 1)))
		if r.out.Statuses[0] != wire.Stored || r.out.Statuses[1] != wire.Stored {
			t.Fatalf("in round %d, a busy producer and a new one got %v", n, r.out.Statuses)
		}
	}
}

func TestAPublishNeedsTheBindingOfAKeyThatReachesTheInbox(t *testing.T) {
	r := newRig(t)
	r.must(&pb.ClusterVersion{Version: version.V5})
	r.must(&pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}})
	var keys []*pb.Key
	for i, prefix := range []string{"", "out", "in"} {
		hash := sha256.Sum256([]byte{byte(i)})
		keys = append(keys, r.m.addKey(&pb.Key{Role: pb.Role_ROLE_WRITE, Prefix: prefix, Hash: hash[:]}))
	}
	r.m.markRevoked(keys[2])
	to := r.findInbox(1, "in")
	for _, c := range []struct {
		claims, has int
		want        wire.Status
	}{{0, 1, wire.Fenced}, {1, 1, wire.Fenced}, {2, 2, wire.Fenced}, {0, 0, wire.Stored}} {
		to.KeyId = keys[c.claims].GetId()
		a := publishOf(to, inbox.Producer{}, 1, 1)
		a.Secret = a.Secret.Bound(wire.BindingOf(keys[c.has]))
		if r.apply(bundleEntry(a)); r.out.Statuses[0] != c.want {
			t.Errorf("%+v is %v", c, r.out.Statuses[0])
		}
	}
}

func BenchmarkInbox(b *testing.B) {
	r := newRig(b)
	r.must(&pb.ClusterVersion{Version: version.V5})
	r.must(&pb.PoolSpec{Name: "in", Shards: 256, Inbox: &pb.InboxSpec{}})
	to, p := r.findInbox(0, "in"), r.m.poolsBy["in"]
	appends := make([]wire.Append, defaultProducers)
	for i := range appends {
		appends[i] = publishOf(to, inbox.Producer{Birth: 1, Sum: wire.Mix(1, uint64(i))}, 1, 1)
	}
	b.Run("publish", func(b *testing.B) {
		for ap, i := &r.m.appender, 0; b.Loop(); i += 7919 {
			a := &appends[i%len(appends)]
			if ap.numbered, ap.out.Parts = ap.numbered[:0], ap.out.Parts[:0]; ap.publish(p, a, 0) != wire.Stored {
				b.Fatal("a publish was refused")
			}
			a.Seq++
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			r.m.BeginSnapshot().Abort()
		}
	})
}
