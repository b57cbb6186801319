package fleet

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// nap sleeps precisely and cheaply, on a kernel timer that the runtime polls like a socket. An idle
// Go process serves its own timers only once a millisecond. And a thread that sleeps in a system
// call has the runtime's monitor poll it every 20 µs, which cost more than generating the load.
type nap struct {
	file   *os.File
	raw    syscall.RawConn
	length unix.ItimerSpec
	set    bool
	step   func(fd uintptr) bool // arm, bound once
}

func newNap() *nap {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic("fleet: cannot make a timer: " + err.Error())
	}
	n := &nap{file: os.NewFile(uintptr(fd), "timer")}
	n.raw, _ = n.file.SyscallConn() // it fails only for a nil file
	n.step = n.arm
	return n
}

func (n *nap) sleep(d time.Duration) {
	if d <= 0 {
		runtime.Gosched()
		return
	}
	n.length.Value, n.set = unix.NsecToTimespec(int64(d)), false
	_ = n.raw.Read(n.step) // a failed nap is only a short one
}

// arm sets the timer when first called, which also clears its last expiry. It is called again once that is due.
func (n *nap) arm(fd uintptr) (done bool) {
	if n.set {
		return true
	}
	n.set = true
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&n.length)), 0, 0, 0)
	return errno != 0
}

func (n *nap) close() { _ = n.file.Close() }
