package hugepages

// Advise does nothing, since macOS takes no such advice.
func Advise([]byte) {}

func machineMemory() uint64 { return 0 }
