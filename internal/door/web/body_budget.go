package web

import "sync"

// bodyBudget bounds the bodies of all calls that are being read or answered. It refuses a call and never makes one
// wait: half-read bodies could wait for each other.
//
// Three quarters of it go to whoever comes. The rest is kept for those who hold little, so that one client's flood does
// not shut out the others: an eighth for connections, and the last eighth for keys, since a client can open many connections.
type bodyBudget struct {
	limit int64

	mu     sync.Mutex
	used   int64
	byConn shares[string]
	byKey  shares[uint64]
}

// holder is whom a body is charged to.
type holder struct {
	conn string
	key  uint64
}

// shares has only those who hold something.
type shares[K comparable] map[K]int64

// add reports whether the holder then has no more than an even share of some room.
func (s *shares[K]) add(who K, more, room int64) bool {
	if *s == nil {
		*s = shares[K]{}
	}
	held := (*s)[who] + more
	if (*s)[who] = held; held == 0 {
		delete(*s, who)
	}
	return held*int64(len(*s)) <= room
}

// add changes a holder's charge, and reports whether there is room for that. It counts either way.
func (b *bodyBudget) add(h holder, more int64) (fits bool) {
	if more == 0 {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += more
	eighth := b.limit / 8
	modestConn, modestKey := b.byConn.add(h.conn, more, 2*eighth), b.byKey.add(h.key, more, 2*eighth)
	return more < 0 || b.used <= 6*eighth || modestConn && b.used <= 7*eighth || modestKey && b.used <= b.limit
}
