package door

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// A key may have this many connections for each place that it leaves free. So one key leaves a sixteenth of the door,
// and a key with few connections gets any place that is left. Nobody is pushed out, since that could cost a lease.
const heldPerFree = 15

// keyPlaces counts the connections that have shown a key and are no standbys, and so give way to no other.
type keyPlaces struct {
	byKey map[uint64]int
	total int
}

// takePlace counts a connection for a key, or refuses it. d.mu is held.
func (d *Door) takePlace(c *conn, key *pb.Key) error {
	id, p := key.GetId(), &d.places
	if _, admitted := d.conns[c]; !admitted || id == 0 || c.placeOf.Load() != 0 {
		return nil
	}
	if !d.hasPlaceBeside(p.byKey[id], 0) {
		return pb.KeyFillsDoor(d.cfg.Addr, d.maxConns, id, p.byKey[id])
	}
	c.placeOf.Store(id)
	p.byKey[id]++
	p.total++
	return nil
}

// hasPlaceBeside reports whether a key that holds so many places, and takes so many more, can then have another. d.mu is held.
func (d *Door) hasPlaceBeside(held, more int) bool {
	return (held+more)/heldPerFree < d.maxConns-d.places.total-more
}

// A client of the HTTP side has up to this many connections to its door.
const connsPerClient = 3

// TakesClients reports whether a client would get all its connections whatever its key, since a probe shows none.
func (d *Door) TakesClients() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hasPlaceBeside(d.places.total, connsPerClient-1) {
		return true
	}
	for _, held := range d.places.byKey {
		if !d.hasPlaceBeside(held, connsPerClient-1) {
			return false
		}
	}
	return true
}

func (d *Door) leavePlace(c *conn) {
	if id, p := c.placeOf.Swap(0), &d.places; id != 0 {
		p.total--
		if p.byKey[id]--; p.byKey[id] == 0 {
			delete(p.byKey, id)
		}
	}
}

// freeIfRevoked takes a revoked key's place back once the door is nearly full. Until then, its client is better served
// by the refusals that its requests get. d.mu is held.
func (d *Door) freeIfRevoked(c *conn) {
	if id := c.placeOf.Load(); id != 0 && !d.takesStandbys() && d.upstream.Barred(id) {
		_ = c.raw.Close()
	}
}

// ShowedKey lets the connection of an HTTP request keep its place. If the key has its share of the door already, it
// returns a refusal, which is to be treated like that of Full. ctx comes from WithConn.
func ShowedKey(ctx context.Context, key *pb.Key) error {
	c := httpConnOf(ctx)
	if c == nil || c.of.full != nil || c.keyed.Load() {
		return nil
	}
	d := c.of.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.takePlace(c.of, key); err != nil {
		return err
	}
	d.unlistKeyless(c.of)
	c.keyed.Store(true)
	return nil
}
