package window

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/hugepage"
)

// reserve maps room for n values outside the Go heap. T must hold no pointers. Pages cost memory
// only once they are touched, the values never move, and the garbage collector, which lets the heap
// grow to twice what is live, does not count them.
func reserve[T any](n int) []T {
	var zero T
	b, err := unix.Mmap(-1, 0, n*int(unsafe.Sizeof(zero)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("window: out of memory: reserving room for %d values: %v", n, err))
	}
	hugepage.Ask(b) // sorting reads a window in no order
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), n)
}

// unreserve undoes reserve.
func unreserve[T any](s []T) {
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(s[0])))); err != nil {
		panic(fmt.Sprintf("window: freeing a window: %v", err))
	}
}
