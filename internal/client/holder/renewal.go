package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A renewal has one schedule and two routes. Each try goes to the client's own door, and a late one also goes past it, in copy.go.
// No try waits for the chooser or its allowance. See journal/one-rule-for-renewals.md.
const (
	// Tries are this share of the lease apart, and twice the delay of answers. Outside a crowd it is half of that share, up to longestRenewalRetry.
	retryShare, longestRenewalRetry = 5, time.Second
	// While only datagrams can get through, or an idle door ignores the tries, it is hurriedShare of the time that the service still keeps the session, down to leastShare of the lease.
	hurriedShare, leastShare = 16, 30
	// So it is in this last share of the hold, and after it, whatever the delay of answers.
	lastShare = 10
	// A door that has failed passes on no notice of a grant or a recall, and only a renewal shows that to an idle client.
	longestRenewalGap = 10 * time.Second
	// A renewal may go early by this share of the gap, to share a packet with an append.
	rideShare = 16
	// A lease that is shorter than this and a few round trips leaves no time to make up for lost datagrams.
	shortLease = 3 * time.Second
	// With more sessions than this, a client renews on its connection, which makes large packets of them.
	fewSessions = 16
	// One renewal in about this long takes the connection if there is one. That checks it, and brings a newer pass.
	checkConnectionEvery = time.Minute
	// longestStranding is how long a session is kept while something waits for a connection that does not work, or three leases if
	// that is more. Such a worker cannot do its job, so in the end its shards must go to one that can.
	longestStranding = 2 * time.Minute
)

// route is what decides which way a session's next renewal takes.
type route struct {
	checkAt     clock.Instant
	confirmedAt clock.Instant
	awaitedAt   clock.Instant // of the first of the tries, or of a confirmation since
	sideAt      clock.Instant // of the latest side renewal
	stranded    time.Duration
	// tries and copies count those since the last confirmation.
	tries, copies int
}

// renew makes the next try.
func (s *Session) renew() {
	c := s.core
	if s.phase != open && s.phase != flushing {
		return
	}
	by, late := s.ownWay(), s.isLate()
	if late && c.doors.IsThrifty() && (s.route.tries < 3 || !s.isHurried()) && c.doors.DatagramsPass() && s.mayCopy() { // the two routes take turns
		if late = s.route.tries%2 == 1; late {
			by = noWay
		}
	}
	if request := s.renewBy(by); request != nil && (late || by == noWay) {
		s.sendCopy(request)
	}
}

// isLate reports whether an earlier try is unconfirmed, unless all answers take that long.
func (s *Session) isLate() bool {
	c := s.core
	return s.route.tries > 0 && (c.now.Sub(s.route.awaitedAt) >= c.doors.Delay() || !c.connected || !c.hasWorkingWay() || c.isBehindOwnTraffic() || c.doors.SeesNoLoad() || s.isHurried())
}

// patienceLeft returns how long slow answers may still space the tries out. They only suggest a load, and may as well come with losses.
// So they do not count in the last part of the hold, unless there is a known cause against which more tries are of no use.
func (s *Session) patienceLeft() time.Duration {
	if c := s.core; !s.mayCopy() || c.isCrowded() || c.doors.KnowsWhyLate() {
		return longestRenewalGap
	}
	return s.validity.deadline.Sub(s.core.now) - s.duration/lastShare
}

// isHurried reports whether packets are likely being lost, or the door is stuck, so that more tries help.
func (s *Session) isHurried() bool {
	return s.core.doors.IsIgnored() && s.mayCopy() || s.patienceLeft() <= 0 && s.validity.deadline.Add(s.duration/retryShare) > s.core.now
}

func (c *Core) hasWorkingWay() bool { return c.doors.PathWorks() || c.doors.ConnectionWorks() }

// isBehindOwnTraffic reports whether answers may be slow only for the client's own events or pages, or its own link. Renewals cost next to nothing beside those.
func (c *Core) isBehindOwnTraffic() bool {
	return c.outgoing() >= chooser.LargeFlight || c.doors.Receiving() ||
		slices.ContainsFunc(c.window.flows, func(f *flow) bool { return f.pace.FillsItsLink(c.now) })
}

// ownWay prefers the path in a crowd, where it costs the door least, and otherwise the connection. Either stands in for the other.
func (s *Session) ownWay() way {
	c, works := s.core, s.core.doors.ConnectionWorks()
	prefersPath := c.doors.InCrowd() && s.duration >= shortLease+8*c.doors.Distance() && !c.hasManySessions() && c.now < s.route.checkAt
	switch {
	case s.route.tries > 1 && !c.doors.ConnectionFailed() && !c.isCrowded(): // a door that is short of CPU drops datagrams
		return byConnection
	case (prefersPath || !works) && !s.isStranded() && c.doors.UsePath() && (c.doors.PathWorks() || !works):
		return byPath
	case !c.connected, s.route.tries > 0 && c.isCrowded():
		return noWay
	}
	return byConnection
}

// renewBy gives each try a new number, so that its confirmation counts from this try. It returns nil if it has made none.
func (s *Session) renewBy(by way) *pb.RenewRequest {
	c, v := s.core, &s.validity
	if s.phase != open && s.phase != flushing {
		return nil
	}
	c.doors.AwaitConfirmation(max(v.deadline.Add(-v.hold/3), min(c.now.Add(v.hold/4), v.deadline)), s.duration)
	if c.set(&v.renewal, c.now.Add(c.renewalJitter(s.retryAfter()))); by == noWay && !s.mayCopy() {
		return nil // Connected renews
	}
	v.number++
	if s.route.tries++; s.route.tries == 1 {
		s.route.awaitedAt = c.now
	}
	s.tell(Event{Kind: Renewing})
	r := s.stamp(v.number)
	request := &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: s.id, Number: v.number, Heard: v.heard, Have: s.have,
		Flushing: s.isFlushing(), ClockMs: uint64(c.now.Sub(s.openedAt).Milliseconds())}}}
	if by == byConnection {
		s.checkConnectionLater()
	} else { // pools deal nothing to a worker that cannot get a connection, and only a crowd waits long before it dials
		request.ByDatagram = !c.doors.ConnectionWorks() && (s.route.stranded > 0 || !c.doors.InCrowd())
	}
	r.call = s.newCall(request, func(u *pb.SessionUpdate) bool {
		s.confirmCall(r, u)
		return false
	})
	r.call.resendAfter, r.call.way = 0, by
	c.start(r.call)
	v.unanswered = c.keepRenewal(v.unanswered, r)
	return request.GetRenew()
}

func (s *Session) checkConnectionLater() {
	s.route.checkAt = s.core.now.Add(s.core.jitter(checkConnectionEvery))
}

// retryAfter returns how long a try that goes now may take before the next follows. A late answer brings no more tries, but loss must.
func (s *Session) retryAfter() time.Duration {
	c, retry := s.core, s.duration/retryShare
	left := s.validity.deadline.Sub(c.now) + retry // the service keeps the session that much longer than the holder
	crowd, expiring := c.doors.InCrowd(), c.doors.IsExpiring()
	if left > 0 && (c.isBehindOwnTraffic() || !c.connected && !crowd || s.isHurried()) {
		return min(max(left/hurriedShare, s.duration/leastShare), longestRenewalRetry)
	}
	if !crowd || expiring && s.mayCopy() {
		retry = min(retry/2, longestRenewalRetry)
	}
	if !c.doors.SeesNoLoad() && (crowd || !expiring || c.hasWorkingWay()) {
		retry = c.doors.Stretch(retry)
	}
	if left > 0 { // however slow the answers are, some tries may be lost
		retry = min(retry, max(left/2, s.duration/retryShare/2), max(s.patienceLeft(), s.duration/leastShare))
	}
	return min(retry, s.renewalGap(), longestRenewalGap)
}

// renewalGap returns the usual time from one renewal to the next.
func (s *Session) renewalGap() time.Duration {
	return max(s.duration/3-s.core.distance()/2, s.duration/6)
}

// nextRenewal returns when to renew after a renewal that was confirmed for so long. The door may ask for a later time, within the margin.
func (s *Session) nextRenewal(r renewal, hold time.Duration, u *pb.SessionUpdate) clock.Instant {
	c, gap := s.core, s.renewalGap()
	if asked := time.Duration(u.GetRenewAfterMs()) * time.Millisecond; asked > 0 {
		c.doors.ToldToSlow()
		gap = max(min(asked, hold/2-c.doors.Distance()/2), s.duration/6)
	}
	gap = min(gap, hold/2, longestRenewalGap)
	next := c.onGrid(r.sentAt.Add(c.renewalJitter(gap)), min(s.duration, 3*longestRenewalGap)/renewalSlots)
	if p := &c.path; p.rider == nil || p.rider == s || p.rideFrom < c.now {
		p.rider, p.rideFrom = s, next.Add(-gap/rideShare)
	}
	return next
}

func (c *Core) renewalJitter(d time.Duration) time.Duration {
	if c.doors.InCrowd() { // it is spread out already, and every renewal counts
		return d - (d-c.jitter(d))/4
	}
	return c.jitter(d)
}

// ride follows an append that has gone on the path when a renewal is nearly due.
func (c *Core) ride() {
	s := c.path.rider
	if c.path.rider = nil; s.route.tries == 0 && s.validity.renewal.at.Sub(c.now) <= s.duration/2/rideShare {
		s.renew()
	}
}

// distance returns how long the quickest answers take. A far client has used up much of a short lease by the time that
// one comes, so it must do everything for that lease sooner. It is zero in a crowd, which must not add to its own load.
func (c *Core) distance() time.Duration {
	if c.doors.InCrowd() {
		return 0
	}
	return c.doors.Distance()
}

func (c *Core) hasManySessions() bool { return len(c.bySecret) > fewSessions }

// confirmCall takes the reply to a renewal, or to the open, which is renewal 0.
func (s *Session) confirmCall(r renewal, u *pb.SessionUpdate) {
	c := s.core
	// A door that is cut off relays renewals, but not appends.
	if r.call.way == byConnection && (!c.doors.Leaderless() || c.onConnection() == 0) {
		c.doors.Led()
	}
	s.dropRenewals(func(other renewal) bool { return other.number <= r.number })
	c.doors.Renewed(r.call.sentAt)
	c.senderMeasured(c.doors.Distance())
	s.confirm(r, u)
}

// noteConfirmed follows the confirmation of a renewal.
func (s *Session) noteConfirmed(number uint64) {
	c, r := s.core, &s.route
	r.tries, r.copies = min(r.tries, int(s.validity.number-number)), 0
	r.stranded, r.confirmedAt, r.awaitedAt = s.strandedFor(), c.now, c.now
	c.doors.Confirmed(s.duration)
}

// strandedFor returns how long the session has been kept while it needed a connection that did not work. A confirmation keeps it for a
// lease time, so an outage of any length counts for no more than that.
func (s *Session) strandedFor() time.Duration {
	c, r := s.core, &s.route
	if max(c.window.storingAt, c.calls.answeredAt) > r.confirmedAt || c.doors.PathWorks() && !c.NeedsConnection() {
		return 0
	}
	return r.stranded + min(c.now.Sub(r.confirmedAt), s.duration)
}

func (s *Session) isStranded() bool {
	return s.route.stranded > 0 && s.strandedFor() >= max(longestStranding, 3*s.duration)
}

// dropRenewals stops waiting for some renewals, and reports whether there were any.
func (s *Session) dropRenewals(which func(renewal) bool) (dropped bool) {
	v := &s.validity
	v.unanswered = slices.DeleteFunc(v.unanswered, func(r renewal) bool {
		if !which(r) {
			return false
		}
		s.core.Cancel(r.call)
		dropped = true
		return true
	})
	return dropped
}

func sentBy(by way) func(renewal) bool { return func(r renewal) bool { return r.call.way == by } }
