package wake

import (
	"context"
	"testing"
)

func TestASignalWakesThoseWhoWaitedBeforeItFired(t *testing.T) {
	var s Signal
	s.Fire()
	first, second := s.Wait(), s.Wait()
	if Fired(first) {
		t.Fatal("a firing before the wait counted")
	}
	s.Fire()
	if later := s.Wait(); !Fired(first) || !Fired(second) || Fired(later) {
		t.Fatalf("woken: first %v, second %v, later %v", Fired(first), Fired(second), Fired(later))
	}
}

func TestRingsThatWereNotHeardCountAsOne(t *testing.T) {
	b := NewBell()
	b.Ring()
	b.Ring()
	if !b.Wait(t.Context()) {
		t.Fatal("the ring was lost")
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if b.Wait(ended) {
		t.Fatal("two rings woke the waiter twice")
	}
}
