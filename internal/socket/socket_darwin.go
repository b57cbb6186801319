package socket

import (
	"errors"
	"net"
	"time"
)

// Wrap returns conn, since macOS has no raw system calls.
func Wrap(conn net.Conn) net.Conn { return conn }

// Loop exists only on Linux.
type Loop struct{}

// NewLoop fails.
func NewLoop(time.Duration, func()) (*Loop, error) { return nil, errors.ErrUnsupported }

// Adopt declines.
func (*Loop) Adopt(net.Conn, func() error, func(error)) bool { return false }
