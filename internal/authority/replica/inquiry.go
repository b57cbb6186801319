package replica

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// briefInquiry covers a poll that times out, and then that of a far node.
	briefInquiry = 3 * sets.ReportTimeout
	// rebootInquiry is for gateways and unlisted nodes, which cannot be polled. It covers one that can reach the leader from 5 s after
	// the election on, and then takes a rest, a dial and the leader's visit. A reboot closes none of their connections, but those time out
	// sooner. Those that have answered cannot show that none is missing: see journal/roll-call-after-a-reboot.md.
	// This and the next are real times, so the leader's clock must show more.
	rebootInquiry = 7500 * time.Millisecond
	// longestInquiry is for single storage nodes that boot more slowly than the servers. No time ends the wait for most nodes of one set.
	longestInquiry = time.Minute
)

// heard is what a leader has had from the other nodes.
type heard struct {
	// rebooted says that neither the witnesses of the leader and its voters, nor a recovery of its own, show the log to be current.
	rebooted       bool
	aSet, allNodes bool
	// inTerm and inAll are how long the server has asked, and longest is how long it waits for single nodes.
	inTerm, inAll, longest time.Duration
}

// suffices reports whether the other nodes have had their chance. It is pure.
func (h heard) suffices() bool {
	if !h.rebooted {
		return h.allNodes || h.inTerm > briefInquiry
	}
	return h.inTerm > rebootInquiry && h.aSet && (h.allNodes || h.inAll > h.longest)
}

// polls is the part of the controller that knows which storage nodes have answered.
type polls interface {
	HeardAll() bool
	HeardASet(term uint64) bool
}

// inquiry is a leader's check of its log against what others have seen. It ends in a proof or in a halt.
type inquiry struct {
	polls   polls
	longest time.Duration

	// unproven says that no leader is known to have asked the other nodes since this process started, or since it was elected
	// by servers that may have gone back. When that ends, proven rings.
	unproven atomic.Bool
	proven   wake.Bell
	// servedIn is the latest term whose leader is known to have ended its inquiry. provable rings when a follower may take that for a proof.
	servedIn atomic.Uint64
	provable wake.Bell
	// unwitnessed says that the server has also been without its witness since the log was last proven.
	unwitnessed atomic.Bool
	// votersUnwitnessed is consensus.View.Unwitnessed.
	votersUnwitnessed atomic.Bool
	driftPPM          atomic.Uint64
	checking          atomic.Bool // NoteSeen is at work
	due               atomic.Pointer[dueHalt]
	// haltedIn is the latest term in which this server has proposed a halt.
	haltedIn atomic.Uint64
	// checkedIn is the latest term in which the gateways' marks and the record have been looked at.
	checkedIn atomic.Uint64

	// mu guards the rest, which says how long this server has asked as the leader.
	mu             sync.Mutex
	term, raisedIn uint64
	reopenedIn     uint64
	at             clock.Instant
	inTerm, inAll  time.Duration
}

// dueHalt is a halt that the leader of a term has yet to propose.
type dueHalt struct {
	term uint64
	*pb.Halt
}

// inquiryStep says whether the lanes must wait, and what enters the log meanwhile.
type inquiryStep struct {
	wait  bool
	raise bool // the cluster's version
	halt  *pb.Halt
}

// step is called inside the consensus loop. It asks for the applied epochs and the version only once the leader has applied its first entry.
func (q *inquiry) step(term uint64, now clock.Instant, applied func() epoch.Chain, checkVersion func() error) inquiryStep {
	q.mu.Lock()
	defer q.mu.Unlock()
	if due := q.due.Swap(nil); due != nil && due.term == term {
		q.haltedIn.Store(term)
		return inquiryStep{wait: true, raise: true, halt: due.Halt}
	} else if halts := q.haltedIn.Load() == term; halts || !q.unproven.Load() {
		return inquiryStep{wait: halts}
	}
	checked := q.checkedIn.Load() == term
	tooOld := checked && checkVersion() != nil
	if tooOld && q.raisedIn != term { // nobody can be asked about so old a state
		q.raisedIn = term
		return inquiryStep{wait: true, raise: true}
	}
	// Each step of a check ends only after it has begun the next, so the order of these tests matters.
	if q.advance(term, now); !checked || tooOld {
		q.inAll, q.inTerm = q.inAll-q.inTerm, 0 // nobody is asked while the log is replayed
	} else if q.heard(applied().Last()).suffices() && !q.checking.Load() && q.due.Load() == nil {
		q.prove()
	}
	return inquiryStep{wait: q.unproven.Load()}
}

// advance counts little for a pause or a jump of the clock, in which nobody was asked.
func (q *inquiry) advance(term uint64, now clock.Instant) {
	if q.term != term {
		q.term, q.at, q.inTerm = term, now, 0
	}
	step := min(now.Sub(q.at).Abs(), sets.ReportTimeout)
	q.at, q.inTerm, q.inAll = now, q.inTerm+step, q.inAll+step
}

func (q *inquiry) heard(latest *pb.Epoch) heard {
	ownRecovery := epoch.IsRecovery(latest) && latest.GetTerm() == q.term
	h := heard{rebooted: q.followsReboot() && !ownRecovery,
		aSet: q.polls.HeardASet(q.term), allNodes: q.polls.HeardAll(), inTerm: q.inTerm, inAll: q.inAll, longest: q.longest}
	if h.rebooted {
		h.inTerm, h.inAll = q.atLeast(q.inTerm), q.atLeast(q.inAll)
	}
	return h
}

// atLeast returns the least real time in which a clock within the drift bound moves so far.
func (q *inquiry) atLeast(d time.Duration) time.Duration {
	return time.Duration(float64(d) / (1 + float64(q.driftPPM.Load())/1e6))
}

// reopen begins an inquiry, unless one is unfinished.
func (q *inquiry) reopen(term uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.reopenedIn = term; q.unproven.CompareAndSwap(false, true) {
		q.inAll, q.inTerm = 0, 0
	}
}

func (q *inquiry) seekProof() {
	if q.unproven.Load() {
		q.provable.Ring()
	}
}

// takeProof takes that of another server, which led in a term.
func (q *inquiry) takeProof(term uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if term > q.reopenedIn {
		q.prove()
	}
}

func (q *inquiry) prove() {
	if q.unproven.CompareAndSwap(true, false) {
		q.unwitnessed.Store(false)
		q.proven.Ring()
	}
}

// followsReboot reports whether most servers' disks may have gone back, for all that is known so far.
func (q *inquiry) followsReboot() bool {
	return (q.unwitnessed.Load() || q.votersUnwitnessed.Load()) && q.unproven.Load()
}

// isInVain reports whether the leader of a term has had time to hear a set, and has heard none. It needs q.mu.
func (q *inquiry) isInVain(term uint64) bool {
	return q.unproven.Load() && q.haltedIn.Load() != term && q.term == term && q.atLeast(q.inTerm) > rebootInquiry && !q.polls.HeardASet(term)
}

// giveUp makes a halt due, if the inquiry is in vain.
func (q *inquiry) giveUp(term uint64, halt *pb.Halt) {
	q.mu.Lock() // the inquiry must not end meanwhile
	defer q.mu.Unlock()
	if q.isInVain(term) && !q.checking.Load() {
		q.due.CompareAndSwap(nil, &dueHalt{term, halt})
	}
}

// describe says why the leader of a term serves nothing yet, if that may take a while.
func (q *inquiry) describe(term uint64) []string {
	if !q.followsReboot() {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isInVain(term) {
		return []string{sets.Inquires + ", or was elected by a server that has, and serves nothing until most nodes of one storage set have said what they know to be committed: " +
			"start them. If every set is gone for good, vouch for a majority of the servers"}
	}
	return []string{fmt.Sprintf(sets.Inquires+", or was elected by a server that has, and serves nothing until the other nodes have said what they know to be committed: "+
		"that takes about %v, or %v while a storage node is silent", rebootInquiry.Round(time.Second), q.longest)}
}
