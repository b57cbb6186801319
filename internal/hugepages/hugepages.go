// Package hugepages asks the kernel to back memory with huge pages. A node's work is mostly reads of
// scattered memory, and on a virtual machine each miss in the address cache costs several more.
package hugepages

import (
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	mostHeap = 2 << 30
	// The runtime clears all of an allocation if any of it was used before, so each is small.
	piece = 4 << 20
)

var once sync.Once

// ForHeap does so for the start of the Go heap, up to an eighth of the machine's memory. Call it as
// the process starts. It takes no memory before that is used.
//
// The runtime has no setting for this. But it never unmaps heap, and fills the lowest addresses
// first. So advice on allocations outlives them, and covers those that follow.
func ForHeap() {
	once.Do(func() {
		collecting := debug.SetGCPercent(-1)
		pieces := make([][]byte, min(machineMemory()/8, mostHeap)/piece)
		for i := range pieces {
			pieces[i] = make([]byte, piece)
			Advise(pieces[i])
		}
		runtime.KeepAlive(pieces)
		debug.FreeOSMemory()
		debug.SetGCPercent(collecting)
	})
}
