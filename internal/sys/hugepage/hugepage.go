// Package hugepage asks for huge pages under memory that is read in no order. They save misses in the
// address cache, each of which costs several more on a virtual machine.
package hugepage

import (
	"runtime"
	"unsafe"
)

const size = 2 << 20

// Ask is for memory outside the Go heap.
func Ask(memory []byte) {
	advise(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)), true)
}

// Make is make for a large, long-lived slice. The advice ends when the slice is collected, since the kernel would
// otherwise keep refilling the pages that the runtime gives back.
func Make[T any](n int) []T {
	s := make([]T, n)
	if n == 0 {
		return s
	}
	at := uintptr(unsafe.Pointer(&s[0]))
	first, end := (at+size-1)/size*size, (at+uintptr(n)*unsafe.Sizeof(s[0]))/size*size
	if first < end {
		advise(first, end-first, true)
		runtime.AddCleanup(&s[0], func(bytes uintptr) { advise(first, bytes, false) }, end-first)
	}
	return s
}

// ForHeap asks for them under the next so many bytes that the Go heap takes. The kernel then refills whatever the runtime
// gives back, so the process may come to hold all of those bytes. Nodes must not use it: see journal/soak.md.
func ForHeap(bytes int) {
	Ask(make([]byte, bytes)) // this touches nothing, and the advice outlasts it
	runtime.GC()
}
