package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (h *harness) recall(shard string, extendable bool) {
	change := h.change(pb.Change_KIND_RECALLED, shard, 1)
	change.Extendable = extendable
	h.reply(h.nextRenewal(), testHold, change)
}

// saysFlushingAfter confirms renewals for a while, and returns what the last one says.
func (h *harness) saysFlushingAfter(d time.Duration) (flushing bool) {
	for end := h.boot.Add(d); h.boot < end; {
		r := h.nextRenewal()
		h.reply(r, testHold)
		flushing = r.GetRenew().GetFlushing()
	}
	return flushing
}

func TestRenewalsExtendARecallWhileItsLeaseIsFlushed(t *testing.T) {
	for _, extendable := range []bool{true, false} {
		h := newHarness(t)
		l := h.acquire("a")
		copies := h.send(l, 1)
		h.recall("a", extendable)
		h.want("not while the worker is at work", !h.saysFlushingAfter(testLease/2))
		l.Release()
		h.want("while its appends wait, if the cluster knows the field", h.saysFlushingAfter(3*testLease) == extendable)
		h.ack(wire.Stored, copies...)
		h.want("and while the release does", h.saysFlushingAfter(testLease) == extendable)
		h.reply(take(h, (*pb.Request).GetRelease), 0)
		h.want("but no longer", !h.saysFlushingAfter(time.Second) && len(h.session.recalls) == 0)
	}
}

func TestRenewalsExtendARecallWhileOneCallOfItsHandlerWaits(t *testing.T) {
	h := newHarness(t)
	h.send(h.acquire("a"), 1)
	h.waiter = "the first call"
	h.recall("a", true)
	h.want("while it waits", h.saysFlushingAfter(2*testLease))
	for call := range 4 {
		h.waiter = call
		h.want("but not for calls that are answered in time", !h.saysFlushingAfter(time.Millisecond))
	}
}

func TestARecalledLeaseSendsBeforeTheOthersBacklog(t *testing.T) {
	h := newHarness(t)
	a, b := h.acquire("a"), h.acquire("b")
	sent := h.send(a, 1)
	h.pass(time.Second)
	h.want("both wait", len(h.send(a, 3))+len(h.send(b, 3)) == 0)
	h.recall("b", true)
	for _, l := range []*Lease{b, b, b, a, a, a} {
		h.pause(0, 1)
		h.ack(wire.Stored, sent...)
		sent = h.copies()
		h.want("the next to go", len(sent) == 1 && sent[0].Shard == l.ID, sent)
	}
}

func TestAFlushKeepsNoOtherRecallUnheededForLong(t *testing.T) {
	h := newHarness(t)
	l, _ := h.acquire("a"), h.acquire("b")
	h.send(l, 1)
	h.recall("a", true)
	h.recall("b", true)
	l.Release()
	h.want("at first", h.saysFlushingAfter(testLease/2))
	h.want("after a lease time", !h.saysFlushingAfter(testLease/2))
}

// Its door may be cut off from the lease's set, and another worker may not be.
func TestARecallIsNotExtendedForEver(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.send(l, 1)
	h.recall("a", true)
	l.Release()
	h.want("with no answer for six lease times", !h.saysFlushingAfter(6*testLease))
}

// The recall may be nearly a third of the lease old when a renewal's answer brings it, so the second renewal after that is too late.
func TestTheFirstRenewalExtendsARecallThatWasHeardLate(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.send(l, 1)
	change, renewal := h.change(pb.Change_KIND_RECALLED, "a", 1), h.nextRenewal()
	change.Extendable = true
	h.pass(testLease / 11)
	h.reply(renewal, testHold, change)
	l.Release()
	h.want("at once", h.nextRenewal().GetRenew().GetFlushing())
}

func TestARecallIsExtendedAtAKeysLimitButNotWhileAllIsRefused(t *testing.T) {
	h := newHarness(t)
	l := h.acquire("a")
	h.recall("a", true)
	copies := h.send(l, 2)
	l.Release()
	h.ack(wire.Stored, copies[0])
	h.ack(wire.Busy, copies[1])
	for began := h.boot; h.boot.Sub(began) < 2*testLease; h.ack(wire.Busy, h.copies()...) {
		h.pass(time.Millisecond)
		for _, r := range takeAll(h, (*pb.Request).GetRenew) {
			h.want("an extension for a lease time after the last progress", r.GetRenew().GetFlushing() == (h.boot.Sub(began) < testLease), h.boot.Sub(began))
			h.reply(r, testHold)
		}
	}
}
