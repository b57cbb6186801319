package clock

import (
	"slices"
	"testing"
	"time"
)

func TestManualFiresTimersInOrder(t *testing.T) {
	var m Manual
	var fired []Instant
	note := func() { fired = append(fired, m.Now()) }
	m.AfterFunc(30, note)
	m.AfterFunc(10, func() { note(); m.AfterFunc(5, note) })
	m.AfterFunc(20, note).Stop()
	m.AfterFunc(1, note).Reset(25)
	m.Suspend(time.Hour)
	m.Advance(-100)
	m.Advance(129)
	if want := []Instant{10, 15, 25}; !slices.Equal(fired, want) || m.Pending() != 1 {
		t.Errorf("timers fired at %v with %d pending, want %v with 1", fired, m.Pending(), want)
	}
	m.StepWall(time.Minute)
	if m.Now() != 29 || m.Boot() != Instant(time.Hour+29) || m.Wall().Sub(manualEpoch) != time.Hour+time.Minute+29 {
		t.Errorf("the clocks read %v, %v and %v", m.Now(), m.Boot(), m.Wall())
	}
}
