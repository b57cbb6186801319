package local

import "syscall"

// memoryDir holds the servers' witness folders. macOS has no tmpfs, but empties this when it boots.
const memoryDir = "/tmp"

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
