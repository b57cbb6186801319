package fleet

// sharedPort exists only on Linux.
type sharedPort struct{}

func openSharedPort(int) *sharedPort { return nil }

func (*sharedPort) dial(_ *connection, cfg *Config) dialFunc { return cfg.DialDatagrams }
func (*sharedPort) receive()                                 {}
func (*sharedPort) send()                                    {}
