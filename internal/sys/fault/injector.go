// Package fault makes one process's network and disk misbehave on command, without root.
//
// A test holds the Control and the process holds the Injector. They share a mapped file, so a fault
// takes hold at once, and costs an atomic load for each operation while it is off. Faults run on the
// true clock, whatever the process's own clock does.
package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

var trueClock clock.System

// Injector applies the faults that a Control asks for. A nil one applies none and costs nothing.
type Injector struct {
	*switches
	links *links
	zone  *Zone
	undo  *undoLog // nil unless Options.Undo is set

	recordDelay time.Duration

	mu      sync.Mutex
	watched Network
	changed chan struct{} // closed once the network is no longer as watched; nil if nobody is polling
}

// FromEnv returns nil unless Env names a control file, in which case it warns on standard error.
func FromEnv() (*Injector, error) {
	path := os.Getenv(Env)
	if path == "" {
		return nil, nil
	}
	inj, err := Open(path)
	if err != nil {
		return nil, fmt.Errorf("%s=%s: %w; unset it to run without injected faults", Env, path, err)
	}
	fmt.Fprintf(os.Stderr, "WARNING: %s is set, so this process's network and disk can be made to fail. Use it for tests only.\n", Env)
	return inj, nil
}

// Open returns the Injector of a control file.
func Open(path string) (*Injector, error) {
	c, err := mapControl(path)
	if err != nil {
		return nil, err
	}
	var o Options
	if c.magic != magic || json.Unmarshal(c.mapped[switchesSize:], &o) != nil {
		return nil, errors.Join(errNotControl, c.Close())
	}
	if err := c.mapLinks(path); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.links.opened.Store(true)
	inj := &Injector{switches: c.switches, links: c.links, zone: o.Zone, recordDelay: o.RecordDelay}
	if o.Undo != "" {
		inj.undo = &undoLog{dir: o.Undo, keep: max(o.Keep, writeBackAfter)}
	}
	return inj, nil
}

// pollEvery is how late a healed partition may be noticed.
const pollEvery = 4 * time.Millisecond

// change returns a channel that is closed once the network differs from seen. All waiters share one poller.
func (inj *Injector) change(seen Network) <-chan struct{} {
	inj.mu.Lock()
	defer inj.mu.Unlock()
	if inj.changed != nil && inj.watched == seen {
		return inj.changed
	}
	changed := make(chan struct{})
	inj.watched, inj.changed = seen, changed
	go func() {
		for inj.net() == seen {
			sleep(pollEvery)
		}
		inj.mu.Lock()
		defer inj.mu.Unlock()
		if inj.changed == changed {
			inj.changed = nil
		}
		close(changed)
	}()
	return changed
}
