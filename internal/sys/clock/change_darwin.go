package clock

import (
	"sync/atomic"
	"time"
)

// awaitChange returns once the version may have changed. Without futexes, it polls.
func awaitChange(*atomic.Uint32, uint32) { time.Sleep(10 * time.Millisecond) }

func announceChange(*atomic.Uint32) {}
