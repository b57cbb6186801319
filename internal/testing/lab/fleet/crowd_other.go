//go:build !linux

package fleet

// MakeRoom does nothing outside Linux.
func MakeRoom(_, _ int) error { return nil }
