package consensus

import "time"

// On a slow link a large message takes longer than any limit on silence. So its receiver notes each piece that arrives,
// and nobody gives the message up or asks for it again while that goes on.
const (
	// A message that has begun to arrive stands still if it gains less than arrivalPiece in pieceGap. On a full link,
	// TCP can hold one of a connection's stripes back for some seconds.
	arrivalPiece = 16 << 10
	pieceGap     = 10 * time.Second
	// An entry that has had to start again this often is getting nowhere.
	mostRestarts = 3
)

// Arriving says that a large message from a server has got further, and how many of its bytes have come.
func (c *Core) Arriving(from uint64, kind Kind, bytes uint64) {
	switch kind {
	case KindAppend:
		c.peer(from).arriving = bytes
	case KindSupply:
		if r := &c.repair; from == r.asked {
			r.askAt = max(r.askAt, c.time.age+pieceGap)
		}
		if s := &c.recovery; from == s.source {
			s.askedAt = max(s.askedAt, c.time.age+pieceGap-copyLimit)
		}
	default:
	}
}

// Carrying reports whether this server leads, and the next commit has been waiting for an entry that is still on its way.
func (n *Node) Carrying() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.handover.progress.carrying(n.core)
}
