package tail

import "golang.org/x/sys/unix"

// preferHugePages is a hint. Sealing reads a window in no order, and with small pages nearly every event misses the TLB.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }
