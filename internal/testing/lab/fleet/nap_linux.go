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
// Go process serves its own timers only once a millisecond. And a thread that sleeps in an ordinary system
// call has the runtime's monitor poll it every 20 µs, which cost more than generating the load.
type nap struct {
	timer, bell *trigger
	length      unix.ItimerSpec
}

func newNap() *nap {
	n, one := new(nap), uint64(1)
	n.timer = newTrigger(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))
	n.timer.arm = func(fd uintptr) (errno syscall.Errno) {
		_, _, errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&n.length)), 0, 0, 0)
		return errno
	}
	n.bell = newTrigger(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC))
	n.bell.arm = func(fd uintptr) (errno syscall.Errno) {
		_, _, errno = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
		return errno
	}
	return n
}

func (n *nap) sleep(d time.Duration) {
	if d <= 0 {
		runtime.Gosched()
		return
	}
	n.length.Value = unix.NsecToTimespec(int64(d))
	n.timer.await()
}

// sleepDeeply has the runtime poll the sockets and run all that is then ready. For the rest of the time, no packet or timer wakes
// the thread. With thousands of workers they would do so twice in each pass.
func (n *nap) sleepDeeply(d time.Duration) {
	end := time.Now().Add(d)
	n.bell.await()
	runtime.Gosched()
	if left := unix.NsecToTimespec(int64(time.Until(end))); left.Nano() > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
	}
}

func (n *nap) close() { _, _ = n.timer.file.Close(), n.bell.file.Close() }

// A trigger is a file that becomes readable some time after arm.
type trigger struct {
	file  *os.File
	raw   syscall.RawConn
	arm   func(fd uintptr) syscall.Errno
	armed bool
	step  func(fd uintptr) (done bool) // made once
}

func newTrigger(fd int, err error) *trigger {
	if err != nil {
		panic("fleet: cannot make a timer: " + err.Error())
	}
	t := &trigger{file: os.NewFile(uintptr(fd), "timer")}
	t.raw, _ = t.file.SyscallConn() // it fails only for a nil file
	t.step = func(fd uintptr) (done bool) {
		done, t.armed = t.armed || t.arm(fd) != 0, true
		return done
	}
	return t
}

func (t *trigger) await() {
	t.armed = false
	_ = t.raw.Read(t.step) // a failed nap is only a short one
}
