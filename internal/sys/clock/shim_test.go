package clock

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func newShim(t testing.TB) (*Control, Clock) {
	path := filepath.Join(t.TempDir(), "clock")
	control, err := CreateControl(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = control.Close() })
	c, err := OpenShim(path)
	if err != nil {
		t.Fatal(err)
	}
	return control, c
}

func TestShimStartsAtTrueTime(t *testing.T) {
	_, c := newShim(t)
	before := System{}.Boot()
	boot := c.Boot()
	if after := (System{}).Boot(); boot < before || boot > after {
		t.Errorf("the boot clock reads %d, between true readings of %d and %d", boot, before, after)
	}
	if off := time.Since(c.Wall()).Abs(); off > time.Minute {
		t.Errorf("the wall clock is off by %v", off)
	}
}

func TestShimSteps(t *testing.T) {
	control, c := newShim(t)
	control.Freeze()
	now, boot, wall := c.Now(), c.Boot(), c.Wall()
	for _, step := range []struct {
		name             string
		do               func()
		wantAll, andWall time.Duration
	}{
		{"nothing", func() { time.Sleep(time.Millisecond) }, 0, 0},
		{"wall step", func() { control.Step(time.Hour, false) }, 0, time.Hour},
		{"step back", func() { control.Step(-time.Minute, true) }, -time.Minute, time.Hour},
		{"offset", func() { control.SetOffset(-time.Second) }, -time.Minute, -time.Second},
		{"rate", func() { control.SetRate(5) }, -time.Minute, -time.Second},
	} {
		step.do()
		got := []time.Duration{c.Now().Sub(now), c.Boot().Sub(boot), c.Wall().Sub(wall)}
		if want := []time.Duration{step.wantAll, step.wantAll, step.wantAll + step.andWall}; !slices.Equal(got, want) {
			t.Errorf("after %s, the clocks have moved by %v, want %v", step.name, got, want)
		}
	}
	control.Reset()
	if s := control.Setting(); s != (Setting{}) {
		t.Errorf("after a reset, the setting is %+v", s)
	}
}

func TestShimDrifts(t *testing.T) {
	for _, rate := range []float64{-0.5, 3} {
		control, c := newShim(t)
		control.SetRate(rate)
		outerStart, start, innerStart := System{}.Boot(), c.Boot(), System{}.Boot()
		time.Sleep(20 * time.Millisecond)
		innerEnd, end, outerEnd := System{}.Boot(), c.Boot(), System{}.Boot()
		got := time.Duration(float64(end-start) / (1 + rate))
		if got < innerEnd.Sub(innerStart)-10 || got > outerEnd.Sub(outerStart)+10 {
			t.Errorf("at rate %v it moved by %v in %v", rate, end.Sub(start), innerEnd.Sub(innerStart))
		}
	}
}

// A holder gives up its leases when its clock runs backward, so a change of rate must never look like that.
func TestShimNeverRunsBackwardUnasked(t *testing.T) {
	control, c := newShim(t)
	done := make(chan struct{})
	var readers sync.WaitGroup
	for _, read := range []func() Instant{c.Now, c.Boot} {
		readers.Go(func() {
			for last := read(); ; {
				now := read()
				if now < last {
					t.Errorf("the clock went back by %v", last.Sub(now))
					return
				}
				last = now
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for range 5000 {
		control.SetRate(100)
		control.Freeze()
		control.Thaw()
		control.SetRate(-0.9)
	}
	close(done)
	readers.Wait()
}

func TestShimTimersFollowTheClock(t *testing.T) {
	control, c := newShim(t)
	fired := make(chan Instant, 1)
	check := func(deadline Instant) {
		t.Helper()
		if at := <-fired; at < deadline {
			t.Errorf("the timer fired %v early", deadline.Sub(at))
		}
	}
	control.Freeze()
	start := c.Now()
	timer := c.AfterFunc(time.Millisecond, func() { fired <- c.Now() })
	time.Sleep(20 * time.Millisecond)
	if !timer.Reset(time.Hour) {
		t.Fatal("a timer fired while the clock was frozen")
	}
	control.Step(2*time.Hour, false)
	control.Step(time.Hour-1, true)
	time.Sleep(20 * time.Millisecond)
	control.Step(1, true)
	check(start.Add(time.Hour))

	start = c.Now()
	if timer.Reset(time.Hour) {
		t.Error("Reset says that a timer which has fired was pending")
	}
	control.SetRate(1e5)
	control.Thaw()
	check(start.Add(time.Hour))

	control.Freeze()
	timer.Reset(time.Second)
	if !timer.Stop() || timer.Stop() {
		t.Error("Stop must report a pending timer exactly once")
	}
	later := make(chan struct{})
	c.AfterFunc(time.Minute, func() { close(later) })
	control.Step(time.Minute, true)
	if <-later; len(fired) > 0 {
		t.Error("a stopped timer fired")
	}
}

func TestControlRefusesOtherFiles(t *testing.T) {
	for _, content := range []string{"notes", strings.Repeat("x", controlSize)} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := CreateControl(path)
		if kept, _ := os.ReadFile(path); err == nil || string(kept) != content {
			t.Errorf("got %v, and the file holds %q", err, kept)
		}
	}
	if _, err := OpenShim(filepath.Join(t.TempDir(), "missing")); err == nil || !strings.Contains(err.Error(), "driftproof clock") {
		t.Errorf("a missing file gives %v", err)
	}
}

func BenchmarkClocks(b *testing.B) {
	_, shimmed := newShim(b)
	for name, c := range map[string]Clock{"system": System{}, "shim": shimmed} {
		timer := c.AfterFunc(time.Hour, func() {})
		for op, f := range map[string]func(){"Now": func() { c.Now() }, "Boot": func() { c.Boot() }, "Reset": func() { timer.Reset(time.Hour) }} {
			b.Run(op+"/"+name, func(b *testing.B) {
				for b.Loop() {
					f()
				}
			})
		}
		timer.Stop()
	}
}
