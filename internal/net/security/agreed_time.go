package security

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

// agreement is what a node knows of the time that most servers' clocks have reached. The times are Unix seconds, or 0.
// It belongs to the node's certificate, so a renewal ends it. See journal/certificate-expiry.md.
type agreement struct {
	// heard follows those clocks in both directions.
	heard int64
	// floor is the latest part of that at which the node could still connect to every server, and so hear from any majority that it was wrong.
	floor int64
	// atMost is the time that most of those clocks have not passed, while the node hears them.
	atMost int64
}

// inForce returns the time before which every certificate that ends is refused. A time that has cut the node off from the servers
// holds only as far as its own clock bears it out, or else no correction could ever reach it.
func (a agreement) inForce(wall time.Time) time.Time {
	if a.atMost != 0 {
		return time.Unix(a.heard, 0)
	}
	return time.Unix(max(a.floor, min(a.heard, wall.Unix())), 0)
}

type agreedTime struct {
	mu sync.Mutex
	is agreement
}

func (t *agreedTime) get() agreement {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.is
}

func (t *agreedTime) change(f func(*agreement)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(&t.is)
}

// ServersTime is what the servers' clocks say, in Unix seconds. It is the zero value while too few of them are heard.
type ServersTime struct {
	// Most of the clocks have reached AtLeast, and most have not passed AtMost.
	AtLeast, AtMost int64
	// FromAll says that every voter is heard.
	FromAll bool
}

// Agreed returns the time that most servers' clocks had reached when the node last heard them.
func (n *Node) Agreed() time.Time { return time.Unix(n.current.Load().agreed.get().heard, 0) }

// Hear takes the servers' time, and the first end among the certificates of the servers and storage nodes that this node is connected to.
func (n *Node) Hear(told ServersTime, firstEnd time.Time) {
	n.current.Load().agreed.change(func(a *agreement) {
		if a.atMost = told.AtMost; told.AtMost == 0 {
			return
		}
		if told.FromAll { // one that is not may have been refused for its certificate
			a.floor = max(a.floor, firstEnd.Unix())
		}
		a.heard = min(max(a.heard, told.AtLeast), told.AtMost)
		a.floor = min(a.floor, a.heard)
	})
}

// ExpiredBefore returns the time that both of the node's own clocks have reached. It leaves out Agreed, or one server's saved time could spread.
// Without withSteps, no step forward counts, however long it has lasted.
func (n *Node) ExpiredBefore(withSteps bool) time.Time {
	wall, settled := n.wall.read()
	if !withSteps {
		settled = n.wall.unstepped()
	}
	earlier := slices.MinFunc([]time.Time{wall, settled}, time.Time.Compare)
	return slices.MaxFunc([]time.Time{earlier, n.current.Load().cert.Leaf.NotBefore}, time.Time.Compare)
}

// The saved form of a time is a version u8, the time u64, and a SHA-256 of those and the node's certificate.
const savedTimeVersion = 1

func (c *credentials) savedForm(at int64) []byte {
	head := binary.LittleEndian.AppendUint64([]byte{savedTimeVersion}, uint64(at))
	sum := sha256.Sum256(slices.Concat(head, c.chain[0].Raw))
	return append(head, sum[:]...)
}

// savedTime returns 0 for a form that is damaged, or was saved under another certificate.
func (c *credentials) savedTime(form []byte) int64 {
	if len(form) > 1+8 {
		if at := int64(binary.LittleEndian.Uint64(form[1:])); bytes.Equal(form, c.savedForm(at)) {
			return at
		}
	}
	return 0
}

// SavedTimes returns the arguments for RestoreTimes, which are nil if the node has heard no time.
func (n *Node) SavedTimes() (heard, floor []byte) {
	c := n.current.Load()
	if a := c.agreed.get(); a.heard != 0 {
		return c.savedForm(a.heard), c.savedForm(a.floor)
	}
	return nil, nil
}

// RestoreTimes takes the end of the node's own certificate for a floor that is missing, as it is in a folder of release 0.7.
func (n *Node) RestoreTimes(heard, floor []byte) {
	c := n.current.Load()
	c.agreed.change(func(a *agreement) {
		a.heard = c.savedTime(heard)
		if a.floor = c.savedTime(floor); len(floor) == 0 {
			a.floor = c.expires.Unix()
		}
		a.floor = min(a.floor, a.heard)
	})
}
