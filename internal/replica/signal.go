package replica

import "sync"

// signal wakes everyone who waits for something to happen. It costs little while nobody does.
type signal struct {
	mu   sync.Mutex
	next chan struct{}
}

// wait returns a channel that the next call of fire closes. Call it before looking at what may change.
func (s *signal) wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// fired reports whether a channel from wait has been closed.
func fired(next <-chan struct{}) bool {
	select {
	case <-next:
		return true
	default:
		return false
	}
}

// ring wakes the one goroutine that waits on a channel with one slot. Rings that it has not heard yet count as one.
func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
