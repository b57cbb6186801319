package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// vouchWait is how long the other servers have to report after a vouch.
	vouchWait = 500 * time.Millisecond
	// A vouch lapses once its server has had a leader for this long. One with no majority would have stepped down.
	vouchLapses = 5 * time.Second
)

// vouch lets a recovery end without the servers that do not answer, and in spite of lost writes. It gives up
// nothing that another disk still has: the server first copies the freshest log that it has heard of.
// Otherwise a majority of vouched servers could elect one of themselves, and overwrite that log.
type vouch struct {
	given            bool
	givenAt, retryAt time.Duration
	leaderlessAt     time.Duration
	// asked is what the operator wants of the epoch that follows.
	asked *pb.Recovery
	// ends has where each server's log ended in its latest report, of whatever round.
	ends map[uint64]position
	// freshest is the freshest log of those that have been reported with their voters.
	freshest reportedLog
	// damaged has the servers whose logs have been copied up to an entry that they cannot read.
	damaged map[uint64]unreadable
}

type reportedLog struct {
	end    position
	voters []*pb.Member
}

func (v *vouch) noteReport(m *Message) {
	v.ends[m.From] = m.position()
	if voters := votersOf(m.Members); len(voters) > 0 && m.position().fresherThan(v.freshest.end) {
		v.freshest = reportedLog{m.position(), voters}
	}
}

type unreadable struct {
	index     uint64
	committed bool // as far as its server knows
}

// noteDamage takes the answer at which a copy has ended.
func (v *vouch) noteDamage(m *Message) {
	if delete(v.damaged, m.From); len(m.Entries) == 0 && m.Hint != 0 {
		v.damaged[m.From] = unreadable{m.Index + 1, m.Commit > m.Index}
	}
}

// givesUp reports whether the vouch does without the rest of a server's log. It never drops what that knows to be committed.
func (v *vouch) givesUp(id uint64) bool {
	d, damaged := v.damaged[id]
	return damaged && !d.committed
}

// Vouch takes the operator's word that the cluster may do without whatever this disk has lost.
// The server is sure once no other is known to have a fresher log, and a write has finished.
func (c *Core) Vouch(asked *pb.Recovery) error {
	if c.strangers.ahead != 0 {
		return pb.Errorf(pb.Code_CODE_INVALID, "server %d cannot be vouched for, since %s", c.id, c.strangers.problem(c))
	}
	if c.repair.abstains && !c.recovery.vouch.given && !c.repair.mayGiveUp(c) {
		return pb.Errorf(pb.Code_CODE_INVALID, "server %d is damaged, which a vouch cannot repair (%s): start a server that has the data, "+
			"or empty this one's folder, or restore a backup", c.id, c.problem())
	} else if c.repair.abstains && !c.trust.doubting() {
		c.distrust("the end of its log is damaged")
	}
	if v := &c.recovery.vouch; c.trust.doubting() && !v.given {
		v.given, v.givenAt, v.leaderlessAt, v.retryAt = true, c.time.age, c.time.age, c.time.age+vouchWait
		v.asked = &pb.Recovery{Vouches: []uint64{c.rand.Uint64()}}
		clear(v.damaged) // it may have been repaired
	}
	if v := &c.recovery.vouch; c.trust.doubting() {
		v.asked, c.history.markedAt = epoch.Restate(v.asked, asked), c.time.tickedAt
	}
	if h := &c.history; h.GetVouched() != nil && !proto.Equal(h.GetVouched(), epoch.Restate(h.GetVouched(), asked)) {
		h.set(h.chain(), h.GetBegunWith(), epoch.Restate(h.GetVouched(), asked))
	}
	return nil
}

// Vouched returns what a vouch that has yet to lead to an epoch asks of it, or nil.
func (c *Core) Vouched() *pb.Recovery {
	if v := &c.recovery.vouch; v.given && c.trust.doubting() {
		return v.asked
	}
	return c.history.GetVouched()
}

func (v *vouch) tick(c *Core) {
	s := &c.recovery
	if c.leader == 0 {
		v.leaderlessAt = c.time.age
	}
	switch {
	case !v.given:
	case !c.trust.doubting(), c.time.since(v.leaderlessAt) >= vouchLapses:
		v.given = false
	case c.leader != 0: // which either admits this server, or steps down
		v.retryAt = c.time.age + vouchWait
	case c.time.age < v.retryAt || s.source != 0 || c.snapshot.busy || c.strangers.ahead != 0:
	case c.repair.abstains:
		c.repair.giveUp(c)
	case v.fresher(c) != 0:
		if v.retryAt = c.time.age + 2*recoveryEvery; c.present(v.fresher(c)) {
			s.beginCopy(c, v.fresher(c))
		}
	case !slices.ContainsFunc(s.unheard(c), func(id uint64) bool { _, reported := v.ends[id]; return !reported && c.present(id) }):
		c.history.mark(c, v.asked)
		c.incarnations.enterByVouch(c)
		c.trust.begin(c, "an operator vouched for it")
	}
}

// isLate reports whether the operator should be told what the vouch waits for.
func (v *vouch) isLate(c *Core) bool { return v.given && c.time.since(v.givenAt) >= refusalTimeout }

// fresher returns the server with the freshest log that is left to copy, or zero.
func (v *vouch) fresher(c *Core) (id uint64) {
	best := c.log.last()
	for _, from := range slices.Sorted(maps.Keys(v.ends)) {
		if end := v.ends[from]; !v.givesUp(from) && (end.fresherThan(best) || id != 0 && end == best && !c.present(id)) {
			id, best = from, end
		}
	}
	return id
}

// problem says why a vouch has had no effect, if only the operator can change that.
func (v *vouch) problem(c *Core) string {
	switch id := v.fresher(c); {
	case !v.given || id == 0:
	case !c.present(id):
		return fmt.Sprintf("and though it is vouched for, it waits for server %d, which had a fresher log and no longer answers. "+
			"If that disk is gone for good, restart this server and vouch again", id)
	case v.damaged[id].index > c.state.Commit:
		return fmt.Sprintf("and though it is vouched for, it waits for server %d, whose committed entry %d is damaged. Start a server that has that entry, "+
			"or restore a backup. To give up entries %[2]d to %[3]d and their confirmed events, stop server %[1]d, restart this server and vouch again",
			id, v.damaged[id].index, v.ends[id].index)
	}
	return ""
}
