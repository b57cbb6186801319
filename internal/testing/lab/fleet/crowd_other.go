//go:build !linux

package fleet

// MakeRoom does nothing outside Linux.
func MakeRoom(int) error { return nil }
