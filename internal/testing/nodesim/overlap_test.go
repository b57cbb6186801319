package nodesim

import (
	"testing"
	"time"
)

// Each of three sets holds a part of one stream, which must stay whole though every node that is said to be needless is given up.
func TestOverlappingChangesFreeNoNodeThatIsNeeded(t *testing.T) {
	tellWithWindows(t, 4<<10, func(w *world, d dice) {
		w.setup.Deletes = true
		c := w.cluster.connectTo(w.cluster.nodes[w.setup.Servers])
		admin, l := operator{w: w, p: w.observer, c: c, dice: d}, w.acquire(c, probeShard, time.Minute)
		for range 2 {
			for set := range 3 {
				w.within("a new set", func() {
					admin.addSet(3)
					if admin.drain(0); set > 0 {
						previous := w.cluster.sets[len(w.cluster.sets)-2]
						admin.drain(previous.id)
						previous.drained = true
					}
				})
				for range 10 {
					w.store(d, l)
				}
			}
			w.within("set 0 to take appends", func() { admin.resume(0) })
			w.overlapChanges(d)
			w.readProbe(c, l)
		}
	})
}
