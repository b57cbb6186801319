package storage

import (
	"maps"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The log may have lost the entry that listed a node, and with it the node's address. Its files may be the last copy of some
// events, and it may have seen commits that the log lacks. So a node that has files keeps calling the servers. It does
// not wait until it misses the leader, since the next one asks for only a few seconds.

const (
	callInEvery = time.Second
	// A server remembers so many callers, for so long.
	maxCallers, callerLasts = 256, 6 * callInEvery
)

func (n *Node) callIn() {
	n.mu.RLock()
	held := len(n.sets)
	n.mu.RUnlock()
	if held == 0 {
		return
	}
	var calls sync.WaitGroup
	for _, server := range n.cfg.Servers {
		calls.Go(func() { _ = n.peers.Do(n.ctx, server, rpc.Call{Type: typeCallIn, Request: []byte(n.cfg.Addr)}) }) // or else the next round does
	}
	calls.Wait()
}

// callers are the nodes that have called in to a server.
type callers struct {
	mu   sync.Mutex
	byID map[uint64]caller
}

type caller struct {
	addr string
	at   clock.Instant
}

func (c *callers) note(id uint64, addr string, now clock.Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byID == nil {
		c.byID = map[uint64]caller{}
	}
	maps.DeleteFunc(c.byID, func(other uint64, known caller) bool { return other == id || now.Sub(known.at) > callerLasts })
	if len(c.byID) < maxCallers && len(addr) <= wire.MaxNameBytes && utf8.ValidString(addr) {
		c.byID[id] = caller{addr, now}
	}
}

// Callers implements Host.
func (n *Node) Callers() (nodes []*pb.SetMember) {
	n.callers.mu.Lock()
	defer n.callers.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(n.callers.byID)) {
		if c := n.callers.byID[id]; n.cfg.Clock.Now().Sub(c.at) <= callerLasts {
			nodes = append(nodes, &pb.SetMember{Id: id, PeerAddr: c.addr})
		}
	}
	return nodes
}

// Callers implements Host.
func (*Remote) Callers() []*pb.SetMember { return nil }
