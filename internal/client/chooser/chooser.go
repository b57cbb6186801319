// Package chooser judges a client's door, and says when to leave it. It knows nothing of leases or appends, and has no clock,
// goroutine or socket. Package holder tells it what is sent and answered, and package dial ranks the other doors.
//
// A client has up to two ways to its door: a path for datagrams, and a connection. Each is probed only while an answer on it
// is late. The client leaves a door that is silent, or that says it has no leader, and only for one that has shown itself
// better. All of this is paid from one allowance, so that delay creates little work. See journal/one-allowance.md.
package chooser

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Never is later than any instant.
const Never = clock.Instant(math.MaxInt64)

// Host takes a Chooser's effects.
type Host interface {
	// WakeAt asks for Check at that time, or Never. It replaces the last such request.
	WakeAt(clock.Instant)
	Traffic() Traffic
	// Probe and ProbePath send a probe on the connection and on the path.
	Probe()
	ProbePath()
	// Unreachable reports whether the door's machine is known not to acknowledge what the connection sends.
	Unreachable() bool
	// OpenPath asks the connection's door for a path, or else another door, and then another at each try.
	OpenPath(own bool, try int)
	// ClosePath closes the path, and sends again whatever that has left unanswered, but only after the present call has returned.
	ClosePath()
	// Sweep is called now and then while appends are on the connection. It may call the Chooser.
	Sweep()
}

// Traffic is what awaits an answer on the connection.
type Traffic struct {
	// Appends and Publishes are in bytes.
	Appends, Publishes int
	OverdueCalls       int
}

// Chooser is not safe for concurrent use.
type Chooser struct {
	host Host
	rand *rand.Rand
	now  clock.Instant
	due  [checks]clock.Instant

	delay     delay
	allowance allowance
	path      path
	// inCrowd says that the door has so many clients that their handshakes could overload the other doors.
	inCrowd   bool
	connected bool
	expiry    expiry
	watch     watch
	failover  failover
	opening   opening
}

// A check is one of the things that Check does.
type check uint8

const (
	ofConnection check = iota
	ofPath
	ofOpening
	checks
)

// New returns the Chooser of a client that is not connected. It draws only jitter from random.
func New(host Host, random *rand.Rand) Chooser {
	return Chooser{host: host, rand: random, due: [checks]clock.Instant{Never, Never, Never}}
}

// Advance tells the time, which never goes back and is never near 0. It comes before any other call.
func (c *Chooser) Advance(now clock.Instant) { c.now = now }

// Check follows Host.WakeAt.
func (c *Chooser) Check() {
	for which := range c.due {
		at := c.due[which] // an earlier check may have taken it back
		if at > c.now {
			continue
		}
		c.due[which] = Never
		switch check(which) {
		case ofConnection:
			c.checkConnection()
		case ofPath:
			c.checkPath(c.now.Sub(at))
		default:
			c.checkOpening()
		}
	}
	c.askToWake()
}

func (c *Chooser) set(which check, at clock.Instant) {
	c.due[which] = max(at, c.now)
	c.askToWake()
}

func (c *Chooser) askToWake() { c.host.WakeAt(min(c.due[0], c.due[1], c.due[2])) }

// A horizon finds the earliest of the times that a check has yet to reach.
type horizon struct{ now, next clock.Instant }

func (h *horizon) reached(at clock.Instant) bool {
	if at > h.now {
		h.next = min(h.next, at)
	}
	return at <= h.now
}

// jitter returns d, or up to a quarter less.
func (c *Chooser) jitter(d time.Duration) time.Duration {
	return d - time.Duration(c.rand.Int64N(int64(d/4)+1))
}

// SetCrowd says whether the door has so many clients that their handshakes could overload the other doors.
func (c *Chooser) SetCrowd(is bool) { c.inCrowd = is }

// InCrowd returns what SetCrowd was given.
func (c *Chooser) InCrowd() bool { return c.inCrowd }

// Stop is for a client that has ended.
func (c *Chooser) Stop() {
	c.Disconnected()
	c.path, c.opening, c.due = path{}, opening{}, [checks]clock.Instant{Never, Never, Never}
	c.askToWake()
}

// expiry is about the session that is nearest to its end. The service does not wait for a patient client.
type expiry struct {
	// From at on, a session whose renewals are unanswered is short of time. at is 0 if there is none.
	at clock.Instant
	// since is when the first of the unanswered renewals went, by whichever way.
	since clock.Instant
	lease time.Duration
	// hurried says that the client has since changed its connection. If the next is no quicker the cause is load.
	hurried bool
}

// AwaitConfirmation follows each try to renew a session with this lease time, which is short of time from the given instant on.
func (c *Chooser) AwaitConfirmation(shortFrom clock.Instant, lease time.Duration) {
	if e := &c.expiry; e.at == 0 || shortFrom < e.at {
		e.at, e.since, e.lease = shortFrom, cmp.Or(e.since, c.now), lease
	}
}

// Confirmed says that a renewal of a session with this lease time is confirmed. It takes 0 once the last session has ended.
func (c *Chooser) Confirmed(lease time.Duration) { c.expiry = expiry{lease: lease} }

// IsExpiring reports whether a session is short of time, or suspended.
func (c *Chooser) IsExpiring() bool { return c.expiry.at != 0 && c.now >= c.expiry.at }

// Expiring returns the lease time of such a session, if the client should dial often enough to reach a door well within that time.
// It is 0 for a crowd that can search by datagram.
func (c *Chooser) Expiring() time.Duration {
	if !c.IsExpiring() || c.inCrowd && c.opening.proven {
		return 0
	}
	return c.expiry.lease
}

func (c *Chooser) searchesByDatagram() bool {
	return c.inCrowd && c.opening.proven && !c.hearsNoDatagram()
}
