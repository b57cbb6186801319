package window

// askForHugePages does nothing, since macOS takes no such advice.
func askForHugePages([]byte) {}
