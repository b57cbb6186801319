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
