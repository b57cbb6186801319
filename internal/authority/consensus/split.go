package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A log is freed only up to what has been synced and applied. So a write that is larger than all the room on the disk would wait
// for ever, unless it went in parts. See journal/bugs/follower-with-less-room-than-one-write-stays-stuck.md.

// split leaves the later half of the current write's entries to the next one, as if they had come later, and reports whether it
// could. A write that changes how far the server trusts its log stays whole, since that rests on all its entries.
func (w *writer) split() bool {
	job, next := w.current, &w.next
	if len(job.entries) < 2 || job.reset != (position{}) || job.installed >= job.entries[0].GetIndex() ||
		!job.witnessed || job.trusts || job.state.Lost != w.saved.Lost || job.history != w.savedHistory {
		return false
	}
	half := len(job.entries) / 2
	replaced := func(e *raftpb.Entry) bool { return e.GetIndex() > job.last }
	next.entries = append(slices.DeleteFunc(slices.Clone(job.entries[half:]), replaced), next.entries...)
	last := job.entries[half-1].GetIndex()
	job.entries, job.last, job.state.Commit = job.entries[:half], min(job.last, last), min(job.state.Commit, last)

	earlier, later := job.responses, next.responses
	job.responses, next.responses = nil, nil
	for _, m := range earlier {
		if m.Snapshot != nil { // it is installed, and Raft applies nothing until it has heard so
			job.responses = append(job.responses, m)
			continue
		}
		if w.sendAfter(m); m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
			job.responses = append(job.responses, &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: new(min(m.GetIndex(), last))})
		}
	}
	for _, m := range later {
		w.sendAfter(m)
	}
	return true
}

// settleSynced lets Raft apply what has been synced. It otherwise hears of that only with the last part of a write.
func (c *Core) settleSynced() {
	if synced := c.writer.synced; synced > c.settled {
		c.step(&raftpb.Message{Type: raftpb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), To: &c.id,
			Term: new(c.state.Term), Index: &synced, LogTerm: new(c.log.term(synced))})
	}
}
