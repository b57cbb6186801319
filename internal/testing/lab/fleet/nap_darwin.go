package fleet

import "time"

// nap sleeps on the runtime's timers, which are precise on macOS.
type nap struct{}

func newNap() *nap                       { return new(nap) }
func (*nap) sleep(d time.Duration)       { time.Sleep(d) }
func (*nap) sleepDeeply(d time.Duration) { time.Sleep(d) }
func (*nap) close()                      {}
