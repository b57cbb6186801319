package security

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"
)

const warnWithin = 30 * 24 * time.Hour

// End returns when the first certificate of a chain ends.
func End(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// Due returns from when the nodes warn of a chain's end, and the status is degraded. A short-lived certificate is due only in its last
// quarter, since no renewal could otherwise make the cluster healthy, and its issuer commonly renews it with a third left.
func Due(chain []*x509.Certificate) time.Time {
	var times []time.Time
	for _, c := range chain {
		times = append(times, c.NotAfter.Add(-min(warnWithin, c.NotAfter.Sub(c.NotBefore)/4)))
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// agreedTime is the latest time that most servers' clocks have reached, in Unix seconds, or 0. It never goes back, but it belongs to
// the node's certificate. So renewing that also gets rid of a time that was wrong. See journal/certificate-expiry.md.
type agreedTime struct{ atomic.Int64 }

func (t *agreedTime) get() time.Time { return time.Unix(t.Load(), 0) }

func (t *agreedTime) raise(to int64) (raised bool) {
	for was := t.Load(); to > was; was = t.Load() {
		if t.CompareAndSwap(was, to) {
			return true
		}
	}
	return false
}

func adviceAt(agreed time.Time) string {
	return "most servers' clocks have reached " + agreed.UTC().Format(time.DateTime) + " UTC: correct them if that is wrong, " +
		"and in either case give every node a new certificate with `driftproof cert renew`"
}

// Agreed returns the time before which every certificate that ends is refused.
func (n *Node) Agreed() time.Time { return n.current.Load().agreed.get() }

// RefuseExpired takes the ExpiredBefore that most servers have reached, in Unix seconds, and reports whether that is later than Agreed was.
func (n *Node) RefuseExpired(before int64) (raised bool) {
	return n.current.Load().agreed.raise(before)
}

// ExpiredBefore returns the time that both of the node's own clocks have reached. It leaves out Agreed, or one server's saved time could spread.
func (n *Node) ExpiredBefore() time.Time {
	earlier := slices.MinFunc(n.ownTimes(), time.Time.Compare)
	return slices.MaxFunc([]time.Time{earlier, n.current.Load().cert.Leaf.NotBefore}, time.Time.Compare)
}

// ownTimes returns the wall clock's time, and the one that it would show had it not been stepped since the node started.
func (n *Node) ownTimes() []time.Time {
	return []time.Time{n.clock.Wall(), n.startWall.Add(n.clock.Boot().Sub(n.startBoot))}
}

// checkTimes returns the times at one of which a peer's certificate must be valid.
//
// The standard check trusts the wall clock, so one step of it would cut a server off at its next reconnection. We try both of the node's
// own times. For a node that started with a wrong clock, each is moved into the span of the node's own certificate, and up to the
// start of the peer's, which a CA has signed. Only the agreed time can take it past the end of its own.
func (n *Node) checkTimes(own *credentials, peersStart time.Time) []time.Time {
	times := n.ownTimes()
	for i, t := range times {
		if t.After(own.expires) {
			t = own.expires
		}
		times[i] = slices.MaxFunc([]time.Time{t, own.cert.Leaf.NotBefore, peersStart, own.agreed.get()}, time.Time.Compare)
	}
	return times
}

// The saved form of the agreed time is a version u8, the time u64, and a SHA-256 of those and the node's certificate.
const savedTimeVersion = 1

func (c *credentials) savedForm(agreed uint64) []byte {
	head := binary.LittleEndian.AppendUint64([]byte{savedTimeVersion}, agreed)
	sum := sha256.Sum256(slices.Concat(head, c.chain[0].Raw))
	return append(head, sum[:]...)
}

// SavedTime returns Agreed in the form for RestoreTime, or nil if the node has heard none.
func (n *Node) SavedTime() []byte {
	c := n.current.Load()
	if agreed := c.agreed.Load(); agreed != 0 {
		return c.savedForm(uint64(agreed))
	}
	return nil
}

// RestoreTime ignores a time that is damaged, or was saved under another certificate.
func (n *Node) RestoreTime(saved []byte) {
	if c := n.current.Load(); len(saved) > 1+8 {
		if agreed := binary.LittleEndian.Uint64(saved[1:]); bytes.Equal(saved, c.savedForm(agreed)) {
			c.agreed.raise(int64(agreed))
		}
	}
}

// Expired says that the node's own certificate has expired for most servers, and what to do, or returns "".
func (n *Node) Expired() string {
	if agreed := n.Agreed(); agreed.After(n.Expires()) {
		return "has a certificate that ended on " + n.Expires().UTC().Format(time.DateOnly) + ", and " + adviceAt(agreed)
	}
	return ""
}
