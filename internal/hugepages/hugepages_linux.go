package hugepages

import "golang.org/x/sys/unix"

// Advise asks for huge pages for memory that starts at a page. A kernel without them ignores it.
func Advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// machineMemory returns 0 if it is unknown.
func machineMemory() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info)
	return info.Totalram * uint64(info.Unit)
}
