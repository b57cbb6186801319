package dial

import "crypto/tls"

// keptSessions is how many doors a client can resume a TLS session with.
const keptSessions = 32

// sessionsAt keeps TLS sessions by address. The library keeps them by host name, which doors can share.
type sessionsAt struct {
	cache tls.ClientSessionCache
	addr  string
}

func (s sessionsAt) Get(string) (*tls.ClientSessionState, bool) { return s.cache.Get(s.addr) }

func (s sessionsAt) Put(_ string, state *tls.ClientSessionState) { s.cache.Put(s.addr, state) }
