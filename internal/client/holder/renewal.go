package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// In a crowd, a renewal goes on the path, with an append if it can, since that costs the door least. Any other client prefers its
// connection, which loses nothing. Either way stands in for the other. A renewal that is late is followed by a new one, and copy.go
// sends that past the door as well. Both come early only if the allowance pays for them.
const (
	longestRenewalRetry = time.Second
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
	awaitedAt   clock.Instant // of the first of the tries
	sideAt      clock.Instant // of the latest side renewal
	stranded    time.Duration
	// tries and copies count those since the last confirmation.
	tries, copies int
}

// renew sends a renewal, whichever way is best.
func (s *Session) renew() {
	c, late := s.core, s.route.tries
	if s.phase != open && s.phase != flushing {
		return
	}
	paid, by := c.doors.CanResend() || c.isBehindOwnTraffic(), s.bestWay()
	copies := by == noWay || late > 1 || late > 0 && (paid || !c.hasWorkingWay())
	if late > 0 {
		c.doors.Resent()
	}
	// A crowd that cannot pay sends each try only once.
	if late > 0 && !paid && c.doors.InCrowd() && c.doors.DatagramsPass() && s.mayCopy() {
		if copies = late%2 == 1 || !c.hasWorkingWay(); copies {
			by = noWay
		}
	}
	if request := s.renewBy(by); request != nil && copies {
		s.sendCopy(request)
	}
}

func (c *Core) hasWorkingWay() bool { return c.doors.PathWorks() || c.doors.ConnectionWorks() }

func (s *Session) bestWay() way {
	c, works := s.core, s.core.doors.ConnectionWorks()
	prefersPath := c.doors.InCrowd() && s.duration >= shortLease+8*c.doors.Distance() && !c.hasManySessions() && c.now < s.route.checkAt
	switch {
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
	if c.set(&v.renewal, c.now.Add(c.jitter(s.retryAfter()))); by == noWay && !s.mayCopy() {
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

// retryAfter returns how long a renewal that goes now may take before the next follows.
func (s *Session) retryAfter() time.Duration {
	c, retry := s.core, min(s.duration/6, longestRenewalRetry)
	// With no connection, datagrams are the only way, and any may be lost. The service keeps the session a little longer than the holder.
	if c.isBehindOwnTraffic() || !c.connected && c.doors.IsExpiring() && c.now < s.validity.deadline.Add(s.duration/5) {
		return retry / 2
	}
	if c.doors.InCrowd() {
		retry = s.duration / 6
	}
	if retry = c.doors.Stretch(retry); !c.doors.CanResend() {
		retry = max(retry, s.Remaining()/2)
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
		gap = max(min(asked, hold/2-c.doors.Distance()/2), s.duration/6)
	}
	gap = min(gap, hold/2, longestRenewalGap)
	wait := c.jitter(gap)
	if c.doors.InCrowd() { // it is spread out already, and every renewal counts
		wait = gap - (gap-wait)/4
	}
	next := c.onGrid(r.sentAt.Add(wait), min(s.duration, 3*longestRenewalGap)/renewalSlots)
	if p := &c.path; p.rider == nil || p.rider == s || p.rideFrom < c.now {
		p.rider, p.rideFrom = s, next.Add(-gap/rideShare)
	}
	return next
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
	r.stranded, r.confirmedAt = s.strandedFor(), c.now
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

// isBehindOwnTraffic reports whether answers may be slow only for the client's own events or pages. Renewals cost next to nothing beside those.
func (c *Core) isBehindOwnTraffic() bool {
	return c.outgoing() >= chooser.LargeFlight || c.doors.Receiving()
}
