package prefetch

import "unsafe"

// fetch uses the processor's own instruction, which unlike a load does not wait for the memory.
//
//go:noescape
func fetch(start unsafe.Pointer, size uintptr)
