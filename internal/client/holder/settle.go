package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// askAgainAfter is the pause when a token's end has yet to commit.
const askAgainAfter = 25 * time.Millisecond

// settling learns the fate of the appends that were pending when their leases were lost. Under one
// token a number is bound to one batch, so a batch was stored exactly if it lies below the token's end.
type settling struct {
	leases []*Lease // the call asks about the first of them
	call   *Call
	timer  timer
}

// Settling returns the lost leases that may still have appends pending.
func (c *Core) Settling() []*Lease { return slices.Clone(c.settling.leases) }

func (c *Core) settleSoon(l *Lease) {
	st := &c.settling
	st.leases = append(st.leases, l)
	if !st.timer.isSet() {
		c.set(&st.timer, c.now)
	}
}

func (c *Core) settle() {
	st := &c.settling
	if st.call != nil {
		return
	}
	if st.leases = slices.DeleteFunc(st.leases, func(l *Lease) bool { return !l.Pending() }); len(st.leases) == 0 {
		return
	}
	r := &pb.SettleRequest{}
	for _, l := range st.leases[:min(len(st.leases), wire.MaxShardsPerCall)] {
		r.Leases = append(r.Leases, &pb.LeaseRef{ShardId: uint32(l.ID), Token: uint64(l.Token)})
		r.Epochs = append(r.Epochs, l.session.epoch)
	}
	st.call = c.start(&Call{
		request: &pb.Request{Body: &pb.Request_Settle{Settle: r}}, resendAfter: resendCommandAfter,
		refused: func() { c.settleOthers(len(r.Leases)) },
		reply: func(reply *pb.Response, err error) bool {
			settlements := reply.GetSettle().GetSettlements()
			switch {
			case pb.CodeOf(err) == pb.Code_CODE_TRIMMED:
				c.cannotSettle(len(r.Leases))
			case err != nil && isFinal(err):
				c.abandonSettling(err)
			case len(settlements) != len(r.Leases):
				return true
			default:
				c.settled(settlements)
			}
			return false
		},
	})
}

// settleOthers follows a call that could settle none of its leases, as when their storage set has stopped. Those that
// it left out go first in the next.
func (c *Core) settleOthers(asked int) {
	if st := &c.settling; len(st.leases) > asked {
		c.Cancel(st.call)
		st.leases, st.call = slices.Concat(st.leases[asked:], st.leases[:asked]), nil
		c.set(&st.timer, c.now.Add(c.jitter(longestRetry)))
	}
}

// cannotSettle follows a call about leases whose records have gone with an accepted loss. Those that it left out come next.
func (c *Core) cannotSettle(asked int) {
	st := &c.settling
	leases := st.leases[:asked]
	st.leases, st.call = slices.Clone(st.leases[asked:]), nil
	for _, l := range leases {
		c.answerUnsettled(l, l.Err())
	}
	if len(st.leases) > 0 {
		c.set(&st.timer, c.now)
	}
}

func (c *Core) settled(settlements []*pb.Settlement) {
	st := &c.settling
	asked := st.leases[:len(settlements)]
	st.leases, st.call = slices.Clone(st.leases[len(asked):]), nil
	next := c.now
	for i, l := range asked {
		if !settlements[i].Ended {
			st.leases, next = append(st.leases, l), c.now.Add(askAgainAfter)
			continue
		}
		// From a conflict on, the numbers below the end may hold another writer's bytes.
		for conflict := false; l.Pending(); {
			b := &c.window.batches[l.head]
			conflict = conflict || b.rejected
			switch {
			case b.rejected || !b.everSent || !b.within(settlements[i]):
				c.answer(l, NotStored, l.Err())
			case conflict:
				c.answer(l, Unknown, l.Err())
			default:
				c.answer(l, Stored, nil)
			}
		}
	}
	if len(st.leases) > 0 {
		c.set(&st.timer, next)
	}
}

// within says whether an ended token got as far as its lease's first pending batch. A save that a
// stored append overtook counts, since that append has a later cursor.
func (b *batch) within(s *pb.Settlement) bool {
	if b.isSave() {
		return b.seq <= wire.SaveSeq(s.GetSaves()) || b.lease.stored < wire.Seq(s.GetEnd())
	}
	return b.end() <= wire.Seq(s.GetEnd())
}

// abandonSettling answers what is pending when the service can no longer be asked.
func (c *Core) abandonSettling(cause error) {
	st := &c.settling
	c.Cancel(st.call)
	leases := st.leases
	st.leases, st.call = nil, nil
	for _, l := range leases {
		c.answerUnsettled(l, cause)
	}
}

func (c *Core) answerUnsettled(l *Lease, cause error) {
	for l.Pending() {
		if b := &c.window.batches[l.head]; b.everSent && !b.rejected {
			c.answer(l, Unknown, cause)
		} else {
			c.answer(l, NotStored, cause)
		}
	}
}
