package clock

import (
	"errors"
	"time"
)

// KernelTimer exists only on Linux.
type KernelTimer struct{}

// NewKernelTimer fails.
func NewKernelTimer() (*KernelTimer, error) { return nil, errors.ErrUnsupported }

// Set does nothing.
func (*KernelTimer) Set(time.Duration) {}

// Stop does nothing.
func (*KernelTimer) Stop() {}

// Wait returns false.
func (*KernelTimer) Wait() bool { return false }

// Close does nothing.
func (*KernelTimer) Close() {}
