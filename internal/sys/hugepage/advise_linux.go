package hugepage

import "golang.org/x/sys/unix"

// advise changes no byte, so neither a failure nor memory that has found another use does harm.
func advise(at, bytes uintptr, huge bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, bytes, advice)
}

// NoMore leaves the process the huge pages that it has. On a virtual machine, the first use of a new one can stop a thread for 5 ms.
func NoMore() { _ = unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0) }
