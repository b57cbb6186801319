package holder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// The door resends after a failover, so silence mostly means "wait". These are for the rest.
	resendCommandAfter = 2 * time.Second
	resendQueryAfter   = 15 * time.Second

	firstRetry   = 10 * time.Millisecond
	longestRetry = 400 * time.Millisecond
	// A call that is postponed for over wire.LongestPostponement asks again meanwhile, since an operator can shorten the wait.
	askMeanwhileEvery = 3 * time.Second

	// With this many copies of sessions' requests unanswered, none is sent again on a timeout. An outage
	// thus cannot fill the door's allowance of 32,768.
	crowded = 8192
	// plainCall is set in the id of a call that is not about a session. Those do not count toward crowded,
	// since a door keeps only one copy of a read, and on a new connection they are sent last.
	plainCall = 1 << 63
)

// Call is a request that awaits its reply. It is sent again until it has one.
type Call struct {
	id      uint64
	request *pb.Request
	// reply takes the outcome, and returns true to have the request sent again after a pause.
	reply func(*pb.Response, error) (again bool)
	// refused, unless it is nil, hears when the service asks for the request to be sent again. It may cancel the call.
	refused func()
	// postponed, unless it is nil, hears the first time that the service names a time to ask again.
	postponed func(*pb.Error)
	// wait is how long the server may rightly hold the request.
	wait time.Duration
	// resendAfter is 0 for a call that is sent only once.
	resendAfter time.Duration

	timer       timer
	sentAt      clock.Instant // of the latest copy
	resendUp    bool          // the timer is set for the next copy, not for becoming overdue
	overdue     bool
	atDoor      bool // its latest copy is unanswered
	way         way  // of its latest copy
	awaitsPath  bool // it counts in callTable.onPath
	pathCopies  uint8
	large       bool   // its reply is
	pushed      uint64 // the pages of a push so far; after the first, the request is out of date
	pause       time.Duration
	lastRefusal *pb.Error
}

// LastRefusal returns why the service last asked for the call to be sent again, or nil.
func (call *Call) LastRefusal() *pb.Error { return call.lastRefusal }

type callTable struct {
	byID       map[uint64]*Call
	lastID     uint64
	overdue    int           // calls
	publishing int           // the bytes of those that are publishes
	unanswered int           // copies, on this connection
	onPath     int           // calls that await a reply there
	answeredAt clock.Instant // when the service last answered one on the connection
}

func (t *callTable) add(call *Call) {
	t.byID[call.id] = call
	t.publishing += len(call.request.GetPublish())
}

func (t *callTable) remove(call *Call) {
	if t.byID[call.id] == call {
		delete(t.byID, call.id)
		t.publishing -= len(call.request.GetPublish())
	}
}

func (t *callTable) inOrder() []*Call {
	return slices.SortedFunc(maps.Values(t.byID), func(a, b *Call) int { return cmp.Compare(a.id, b.id) })
}

// Call sends a request that is not about a session, and that the server may hold for wait. Unless
// it is cancelled, done is called once, under the same rules as a Host's methods.
// Before that, it is called with each page of a push.
func (c *Core) Call(r *pb.Request, wait time.Duration, done func(*pb.Response, error)) *Call {
	call := &Call{id: plainCall, request: r, wait: wait, resendAfter: resendQueryAfter, reply: func(r *pb.Response, err error) bool {
		done(r, err)
		return false
	}}
	if c.aborted != nil {
		done(nil, c.aborted)
		return call
	}
	return c.start(call)
}

// Withdraw is Cancel for a call that Call returned. It also has the service stop working on it, if it is a read.
func (c *Core) Withdraw(call *Call) {
	if c.isAtDoor(call) {
		c.host.SendRequest(call.id, &pb.Request{})
	}
	c.Cancel(call)
}

// Allow lets a push send so many more bytes, unless it has ended.
func (c *Core) Allow(call *Call, bytes uint32) {
	if c.isAtDoor(call) {
		c.host.SendRequest(call.id, &pb.Request{PushBytes: bytes})
	}
}

func (c *Core) isAtDoor(call *Call) bool {
	return c.connected && call.atDoor && c.calls.byID[call.id] == call
}

// Cancel forgets a call, if it is not nil. The request may still take effect.
func (c *Core) Cancel(call *Call) {
	if call == nil {
		return
	}
	c.calls.remove(call)
	c.stop(&call.timer)
	c.markOverdue(call, false)
	c.markOnPath(call, false)
}

// Reply takes the door's answer to a request, from the connection.
func (c *Core) Reply(id uint64, r *pb.Response) {
	c.doors.Heard()
	if e := r.GetError(); e == nil {
		c.calls.answeredAt = c.now
	}
	if e := r.GetError(); e.GetRetryAfterMs() > 0 || !asksToResend(e) {
		c.doors.Served()
	}
	if id&plainCall == 0 {
		c.calls.unanswered = max(c.calls.unanswered-1, 0)
	}
	c.reply(id, r)
}

func asksToResend(e *pb.Error) bool {
	return e.GetCode() == pb.Code_CODE_UNAVAILABLE || e.GetCode() == pb.Code_CODE_OUT_OF_ORDER
}

func (c *Core) reply(id uint64, r *pb.Response) {
	call := c.calls.byID[id]
	if call == nil {
		return
	}
	if r.GetPushed() > 0 && call.pushed == 0 && (!call.atDoor || r.GetPushed() > 1) {
		c.startAnew(call)
		return
	}
	if r.GetPushed() == call.pushed+1 {
		call.pushed, call.resendUp = r.GetPushed(), false
		c.markOverdue(call, false)
		c.set(&call.timer, c.now.Add(max(call.wait, wire.PushPatience)+c.doors.CallOverdueAfter(false)))
		call.reply(r, nil)
		return
	}
	c.markOnPath(call, false)
	if call.atDoor = false; call.pushed > 0 {
		c.endPush(call)
		return
	}
	var err error
	if e := r.GetError(); e.GetRetryAfterMs() > 0 {
		c.postpone(call, e)
		return
	} else if e != nil {
		if asksToResend(e) {
			call.lastRefusal = e
			c.markOverdue(call, call.way == byConnection)
			if c.retry(call); call.refused != nil {
				call.refused()
			}
			return
		}
		r, err = nil, e
	}
	c.Cancel(call)
	if call.reply(r, err) {
		c.calls.add(call)
		c.retry(call)
	}
}

// startAnew leaves a push that may have ended, or whose start the call has missed. It takes a new id, since the door
// would answer another copy with the rest of that push.
func (c *Core) startAnew(call *Call) {
	call.atDoor = true
	c.Withdraw(call)
	call.id &= plainCall
	c.start(call)
}

// endPush gives the caller neither a reply nor an error.
func (c *Core) endPush(call *Call) {
	c.Withdraw(call)
	call.reply(nil, nil)
}

// postpone follows a refusal by a service that is well. It is no reason to doubt the door, and a whole fleet may get it.
func (c *Core) postpone(call *Call, why *pb.Error) {
	call.lastRefusal, call.pathCopies = why, 0
	c.markOverdue(call, false)
	wait := time.Duration(why.RetryAfterMs) * time.Millisecond
	if wait > wire.LongestPostponement {
		wait = askMeanwhileEvery
	}
	c.resendIn(call, wait+longestRetry)
	if tell := call.postponed; tell != nil {
		call.postponed = nil
		tell(why)
	}
}

func (c *Core) start(call *Call) *Call {
	c.calls.lastID++
	call.id |= c.calls.lastID
	call.timer.fire = func() { c.callDue(call) }
	c.calls.add(call)
	c.sendCall(call)
	return call
}

// wayForCall prefers the connection, which loses nothing and has room for any reply. A renewal comes with its way.
func (c *Core) wayForCall(call *Call) way {
	switch {
	case call.request.GetRenew() != nil && call.id&plainCall == 0:
		return call.way
	case !c.doors.ConnectionWorks() && call.fitsPath() && c.doors.UsePath():
		return byPath
	case c.connected:
		return byConnection
	}
	return noWay
}

func (call *Call) fitsPath() bool { return call.id&plainCall == 0 && datagram.Carries(call.request) }

// needsConnection also holds for a call that has gone on the path in vain, as when its reply does not fit.
func (call *Call) needsConnection() bool {
	return call.large || call.pathCopies > 2 || !call.fitsPath()
}

func (c *Core) sendCall(call *Call) {
	call.way = c.wayForCall(call)
	switch c.markOnPath(call, call.way == byPath); {
	case call.way == noWay:
	case call.pushed > 0:
		c.endPush(call)
	case call.way == byPath:
		c.markOverdue(call, false)
		c.path.host.CallOnPath(call.id, call.request)
		call.atDoor, call.sentAt, call.pathCopies = true, c.now, min(call.pathCopies+1, 4)
		if c.doors.CanResend() { // it may be lost
			c.resendIn(call, c.doors.Stretch(chooser.OverdueAfter<<call.pathCopies))
		} else {
			c.resendIn(call, c.doors.Stretch(call.resendAfter))
		}
	default:
		if call.atDoor = true; call.id&plainCall == 0 {
			c.calls.unanswered++
		}
		c.host.SendRequest(call.id, call.request)
		call.resendUp, call.sentAt = false, c.now
		c.set(&call.timer, c.now.Add(call.wait+c.doors.CallOverdueAfter(call.request.GetRenew() != nil)))
	}
}

func (c *Core) callDue(call *Call) {
	crossing := call.request.GetPublish() != nil && c.doors.ArrivedUpTo() < call.sentAt // its copies would fill a slow link
	if call.resendUp && (!call.atDoor || call.way == byPath || !c.isCrowded() && !c.doors.BehindFrame() && !crossing) {
		if call.atDoor && c.wayForCall(call) != noWay { // it may only be slow, and copies would make it slower
			call.resendAfter = min(2*call.resendAfter, resendQueryAfter)
			c.doors.Resent()
		}
		c.sendCall(call)
		return
	}
	c.markOverdue(call, true)
	c.resendIn(call, call.resendAfter)
}

func (c *Core) retry(call *Call) {
	call.pause = min(max(2*call.pause, firstRetry), longestRetry)
	c.resendIn(call, call.pause)
}

func (c *Core) resendIn(call *Call, d time.Duration) {
	if call.resendAfter > 0 {
		call.resendUp = true
		c.set(&call.timer, c.now.Add(c.jitter(d)))
	}
}

// resendCalls sends some calls again. Renewals are never sent twice.
func (c *Core) resendCalls(which func(*Call) bool) {
	for _, call := range c.calls.inOrder() {
		if call.resendAfter > 0 && which(call) {
			c.markOverdue(call, false)
			call.pathCopies = 0
			c.sendCall(call)
		}
	}
}

func (c *Core) markOnPath(call *Call, is bool) {
	switch was := call.awaitsPath; {
	case is && !was:
		c.calls.onPath++
		c.doors.AwaitOnPath(false)
	case was && !is:
		c.calls.onPath--
		c.awaitPathOrNot()
	}
	call.awaitsPath = is
}

func (c *Core) isCrowded() bool { return c.calls.unanswered >= crowded }

func (c *Core) markOverdue(call *Call, overdue bool) {
	if call.overdue == overdue {
		return
	}
	if call.overdue = overdue; overdue {
		c.calls.overdue++
		c.doors.CallIsOverdue()
	} else {
		c.calls.overdue--
	}
}

// isFinal says that sending the request again cannot help.
func isFinal(err error) bool { return pb.CodeOf(err) != pb.Code_CODE_INTERNAL }
