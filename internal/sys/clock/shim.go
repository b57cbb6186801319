package clock

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

// EnvVar names the environment variable that holds the path of a control file.
const EnvVar = "DRIFTPROOF_CLOCK"

// FromEnv returns the process's clock: System, or the shim if DRIFTPROOF_CLOCK names a control
// file. System still tells the true time beneath the shim.
func FromEnv() (Clock, error) { return fromEnv() }

var fromEnv = sync.OnceValues(func() (Clock, error) {
	path := os.Getenv(EnvVar)
	if path == "" {
		return System{}, nil
	}
	c, err := OpenShim(path)
	if err != nil {
		return nil, fmt.Errorf("%s is set: %w", EnvVar, err)
	}
	fmt.Fprintf(os.Stderr, "WARNING: THIS PROCESS RUNS ON A FALSE CLOCK, set by %s=%q. Use it for tests only.\n", EnvVar, path)
	return Forward(context.Background(), c), nil
})

// OpenShim returns a clock that obeys a control file. It lasts as long as the process, and may step back: see Forward.
func OpenShim(path string) (Clock, error) {
	c, err := mapControl(path, 0)
	if err != nil {
		return nil, err
	}
	s := &shim{file: c.file}
	s.bootAtZero = System{}.Boot() - System{}.Now()
	s.wallAtZero = time.Now().UnixNano() - int64(s.trueNow())
	go s.followChanges(s.file.version.Load())
	return s, nil
}

type shim struct {
	file *controlFile
	// bootAtZero turns System.Now, which needs no system call, into the boot clock's scale.
	bootAtZero Instant
	wallAtZero int64
	// Pending timers are spread over several sets only to spread the locking.
	timers [16]timerSet
}

func (s *shim) trueNow() Instant { return s.bootAtZero + System{}.Now() }

func (s *shim) Now() Instant {
	l, t := s.file.read(s.trueNow)
	return l.at(t)
}

func (s *shim) Boot() Instant {
	l, t := s.file.read(System{}.Boot)
	return l.at(t)
}

func (s *shim) Wall() time.Time {
	l, t := s.file.read(s.trueNow)
	return time.Unix(0, s.wallAtZero+int64(l.at(t))).Add(l.offset)
}

func (s *shim) AfterFunc(d time.Duration, f func()) Timer {
	t := &shimTimer{shim: s, set: &s.timers[rand.IntN(len(s.timers))], f: f}
	t.Reset(d)
	return t
}

// followChanges sets every pending timer again after each change. It sleeps in between.
func (s *shim) followChanges(seen uint32) {
	for {
		awaitChange(&s.file.version, seen)
		version := s.file.version.Load()
		if version == seen {
			continue
		}
		seen = version
		for i := range s.timers {
			set := &s.timers[i]
			set.mu.Lock()
			for t := range set.pending {
				t.arm()
			}
			set.mu.Unlock()
		}
	}
}

type timerSet struct {
	mu      sync.Mutex
	pending map[*shimTimer]struct{}
}

// A shimTimer sets a real timer for when its deadline should come, and looks again when that fires.
type shimTimer struct {
	shim *shim
	set  *timerSet
	f    func()
	// Guarded by set.mu.
	deadline Instant
	real     *time.Timer
}

// longestWait keeps the arithmetic on timers from overflowing.
const longestWait = 50 * 365 * 24 * time.Hour

func (t *shimTimer) Reset(d time.Duration) bool {
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	_, pending := t.set.pending[t]
	if t.set.pending == nil {
		t.set.pending = map[*shimTimer]struct{}{}
	}
	t.set.pending[t] = struct{}{}
	t.deadline = t.shim.Now().Add(min(d, longestWait))
	t.arm()
	return pending
}

func (t *shimTimer) Stop() bool {
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	_, pending := t.set.pending[t]
	delete(t.set.pending, t)
	t.real.Stop()
	return pending
}

func (t *shimTimer) arm() {
	l, now := t.shim.file.read(t.shim.trueNow)
	var wait time.Duration
	if left := t.deadline.Sub(l.at(now)); left > 0 {
		wait = time.Duration(min(float64(left)/l.speed()+1, float64(longestWait)))
	}
	if t.real == nil {
		t.real = time.AfterFunc(wait, t.fire)
	} else {
		t.real.Reset(wait)
	}
}

func (t *shimTimer) fire() {
	t.set.mu.Lock()
	_, pending := t.set.pending[t]
	due := pending && t.shim.Now() >= t.deadline
	if due {
		delete(t.set.pending, t)
	} else if pending {
		t.arm()
	}
	t.set.mu.Unlock()
	if due {
		t.f()
	}
}
