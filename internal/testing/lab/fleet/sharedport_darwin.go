package fleet

// sharedPort exists only on Linux.
type sharedPort struct{}

func openSharedPort(int) *sharedPort { return nil }

func (*sharedPort) dial(_ *connection, other dialFunc) dialFunc { return other }
func (*sharedPort) receive()                                    {}
func (*sharedPort) send()                                       {}
