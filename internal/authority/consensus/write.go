package consensus

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// A write that takes longer than this is a hung disk, not a hiccup.
	stuckAfter = 300 * time.Millisecond
	fullPause  = 100 * time.Millisecond
)

// Write is a job for Disk.Write, which does its parts in this order. Then call Core.Written.
type Write struct {
	discard, install *wal.Received
	reset            position // if set, the log starts anew after this entry
	compact          uint64
	repairs          []*raftpb.Entry
	// save asks for state and entries to be synced, and witnessed for the witness to be raised then.
	// alone says that a commit may rest on this log only.
	save, witnessed, alone bool
	// records asks for the record to learn of the log, even if nothing is saved. The last run may have ended between the two.
	records bool
	// forgets asks for the witness to be cleared.
	forgets bool
	state   wal.State
	entries []*raftpb.Entry
	// read holds one entry to read from the log, or none. The Disk empties it if that cannot be done.
	read []*raftpb.Entry
	// members, if set, go in the record, and the Disk fills in whether that failed.
	members   *pb.Membership
	recordErr error
	// The Disk fills in damage if inspect asks for it, and after install the snapshot's index.
	inspect   bool
	damage    []wal.Damage
	installed uint64

	// The rest is the Core's.
	trusts    bool
	roster    Roster      // as in state
	history   *pb.History // as in state
	last      uint64      // how much of the present log is synced once this is done
	responses []*raftpb.Message
}

// writer gathers all that comes up during one write into the next: that is the group commit.
type writer struct {
	next    Write
	current *Write // nil if the disk is idle
	// startedAt is when current was first handed out. If the disk was full, it goes again at retryAt.
	startedAt, retryAt time.Duration
	full               error
	stuckAt            time.Duration // when a write last ended that had been stuck
	saved              wal.State
	savedRoster        Roster
	savedHistory       *pb.History
	synced             uint64 // the log is on disk as it is in memory through this index
	extra              extra
}

const notDue = -never

func (w *writer) stuck(c *Core) bool {
	if w.current == nil || w.full != nil {
		return w.current != nil
	}
	limit := stuckAfter
	if c.time.starved() { // the write also waits for the CPU
		limit *= stallMargin
	}
	return c.time.since(w.startedAt) >= max(limit, stallMargin*c.churn.writes.longest(c.time.age))
}

func (w *writer) idle(c *Core) bool { return w.current == nil && w.synced == c.log.last().index }

func (w *writer) voteUnsynced(c *Core) bool {
	return c.state.Term != w.saved.Term || c.state.Vote != w.saved.Vote
}

// unsync notes that the entries after an index are being replaced.
func (w *writer) unsync(keep uint64) {
	w.synced = min(w.synced, keep)
	if w.current != nil {
		w.current.last = min(w.current.last, keep)
	}
	for n := len(w.next.entries); n > 0 && w.next.entries[n-1].GetIndex() > keep; n-- {
		w.next.entries = w.next.entries[:n-1]
	}
}

func (c *Core) appendLog(entries []*raftpb.Entry) {
	c.writer.unsync(entries[0].GetIndex() - 1)
	c.writer.next.entries = append(c.writer.next.entries, entries...)
	c.log.append(entries)
}

// sendAfter holds a message back until all that precedes it is synced. It supersedes an earlier
// one of its sort, which saves messages and bounds what a hung disk piles up.
func (w *writer) sendAfter(m *raftpb.Message) {
	next := &w.next
	i := slices.IndexFunc(next.responses, func(old *raftpb.Message) bool {
		return old.GetType() == m.GetType() && old.GetTo() == m.GetTo() && old.GetTerm() == m.GetTerm() &&
			old.GetReject() == m.GetReject() && old.Snapshot == nil
	})
	switch {
	case i < 0:
		next.responses = append(next.responses, m)
	case m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetIndex() > next.responses[i].GetIndex():
		next.responses[i] = m
	}
}

// dropReplies forgets the messages to other servers that wait for a write.
func (w *writer) dropReplies(self uint64) {
	toOther := func(m *raftpb.Message) bool { return m.GetTo() != self }
	if w.next.responses = slices.DeleteFunc(w.next.responses, toOther); w.current != nil {
		w.current.responses = slices.DeleteFunc(w.current.responses, toOther)
	}
}

func (w *writer) start(c *Core) {
	if w.current != nil {
		if c.time.age >= w.retryAt {
			w.current.compact = max(w.current.compact, w.next.compact)
			w.retryAt, c.out.Write = notDue, w.current
		}
		return
	}
	for {
		next := &w.next
		// A new commit index alone is not worth a write. It goes with the next.
		next.save = len(next.entries) > 0 || next.trusts || next.reset != position{} || w.voteUnsynced(c) || c.durableState().Lost != w.saved.Lost ||
			!slices.Equal(c.incarnations.Known, w.savedRoster.Known) || c.history.durable != w.savedHistory
		if next.save || next.records || next.forgets || next.install != nil || next.discard != nil || next.compact != 0 || len(next.repairs) > 0 || len(next.read) > 0 {
			break
		}
		if len(next.responses) == 0 {
			return
		}
		responses := next.responses
		next.responses = nil
		c.release(responses)
	}
	job := w.next
	job.state, job.last = c.durableState(), c.log.last().index
	job.witnessed, job.inspect = (c.trust.trusted || job.trusts) && c.history.GetVouched() == nil, len(c.repair.damage) > 0
	if (job.save || job.records) && job.witnessed {
		job.members = c.record.due(c)
	}
	job.alone = len(c.conf.Voters) == 1
	job.state.Extra, job.roster, job.history = w.codedExtra(c), c.incarnations.Roster, c.history.durable
	w.next, w.current, w.startedAt, w.retryAt = Write{}, &job, c.time.age, notDue
	c.out.Write = &job
}

// Written ends a Write with what Disk.Write returned.
func (c *Core) Written(job *Write, err error) {
	w := &c.writer
	switch {
	case c.out.Err != nil:
		return
	case errors.Is(err, syscall.ENOSPC):
		if w.full == nil {
			c.logger.Error("the disk is full", "err", err)
		}
		w.full, w.retryAt = err, c.time.age+fullPause
		if w.split() {
			w.retryAt = c.time.age
		}
		c.settleSynced()
		return
	case err != nil:
		c.fail(fmt.Errorf("writing the log: %w", err))
		return
	}
	if c.writer.stuck(c) {
		w.stuckAt = c.time.age
	}
	if took := c.time.since(w.startedAt); took < stuckAfter {
		c.churn.writes.note(took, c.time.age)
	}
	w.current, w.full, w.synced = nil, nil, job.last
	if job.save {
		w.saved, w.savedRoster, w.savedHistory = job.state, job.roster, job.history
	}
	c.record.written(c, job)
	if job.installed != 0 {
		c.snapshot.installed(c, job.installed)
	}
	if len(job.read) > 0 {
		c.repair.kept = job.read[0]
	}
	if job.inspect {
		c.Damaged(job.damage)
	}
	c.release(job.responses) // these may stem from before the floor, and so still go out as unsure
	if job.trusts {
		c.trust.finish(c)
	}
	if c.incarnations.superseded && c.trust.trusted && job.save && job.witnessed {
		c.incarnations.superseded = false
		c.incarnations.save(c)
	}
}

func (c *Core) release(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == c.id {
			_ = c.raft.Step(m)
		} else {
			c.send(fromRaft(m))
		}
	}
	c.drain()
}

// evict drops from memory what everyone has, and what is past the limit.
func (c *Core) evict() {
	through := min(c.matched, c.applier.applied)
	if c.log.weightAfter(c.log.cold) > c.limits.TailBytes {
		through = max(through, c.log.before(c.log.last().index, c.limits.TailBytes))
	}
	c.log.evict(min(through, c.writer.synced))
}
