package hugepage

// advise does nothing, since macOS takes no such advice.
func advise(_, _ uintptr, _ bool) {}

// NoMore does nothing here.
func NoMore() {}
