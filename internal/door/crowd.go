package door

import "sync"

// crowdLock is a mutex that thousands of clients' goroutines share with the few that send bundles and
// take answers. A busy mutex serves its waiters in order, so each step of those few would wait for the
// whole crowd, and a door that was short of CPU would pass on almost nothing. So the crowd queues
// outside, and those who call Lock wait for one of it at most.
type crowdLock struct {
	sync.Mutex
	outside sync.Mutex
}

// enter is Lock for a client's goroutine. Give its result to leave.
func (l *crowdLock) enter() (queued bool) {
	if l.TryLock() {
		return false
	}
	l.outside.Lock()
	l.Lock()
	return true
}

func (l *crowdLock) leave(queued bool) {
	l.Unlock()
	if queued {
		l.outside.Unlock() // last, since it may give the processor to the next in line
	}
}
