package window

import "golang.org/x/sys/unix"

// askForHugePages saves misses in the address cache, each of which costs several more on a virtual
// machine. It is not for the Go heap, where the kernel would refill the pages that the runtime gives back.
func askForHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
