package upstream

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestALoneRenewalDoesNotWaitForAnEarlierOnesAnswer(t *testing.T) {
	u, servers := start(t)
	leader, queue, timers := servers[0], u.Renewals, new(clock.Manual)
	queue.clock = timers
	waitsAfter := func(session uint64, d time.Duration) bool {
		queue.Add(nil, doortest.Renewal(session, 1), func([]byte) {})
		timers.Advance(d)
		queue.mu.Lock()
		defer queue.mu.Unlock()
		return len(queue.waiting) > 0
	}
	for session := range uint64(maxRenewalEntries) {
		if waitsAfter(session+1, renewalLinger*time.Duration(1+session/lingerStep)) {
			t.Fatalf("a renewal waits for the answers to %d others", session)
		}
	}
	if !waitsAfter(maxRenewalEntries+1, time.Minute) {
		t.Fatal("entries pile up at a leader that answers none")
	}
	leader.Confirm(leader.NextRenewals())
	doortest.Until(t, "an answer makes room", func() bool { return !waitsAfter(maxRenewalEntries+1, time.Second) })
}
