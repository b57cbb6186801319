package local

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// stopTimeout is how long Stop waits before it kills.
const stopTimeout = 10 * time.Second

// Process is a child process. It is safe for concurrent use, and a nil one is like one that has ended.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error // set before done is closed
}

// Spawn starts cmd in a process group of its own, so that Ctrl-C reaches only the parent, which
// stops its children in order. On Linux the child is killed when the parent dies.
func Spawn(cmd *exec.Cmd) (*Process, error) {
	cmd.SysProcAttr = childAttributes()
	p := &Process{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel ties the child to the thread that started it, so that thread must outlive it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} {
	if p == nil {
		ended := make(chan struct{})
		close(ended)
		return ended
	}
	return p.done
}

// PID returns the process id, or 0 once the process has ended.
func (p *Process) PID() int {
	select {
	case <-p.Done():
		return 0
	default:
		return p.cmd.Process.Pid
	}
}

// Err says how the process ended. It is nil while it runs, and after exit code 0.
func (p *Process) Err() error {
	if p == nil || p.PID() != 0 {
		return nil
	}
	return p.err
}

// Signal sends sig, or returns os.ErrProcessDone.
func (p *Process) Signal(sig os.Signal) error {
	if p == nil {
		return os.ErrProcessDone
	}
	return p.cmd.Process.Signal(sig)
}

// Kill sends SIGKILL, and waits for the process to end.
func (p *Process) Kill() {
	_ = p.Signal(os.Kill)
	<-p.Done()
}

// Stop sends SIGTERM, also to a paused process, and waits for it to end. It kills one that takes
// too long. It returns Err, or nil if the process had ended before.
func (p *Process) Stop() error {
	if p.Signal(syscall.SIGTERM) != nil {
		<-p.Done()
		return nil
	}
	_ = p.Signal(syscall.SIGCONT)
	defer clock.System{}.AfterFunc(stopTimeout, p.Kill).Stop()
	<-p.Done()
	return p.Err()
}
