package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// KernelTimer runs on the machine's monotonic clock. Setting one of Go's timers wakes a thread, its
// firing wakes two more, and it is a millisecond late in an idle process. This one costs a system call
// to set, wakes one thread, and is on time.
type KernelTimer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewKernelTimer returns a timer that is not set.
func NewKernelTimer() (*KernelTimer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &KernelTimer{file: os.NewFile(uintptr(fd), "timer")}
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// Set has the timer fire once, after d. It replaces any earlier setting.
func (t *KernelTimer) Set(d time.Duration) { t.set(max(d, 1)) }

// Stop takes the setting back.
func (t *KernelTimer) Stop() { t.set(0) }

func (t *KernelTimer) set(d time.Duration) {
	_ = t.raw.Control(func(fd uintptr) { // it fails only after Close
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

// Wait returns true once the timer has fired, and false once it is closed.
func (t *KernelTimer) Wait() bool { return t.raw.Read(hasFired) == nil }

func hasFired(fd uintptr) bool {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

// Close ends any Wait.
func (t *KernelTimer) Close() { _ = t.file.Close() }
