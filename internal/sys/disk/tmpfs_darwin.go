package disk

// InMemory returns the folder, and whether it is known to be in memory.
func InMemory(d Dir) (FS, bool) { return d, false }
