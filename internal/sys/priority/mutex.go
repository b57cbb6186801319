// Package priority lets urgent work go first: at a mutex, on a core and on the disk.
package priority

import "sync"

// Mutex is shared by thousands of clients' goroutines and the few that send bundles and take answers.
// A busy sync.Mutex serves its waiters in order, so each step of those few would wait for all the
// others, and a door that was short of CPU would pass on almost nothing. So callers of LockLow queue
// outside, and a caller of Lock waits for one of them at most.
type Mutex struct {
	sync.Mutex
	outside sync.Mutex
}

// LockLow locks at low priority. Give its result to UnlockLow.
func (m *Mutex) LockLow() (queued bool) {
	if m.TryLock() {
		return false
	}
	m.outside.Lock()
	m.Lock()
	return true
}

// UnlockLow undoes LockLow.
func (m *Mutex) UnlockLow(queued bool) {
	m.Unlock()
	if queued {
		m.outside.Unlock() // last, since it may give the processor to the next in line
	}
}
