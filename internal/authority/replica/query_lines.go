package replica

import "sync"

// answersAtOnce of a caller's large answers may wait for a turn, or be in one. It is more than a caller can keep busy.
const answersAtOnce = 64

// answerLines has the queries wait without a goroutine that are behind those. A caller can ask for large answers far faster than they
// are made, and a hundred thousand stacks would take gibibytes, and keep the garbage collector on the cores that appends need.
type answerLines struct {
	mu     sync.Mutex
	byName map[lineName]*answerLine
}

// lineName gives a caller's sessions a line of their own, since leases depend on their changes.
type lineName struct {
	caller
	ofSessions bool
}

type answerLine struct {
	working int
	waiting []func()
}

// do runs answer, and then any that have come to wait. If the line has all its goroutines, it leaves answer to them and returns at once.
func (ls *answerLines) do(name lineName, answer func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byName[name]
	if l == nil {
		if l = new(answerLine); ls.byName == nil {
			ls.byName = map[lineName]*answerLine{}
		}
		ls.byName[name] = l
	}
	if l.waiting = append(l.waiting, answer); l.working == answersAtOnce {
		return
	}
	for l.working++; len(l.waiting) > 0; ls.mu.Lock() {
		answer, l.waiting[0], l.waiting = l.waiting[0], nil, l.waiting[1:]
		ls.mu.Unlock()
		answer()
	}
	if l.working--; l.working == 0 {
		delete(ls.byName, name)
	}
}
