package security

import (
	"crypto/x509"
	"slices"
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

// Span returns when a peer's verified chain is due and when it ends, by the certificates that its longest-lived path needs.
// The root is left out, since this node's copy of it may be renewed while the connection lasts.
func (n *Node) Span(chain []*x509.Certificate) (due, end time.Time) {
	own := n.current.Load()
	path := longestPath(chain, own.roots, append(n.checkTimes(own, chain[0].NotBefore), chain[0].NotAfter)...)
	path = path[:max(len(path)-1, 1)]
	return Due(path), End(path)
}

func adviceAt(agreed time.Time) string {
	return "most servers' clocks have reached " + agreed.UTC().Format(time.DateTime) + " UTC: correct them if that is wrong, " +
		"or else give every node a new certificate with `driftproof cert renew`"
}

// checkTimes returns the times at one of which a peer's certificate must be valid.
//
// The standard check trusts the wall clock, so one step of it would cut a server off at its next reconnection. We try both of the node's
// own times, and the one that most servers have not passed. Each is moved up to the start of the node's own certificate, to that of the peer's,
// which a CA has signed, and to the agreed time. A clock that is past the end of the node's own certificate may be wrong by any amount, so only the agreed time can take it there.
func (n *Node) checkTimes(own *credentials, peersStart time.Time) []time.Time {
	wall, settled := n.wall.read()
	agreed := own.agreed.get()
	times := []time.Time{wall, settled}
	for i, t := range times {
		if t.After(own.expires) {
			times[i] = time.Time{}
		}
	}
	if agreed.atMost != 0 {
		times = append(times, time.Unix(agreed.atMost, 0))
	}
	for i, t := range times {
		times[i] = slices.MaxFunc([]time.Time{t, own.cert.Leaf.NotBefore, peersStart, agreed.inForce(wall)}, time.Time.Compare)
	}
	return times
}

// Expired says that the node's own certificate has expired for most servers, and what to do, or returns "".
func (n *Node) Expired() string {
	if agreed := n.Agreed(); agreed.After(n.Expires()) {
		return "has a certificate that ended on " + n.Expires().UTC().Format(time.DateOnly) + ", and " + adviceAt(agreed)
	}
	return ""
}
