package guard

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A backstop has the kernel kill its targets when this process dies, however it dies, and kill this
// process when a timer fires, even if it is paused.
//
// Each target has a pipe whose ends are both held here. When one end of a pipe closes, the kernel signals
// the owner of the other, and that signal is set to SIGKILL. The kernel remembers the owner itself and not
// its id, so no stranger can be hit.
type backstop struct {
	pipes map[int][2]int // by a process's id, or minus a group's
	timer int32
}

// newBackstop has this process's group as its first target.
func newBackstop() (*backstop, error) {
	b := &backstop{pipes: map[int][2]int{}}
	event := struct { // struct sigevent, whose notify is 0 for a signal
		value          uintptr
		signal, notify int32
		_              [56]byte
	}{signal: int32(unix.SIGKILL)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&b.timer))); errno != 0 {
		return nil, os.NewSyscallError("timer_create", errno)
	}
	return b, b.arm(-os.Getpid())
}

func (b *backstop) fireIn(d time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, _ = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(b.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // it fails only for a bad timer or time
}

// add fails if the target has just ended, or files are short. The next set tries again.
func (b *backstop) add(target int) { _ = b.arm(target) }

func (b *backstop) set(targets map[int]bool) {
	for target := range targets {
		if _, armed := b.pipes[target]; !armed {
			b.add(target)
		}
	}
	for target, ends := range b.pipes {
		if !targets[target] {
			disarm(ends)
			delete(b.pipes, target)
		}
	}
}

func (b *backstop) arm(target int) (err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	_ = fcntl(ends[0], unix.F_SETPIPE_SZ, 1) // so that many do not use up the user's quota of pipe buffers
	for _, fd := range ends {
		err = errors.Join(err, fcntl(fd, unix.F_SETOWN, target), fcntl(fd, unix.F_SETSIG, int(unix.SIGKILL)), fcntl(fd, unix.F_SETFL, unix.O_ASYNC))
	}
	if err != nil {
		disarm(ends)
		return err
	}
	b.pipes[target] = ends
	return nil
}

func disarm(ends [2]int) {
	for _, fd := range ends {
		_ = fcntl(fd, unix.F_SETFL, 0)
	}
	for _, fd := range ends {
		_ = unix.Close(fd)
	}
}

func fcntl(fd, command, arg int) error {
	_, err := unix.FcntlInt(uintptr(fd), command, arg)
	return os.NewSyscallError("fcntl", err)
}
