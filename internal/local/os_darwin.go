package local

import (
	"io"
	"syscall"
)

// memoryDir holds the servers' witness folders. macOS has no tmpfs, but empties this when it boots.
const memoryDir = "/tmp"

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// hold does nothing, since macOS would then not let a node listen. Its outgoing connections get ports from 49152.
func hold(int) (io.Closer, error) { return new(claims), nil }
