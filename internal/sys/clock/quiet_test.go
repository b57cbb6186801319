package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

// counting counts the timers that fire.
type counting struct {
	*bubbled
	fired chan struct{}
}

func (c counting) AfterFunc(d time.Duration, f func()) Timer {
	return c.bubbled.AfterFunc(d, func() {
		c.fired <- struct{}{}
		f()
	})
}

func TestALoneAlarmWakesNothingForASettingThatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := counting{&bubbled{start: time.Now()}, make(chan struct{}, 10)}
		a := NewAlarm(c, func() {})
		defer a.Close()
		a.Set(time.Second)
		a.Stop()
		time.Sleep(time.Minute)
		a.Set(time.Second)
		a.Set(2 * time.Second)
		time.Sleep(time.Minute)
		if len(c.fired) != 1 {
			t.Fatalf("%d timers fired", len(c.fired))
		}
	})
}

func TestQuietAlarmsGoOffAloneAndTogether(t *testing.T) {
	rang := make(chan int)
	first := NewQuietAlarm(System{}, func() { rang <- 1 })
	first.Set(time.Hour)
	first.Stop()
	first.Set(time.Millisecond)
	<-rang
	second := NewQuietAlarm(System{}, func() { rang <- 2 })
	defer second.Close()
	second.Set(20 * time.Millisecond)
	first.Set(time.Hour)
	first.Close()
	if got := <-rang; got != 2 {
		t.Fatalf("alarm %d went off", got)
	}
}
