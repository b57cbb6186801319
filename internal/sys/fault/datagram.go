package fault

import (
	"sync"
	"time"
)

// Arrive calls deliver when a datagram from the far side gets through. Across a partition that is never.
func (inj *Injector) Arrive(far Side, deliver func()) {
	inj.carry(0, deliver, func(n Network) bool { return n.CutIn.covers(far) })
}

// Leave is Arrive for a datagram to the far side.
func (inj *Injector) Leave(far Side, send func()) {
	inj.carry(1, send, func(n Network) bool { return n.CutOut.covers(far) })
}

// Clear reports whether Arrive and Leave would pass a datagram at once.
func (inj *Injector) Clear(far Side) bool {
	if inj == nil {
		return true
	}
	n := inj.net()
	return n.Delay == 0 && !n.CutIn.covers(far) && !n.CutOut.covers(far)
}

func (inj *Injector) carry(way int, pass func(), cut func(Network) bool) {
	if inj == nil {
		pass()
		return
	}
	switch n := inj.net(); {
	case cut(n):
	case n.Delay > 0:
		inj.delayed[way].add(n.Delay, pass)
	default:
		pass()
	}
}

// delayLine holds datagrams up and keeps their order, as a longer way does. Reordering is a fault of its own.
type delayLine struct {
	mu      sync.Mutex
	waiting []func()
	due     int // of those, with the one that is passing
}

func (l *delayLine) add(delay time.Duration, pass func()) {
	l.mu.Lock()
	l.waiting = append(l.waiting, pass)
	l.mu.Unlock()
	after(delay, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.due++; l.due == 1 {
			go l.passDue()
		}
	})
}

func (l *delayLine) passDue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; l.due > 0; l.due-- {
		pass := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		l.mu.Unlock()
		pass()
		l.mu.Lock()
	}
}
