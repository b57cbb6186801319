package replica

import (
	"cmp"
	"time"
)

// slowTooLong is after how many beats a slow node makes the cluster degraded, whatever the cause. A burst of load is over
// by then, or its clients have moved.
const slowTooLong = int64(20 * time.Second / beat)

// noteSlow records since which beat each name of describeSlow has been on that list.
func (r *Replica) noteSlow() {
	names := r.describeSlow(r.raft.Load().View)
	if len(names) == 0 {
		r.doors.slowSince.Store(nil)
		return
	}
	since := map[string]int64{}
	for _, name := range names {
		since[name] = r.slowSince(name)
	}
	r.doors.slowSince.Store(&since)
}

// slowSince returns the present beat for a name that noteSlow has not recorded.
func (r *Replica) slowSince(name string) (at int64) {
	if since := r.doors.slowSince.Load(); since != nil {
		at = (*since)[name]
	}
	return cmp.Or(at, r.beats.Load())
}
