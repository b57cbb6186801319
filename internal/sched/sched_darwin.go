// Package sched tells the kernel's scheduler what kind of process this is.
package sched

// PreferShortTurns does nothing on macOS.
func PreferShortTurns() {}
