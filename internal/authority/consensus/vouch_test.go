package consensus

import (
	"strings"
	"testing"
	"time"
)

func TestServerStopsWhenItsSnapshotIsOfAHistoryThatWasGivenUp(t *testing.T) {
	w := newWorld(t, 3, 13)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	c.cut = true
	w.run(5 * time.Second)
	a.takeSnapshot()
	b.takeSnapshot()
	w.until("the leader's log begins far past the end of another's", func() bool { return a.core.log.base.index > c.applied+2000 })
	w.run(100 * time.Millisecond) // the next write records that
	base := a.core.log.base.index
	a.kill()
	b.kill()
	b.wipe()
	b.start()
	w.run(10 * time.Millisecond)
	c.cut = false
	for index := c.applied + 1; index <= w.committed; index++ { // the operator accepts the loss
		delete(w.history, index)
	}
	w.committed = c.applied
	w.must(b.core.Vouch())
	w.until("the others have a leader", func() bool { return c.core.leading() })
	clear(w.history)
	a.start()
	w.until("the server that knows better stops", func() bool { clear(w.history); return a.err != nil })
	if !strings.Contains(a.err.Error(), "lacks entries committed here") || c.applied >= base {
		t.Errorf("with a snapshot past entry %d, it gave %v when the others were at %d", base, a.err, c.applied)
	}
}
