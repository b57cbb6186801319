package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/sets"
)

// A bundle counts in the window that it is named for, or in the next. A busy set may fill both before a slow door's
// bundle arrives. Its windows then get slack, so that the door's next bundle counts, and its nodes keep their bundle
// logs that much longer. See journal/slow-door.md.

// slackLasts is how long a set keeps its slack after a bundle last needed any. It is part of the log's format.
const slackLasts = 30 * time.Second

const _ = uint(sets.MaxSlack - unsealedWindows)

// noteAge takes the window in the name of a bundle that has arrived.
func (m *Machine) noteAge(l *ledger, named uint64) {
	if open := l.window().Number; m.has(windowSlack) && named < open && open-named > 1 {
		most := unsealedWindows * defaultWindowWeight / max(m.windowWeight, 1)
		l.SlackWanted, l.SlackWantedMs = max(m.slackWanted(l), min(2*(open-named), most)), m.clock.now.Milliseconds()
	}
}

func (m *Machine) slackWanted(l *ledger) uint64 {
	if (m.clock.now - slackLasts).Milliseconds() >= l.SlackWantedMs {
		return 0
	}
	return l.SlackWanted
}

// nextSlack returns the slack of the window that follows one cut as full at an index. It grows by at most one, since nodes may have
// dropped what the open window refuses. An erasure's second cut ends the life of every earlier bundle.
func (m *Machine) nextSlack(l *ledger, index uint64) uint64 {
	if m.erasure.GetCut() == index {
		return 0
	}
	return min(l.open().Slack+1, m.slackWanted(l))
}
