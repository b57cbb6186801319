package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/commit"
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// If every server's disk goes back, and no witness or record is left, the servers cannot tell. A storage node or a gateway may.
// So after any start the log is unproven until a leader has asked them, and gives out nothing: no entry, no answer to a read,
// no ledger and no mark. Any leader halts the cluster when it is shown a commit that its log lacks.

const (
	// briefInquiry covers a poll that times out, and then that of a far node.
	briefInquiry = 3 * sets.ReportTimeout
	// rebootInquiry is for gateways and unlisted nodes, which cannot be polled. A reboot closes none of their connections, so they
	// call again only once those have timed out: a gateway after 3 s, and a storage node after up to 4 s. The rest is for the
	// handshakes, the leader's visit and the drift of both clocks.
	rebootInquiry = 6 * time.Second
	// rollCallInquiry is enough once every gateway has answered. It lets any other node call whose connections were reset.
	rollCallInquiry = 1250 * time.Millisecond
	// longestInquiry is for single storage nodes that boot more slowly than the servers. No time ends the wait for most nodes of one set.
	longestInquiry = time.Minute
)

// halting is a leader's check of its log against what others have seen.
type halting struct {
	// unproven says that no leader is known to have asked the other nodes since this process started. Then proven is closed.
	unproven atomic.Bool
	proven   chan struct{}
	// unwitnessed says that the server has also been without its witness since the log was last proven.
	unwitnessed atomic.Bool
	checking    atomic.Bool // NoteSeen is at work
	due         atomic.Pointer[dueHalt]
	// proposedIn is the latest term in which this server has proposed a halt.
	proposedIn atomic.Uint64
	// checkedIn is the latest term in which the gateways' marks and the record have been looked at.
	checkedIn atomic.Uint64
	// presentIn is the term in which every gateway has answered, or 0.
	presentIn atomic.Uint64
	inquiry   inquiry
}

// inquiry is how long this server has asked as the leader. It needs its lock.
type inquiry struct {
	mu             sync.Mutex
	term, raisedIn uint64
	at             clock.Instant
	inTerm, inAll  time.Duration
}

// advance counts little for a pause or a jump of the clock, in which nobody was asked.
func (q *inquiry) advance(term uint64, now clock.Instant) {
	if q.term != term {
		q.term, q.at, q.inTerm = term, now, 0
	}
	step := min(now.Sub(q.at).Abs(), sets.ReportTimeout)
	q.at, q.inTerm, q.inAll = now, q.inTerm+step, q.inAll+step
}

func (h *halting) prove() {
	if h.unproven.CompareAndSwap(true, false) {
		close(h.proven)
	}
}

// dueHalt is a halt that the leader of a term has yet to propose.
type dueHalt struct {
	term uint64
	*pb.Halt
}

// inquire returns whether the lanes must wait, and what enters the log meanwhile. It is called inside the consensus loop.
func (r *Replica) inquire(term uint64, now clock.Instant) (wait bool, entries [][]byte) {
	h := &r.epochs.halt
	h.inquiry.mu.Lock()
	defer h.inquiry.mu.Unlock()
	if due := h.due.Swap(nil); due != nil && due.term == term {
		h.proposedIn.Store(term)
		return true, [][]byte{r.raiseForEpochs(), r.ownCommand(&pb.Request{Body: &pb.Request_Halt{Halt: due.Halt}})}
	} else if halts := h.proposedIn.Load() == term; halts || !h.unproven.Load() {
		return halts, nil
	}
	if h.checkedIn.Load() == term && r.checkVersion() != nil && h.inquiry.raisedIn != term { // nobody can be asked about so old a state
		h.inquiry.raisedIn = term
		return true, [][]byte{r.raiseForEpochs()}
	}
	// Each step here ends only after it has begun the next, so their order matters.
	if h.inquiry.advance(term, now); r.hasAsked(term) && !h.checking.Load() && h.due.Load() == nil {
		h.prove()
	}
	return h.unproven.Load(), nil
}

// hasAsked reports whether the leader of a term has given the other nodes their chance. It needs the inquiry's lock.
func (r *Replica) hasAsked(term uint64) bool {
	h := &r.epochs.halt
	latest := r.doors.reached.Load().chain().Last()
	switch {
	case h.checkedIn.Load() != term, r.checkVersion() != nil:
		h.inquiry.inAll, h.inquiry.inTerm = h.inquiry.inAll-h.inquiry.inTerm, 0 // nobody is asked while the log is replayed
		return false
	case !h.unwitnessed.Load(), epoch.IsRecovery(latest) && latest.GetTerm() == term:
		return r.controller.HeardAll() || h.inquiry.inTerm > briefInquiry
	}
	least := rebootInquiry
	if h.presentIn.Load() == term {
		least = rollCallInquiry
	}
	return h.inquiry.inTerm > least && r.controller.HeardASet(term) && (r.controller.HeardAll() || h.inquiry.inAll > r.cfg.Limits.Inquiry)
}

// asksInVain reports whether the leader of a term has had time to hear a set, and has heard none. It needs the inquiry's lock.
func (r *Replica) asksInVain(term uint64) bool {
	h := &r.epochs.halt
	return h.unproven.Load() && h.proposedIn.Load() != term && h.inquiry.term == term && h.inquiry.inTerm > rebootInquiry && !r.controller.HeardASet(term)
}

// giveUpInquiry follows a vouch. A leader that no set has answered cannot prove its log, so it halts the cluster, and the vouches
// then begin a recovery. It fails for as long as this server leads and asks, so that the vouch is given again.
func (r *Replica) giveUpInquiry() error {
	s, h := r.raft.Load(), &r.epochs.halt
	if !s.Leading || !h.unproven.Load() || !h.unwitnessed.Load() {
		return nil
	}
	halt := &pb.Halt{SeenBy: state.SilentSets}
	if h.checkedIn.Load() == s.Term {
		_, _ = r.viewAs(s, func(m *state.Machine) error {
			halt.Seen = m.MarkBeforeElections()
			return nil
		})
	}
	h.inquiry.mu.Lock() // the inquiry must not end meanwhile
	if halt.Seen != nil && r.asksInVain(s.Term) && !h.checking.Load() {
		h.due.CompareAndSwap(nil, &dueHalt{s.Term, halt})
	}
	h.inquiry.mu.Unlock()
	r.node.Wake()
	return r.unavailable("has yet to hear what the other nodes know to be committed")
}

// awaitProof gives out what was held back.
func (r *Replica) awaitProof() {
	h := &r.epochs.halt
	select {
	case <-h.proven:
	case <-r.ctx.Done():
		return
	}
	r.announce()
	r.controller.SendLedgers()
	if h.unwitnessed.Load() {
		_ = consensus.ClearUnwitnessed(r.cfg.Witness) // or else the next start asks for longer than it must
	}
}

// describeInquiry says why a leader serves nothing yet, if that may take a while.
func (r *Replica) describeInquiry() []string {
	if h := &r.epochs.halt; !h.unproven.Load() || !h.unwitnessed.Load() {
		return nil
	}
	r.epochs.halt.inquiry.mu.Lock()
	defer r.epochs.halt.inquiry.mu.Unlock()
	if r.asksInVain(r.raft.Load().Term) {
		return []string{sets.Inquires + ", and serves nothing until most nodes of one storage set have said what they know to be committed: " +
			"start them. If every set is gone for good, vouch for a majority of the servers"}
	}
	return []string{fmt.Sprintf(sets.Inquires+", and serves nothing until the other nodes have said what they know to be committed: "+
		"that takes up to %v, or %v while a storage node is silent", rebootInquiry, r.cfg.Limits.Inquiry)}
}

// readBarrier is barrier for a client's question. A majority is not enough for that while the log may have gone back.
func (r *Replica) readBarrier(ctx context.Context) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.waitProven(ctx)
}

func (r *Replica) waitProven(ctx context.Context) error {
	h := &r.epochs.halt
	return r.waitUntil(ctx, "cannot tell that the servers' log has every commit: see `driftproof status`", func() bool {
		return !h.unproven.Load() && h.proposedIn.Load() != r.raft.Load().Term && r.machine.Halted() == nil
	})
}

// noteInquired takes an entry that has been applied. One with data shows that its leader's inquiry has ended, which the mere election does not.
// Nor does a command of the leader's own, since one comes just before a halt.
func (r *Replica) noteInquired(e consensus.Entry) {
	if h := &r.epochs.halt; h.unproven.Load() && len(e.Data) > 0 {
		parsed, err := wire.ParseEntry(e.Data)
		own := err != nil || parsed.Kind == wire.KindCommands && parsed.Link == commit.OwnLink
		if s := r.raft.Load(); !own && s.Leader != 0 && e.Term == s.Term && !r.commits.Proposed(e.Term) {
			h.prove()
		}
	}
}

// checkRecord follows a leader's first entry. The record has a higher floor only if a whole recovery was lost.
func (r *Replica) checkRecord(term uint64) {
	if floor := r.epochs.remembered.Load().GetTokenFloor(); floor != 0 && r.epochs.halt.unproven.Load() {
		r.NoteSeen(fmt.Sprint("the record of server ", r.cfg.ID), &pb.LogMark{TokenFloor: floor})
	}
	r.epochs.halt.checkedIn.Store(term)
	r.controller.Wake()
}

// NoteSeen takes a commit that another node has seen. If this server leads and its log lacks that, it halts the cluster. It
// does not block, and may ignore the mark while it checks another, so the caller should say it again.
func (r *Replica) NoteSeen(who string, seen *pb.LogMark) {
	s, h := r.raft.Load(), &r.epochs.halt
	lacks := func() (lacking bool) {
		_, _ = r.viewAs(s, func(m *state.Machine) error {
			lacking = m.Lacks(seen) && m.Halted() == nil
			return nil
		})
		return lacking
	}
	if !s.Leading || !lacks() || !h.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer h.checking.Store(false)
		// The mark may be from a later leader, or from a server that has applied more than this one.
		for r.barrier(s.Ctx) != nil && s.Ctx.Err() == nil {
			_ = clock.Sleep(s.Ctx, r.cfg.Clock, beat)
		}
		if s.Ctx.Err() != nil || !lacks() {
			return
		}
		halt := &pb.Halt{SeenBy: who, Seen: seen}
		r.cfg.Logger.Error(state.HaltReason(halt), "entry", seen.GetIndex(), "epoch", epoch.Name(seen.GetEpoch()))
		h.due.Store(&dueHalt{s.Term, halt})
		r.node.Wake()
	}()
}
