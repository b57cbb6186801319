//go:build !amd64

package prefetch

import "unsafe"

const cacheLine = 64

// fetch loads a byte from each cache line. The result means nothing: it only keeps the compiler from dropping the loads.
//
//go:norace
//go:noinline
func fetch(start unsafe.Pointer, size uintptr) (sum byte) {
	for at := uintptr(0); at < size; at += cacheLine {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	return sum
}
