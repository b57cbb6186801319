package dial

import (
	"context"
	"slices"
	"sync"
)

// A gate paces the handshakes with one door of those clients in a process that still have a
// connection. One goes first, and each that is welcomed lets two follow. So thousands move to a
// sound door within a dozen round trips, and a swamped one has a single handshake to answer.
type gate struct {
	mu       sync.Mutex
	inside   int
	welcomed int // in a row, since the gate was last empty
	waiting  []chan struct{}
}

// pass calls open when it is this client's turn, unless ctx ends first.
func (g *gate) pass(ctx context.Context, open func() (*Conn, error)) (*Conn, error) {
	turn := make(chan struct{})
	g.mu.Lock()
	g.waiting = append(g.waiting, turn)
	g.admit()
	g.mu.Unlock()

	var conn *Conn
	var err error
	select {
	case <-turn:
		conn, err = open()
	case <-ctx.Done():
		err = ctx.Err()
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.waiting, turn); i >= 0 {
		g.waiting = slices.Delete(g.waiting, i, i+1)
		return nil, err
	}
	g.inside--
	if g.welcomed++; err != nil {
		g.welcomed = 0
	}
	g.admit()
	return conn, err
}

func (g *gate) admit() {
	for len(g.waiting) > 0 && g.inside <= g.welcomed {
		close(g.waiting[0])
		g.waiting, g.inside = g.waiting[1:], g.inside+1
	}
	if g.inside == 0 {
		g.welcomed = 0
	}
}
