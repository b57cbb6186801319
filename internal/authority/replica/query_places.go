package replica

import (
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// queryPlaces bounds a server's unanswered queries, however many doors choose it.
type queryPlaces struct {
	most     int
	mu       sync.Mutex
	all      int
	byCaller map[caller]int
}

// placesIn returns the most places of a server with so many bytes of memory. Its queries then take no more than about half of it.
func placesIn(memory uint64) int {
	const bytesOfAPlace, fewest = 12 << 10, 4096 // that is mostly a goroutine's stack
	return int(min(max(memory/2/bytesOfAPlace, fewest), wire.MaxQueries))
}

// caller is a client's connection to a door, or with the number 0 the door itself.
type caller struct {
	door   *wire.Outbox
	number uint64
}

// take reports whether there is room for a query. If so, its places must be given back.
func (p *queryPlaces) take(c caller, req *pb.Request, places int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all >= p.most || c.number != 0 && !wire.HasPlace(req, p.most, p.all, p.byCaller[c]) {
		return false
	}
	if p.byCaller == nil {
		p.byCaller = map[caller]int{}
	}
	p.all += places
	p.byCaller[c] += places
	return true
}

func (p *queryPlaces) giveBack(c caller, places int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all -= places
	if p.byCaller[c] -= places; p.byCaller[c] == 0 {
		delete(p.byCaller, c)
	}
}
