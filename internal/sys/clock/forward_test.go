package clock

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func TestForwardGoesOnFromBeforeAStepBack(t *testing.T) {
	var m Manual
	c, fired := Forward(t.Context(), &m), 0
	c.AfterFunc(3*time.Second, func() { fired++ })
	stopped := c.AfterFunc(3*time.Second, func() { t.Error("a stopped timer fired") })
	m.Advance(time.Second)
	stopped.Stop()
	before, boot := c.Now(), c.Boot()
	m.Advance(-time.Hour)
	if now := c.Now(); now != before || c.Boot().Sub(boot) != -time.Hour {
		t.Fatalf("Now moved by %v and Boot by %v", now.Sub(before), c.Boot().Sub(boot))
	}
	if m.Advance(2*time.Second - 1); fired != 0 {
		t.Fatal("the timer fired early")
	}
	if m.Advance(1); fired != 1 || c.Now().Sub(before) != 2*time.Second {
		t.Fatalf("2 s after the step, the timer has fired %d times, and Now has moved by %v", fired, c.Now().Sub(before))
	}
}

func TestForwardTakesNoRaceForAStep(t *testing.T) {
	c := Forward(t.Context(), System{})
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 100_000 {
				c.Now()
			}
		})
	}
	if readers.Wait(); c.(*forward).shift.Load() != 0 {
		t.Errorf("it has added %d ns to a sound clock", c.(*forward).shift.Load())
	}
}

// The process's clock is made once, so this runs in a process of its own. Nothing else there reads the clock.
func TestASleepOfAnIdleProcessEndsAfterAStepBack(t *testing.T) {
	path, child := os.LookupEnv(EnvVar)
	if !child {
		path = filepath.Join(t.TempDir(), "clock")
	}
	control, err := CreateControl(path)
	if err != nil {
		t.Fatal(err)
	}
	defer control.Close()
	if !child {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name(), "-test.timeout", "20s")
		cmd.Env = append(os.Environ(), EnvVar+"="+path)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.300s", err, out)
		}
		return
	}
	c, err := FromEnv()
	if err != nil {
		t.Fatal(err)
	}
	woke := make(chan struct{})
	c.AfterFunc(200*time.Millisecond, func() { close(woke) })
	control.Step(-time.Hour, true)
	<-woke
}
