package door

import "github.com/driftproof/driftproof/internal/pb"

// A client's standby connection is idle until its own door fails. Standbys count toward no share of the door, and never
// keep out a client that has no other connection.

// inUse returns the number of all other connections. d.mu is held.
func (d *Door) inUse() int { return len(d.conns) - d.standbys.Len() }

// countClients tells the bundler how many share the door. Most have both a connection and a path, and some have only one. d.mu is held.
func (d *Door) countClients() { d.bundler.SetConnections(max(d.inUse(), int(d.paths.inUse.Load()))) }

// takesStandbys leaves the last quarter of the door's places alone, so that standbys do not push each other out. d.mu is held.
func (d *Door) takesStandbys() bool { return len(d.conns) <= d.maxConns*3/4 }

// admitKeyed follows a hello with a good key.
func (d *Door) admitKeyed(c *conn) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !c.isStandby {
		return d.takePlace(c, c.key)
	}
	if _, admitted := d.conns[c]; !admitted || !d.takesStandbys() {
		return pb.DoorFull(d.cfg.Addr, d.maxConns)
	}
	c.standby = d.standbys.PushBack(c)
	d.countClients()
	return nil
}

// activate follows a standby's first request.
func (c *conn) activate() error {
	d := c.door
	d.mu.Lock()
	defer d.mu.Unlock()
	c.isStandby = false
	d.unlistStandby(c)
	d.countClients()
	return d.takePlace(c, c.key)
}

func (d *Door) evictStandby() bool {
	oldest := d.standbys.Front()
	if oldest != nil {
		d.evict(oldest.Value.(*conn))
	}
	return oldest != nil
}

func (d *Door) unlistStandby(c *conn) {
	if c.standby != nil {
		d.standbys.Remove(c.standby)
		c.standby = nil
	}
}
