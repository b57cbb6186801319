package priority

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
)

// awaitParked waits until n goroutines that run the named function are waiting for a mutex.
func awaitParked(function string, n int) {
	for stacks, parked := make([]byte, 4<<20), 0; parked < n; runtime.Gosched() {
		parked = 0
		for stack := range bytes.SplitSeq(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")) {
			if bytes.Contains(stack, []byte("[sync.Mutex.Lock")) && bytes.Contains(stack, []byte(function)) {
				parked++
			}
		}
	}
}

type crowdTest struct {
	Mutex
	passed, before int // before is how many went ahead of the sender, or 0 until it has had its turn
	first          chan struct{}
}

func (c *crowdTest) client() {
	defer c.UnlockLow(c.LockLow())
	if c.passed++; c.passed == 1 {
		close(c.first)
	}
	if c.before == 0 {
		awaitParked("(*crowdTest).sender", 1)
	}
}

func (c *crowdTest) sender() {
	<-c.first
	c.Lock()
	defer c.Unlock()
	c.before = c.passed
}

func TestLockDoesNotWaitForTheCrowd(t *testing.T) {
	const crowd = 200
	c := &crowdTest{first: make(chan struct{})}
	var done sync.WaitGroup
	c.Lock()
	for range crowd {
		done.Go(c.client)
	}
	awaitParked("(*crowdTest).client", crowd)
	done.Go(c.sender)
	c.Unlock()
	if done.Wait(); c.before > crowd/2 || c.passed != crowd {
		t.Errorf("%d of %d went first", c.before, c.passed)
	}
}
