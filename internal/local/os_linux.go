package local

import "syscall"

// memoryDir holds the servers' witness folders.
const memoryDir = "/dev/shm"

func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
