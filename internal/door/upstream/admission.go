package upstream

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/pb"
)

// admission joins pace.Admission to the door's renewals and new sessions.
type admission struct {
	mu       sync.Mutex
	core     pace.Admission
	quickest time.Duration // in the present second

	full, slower, overloaded, keepsWaiting atomic.Bool
	renewals, gaveWay                      atomic.Int64
}

// OnSecond takes the door's cores, the bytes of appends that it took in the last second, and whether it paced them.
func (u *Upstream) OnSecond(cores float64, appendBytes uint64, pacing bool) {
	a := &u.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	wasClosed := a.core.Closed()
	load := pace.Load{Cores: cores, Renewals: int(a.renewals.Swap(0)), AppendBytes: appendBytes, Pacing: pacing, Quickest: a.quickest}
	a.core.OnSecond(load)
	a.full.Store(a.core.Full())
	a.slower.Store(a.core.Slower())
	a.overloaded.Store(a.core.Overloaded())
	a.keepsWaiting.Store(time.Duration(a.gaveWay.Swap(0)) >= time.Second/2)
	if a.quickest = 0; a.core.Closed() && !wasClosed {
		u.cfg.Logger.Warn("renewals fill the cluster, so new workers wait: add cores or gateways, or lengthen the leases", "renewals_per_s", load.Renewals)
	}
}

// Overloaded reports whether the door has a queue because of its load, which no other leader would shorten.
func (u *Upstream) Overloaded() bool { return u.admission.overloaded.Load() }

// Full reports whether renewals have filled this door in the last second. The servers tell all doors.
func (u *Upstream) Full() bool { return u.admission.full.Load() }

// GaveWay takes a time for which the door has accepted no connection, to spare its CPU.
func (u *Upstream) GaveWay(d time.Duration) { u.admission.gaveWay.Add(int64(d)) }

// KeepsWaiting reports whether that took most of the last second, so that connections have a queue. A worker that needs one may be in it.
func (u *Upstream) KeepsWaiting() bool { return u.admission.keepsWaiting.Load() }

// AnyIsFull takes the leader's word that some door is.
func (u *Upstream) AnyIsFull() {
	a := &u.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	a.core.Close()
	a.slower.Store(true)
}

// TakesWorkers reports whether new sessions are opened through this door.
func (u *Upstream) TakesWorkers() bool {
	u.admission.mu.Lock()
	defer u.admission.mu.Unlock()
	return !u.admission.core.Closed()
}

// AcceptsLast is that of pace.Admission.
func (u *Upstream) AcceptsLast() bool {
	u.admission.mu.Lock()
	defer u.admission.mu.Unlock()
	return u.admission.core.AcceptsLast()
}

// Open takes a request that opens or closes a session.
func (u *Upstream) Open(from net.Conn, req *pb.Request, reply Reply) {
	var wait time.Duration
	if req.GetOpenSession() != nil {
		u.admission.mu.Lock()
		wait = u.admission.core.Admit()
		u.admission.mu.Unlock()
	}
	if wait == 0 {
		u.opens.Add(from, req, reply)
		return
	}
	reply(wire.AppendMessage(nil, pb.Failure(&pb.Error{Code: pb.Code_CODE_UNAVAILABLE, RetryAfterMs: uint32(wait.Milliseconds()),
		Message: "the cluster has all the workers whose leases it can renew, so new ones wait: add cores or gateways, or lengthen the leases"})))
}

func (a *admission) newLeader() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.core.NewLeader()
}

func (a *admission) noteAnswer(took time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.quickest == 0 || took < a.quickest {
		a.quickest = max(took, 1)
	}
	if a.core.Filling(took) {
		a.overloaded.Store(true)
	}
}

// putOff has a confirmation ask for the next renewal as late as is safe.
func putOff(response []byte) []byte {
	var r pb.Response
	if wire.ParseMessage(response, &r) != nil || r.GetUpdate().GetHoldMs() == 0 {
		return response
	}
	r.GetUpdate().RenewAfterMs = r.GetUpdate().GetHoldMs() / 2
	return wire.AppendMessage(nil, &r)
}
