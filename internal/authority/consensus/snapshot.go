package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const fetchPause = 200 * time.Millisecond

// Fetch is a job to copy a peer's snapshot: pipe the peer's Disk.OpenSnapshot into
// Disk.ReceiveSnapshot, and call Core.Fetched.
type Fetch struct {
	From *pb.Member
	// AtLeast is the index that the snapshot must reach to be of use.
	AtLeast uint64

	began      position // the end of the log
	received   *wal.Received
	membership *pb.Membership
}

// Index returns the index of the snapshot, once it has been received.
func (f *Fetch) Index() uint64 { return f.received.Index }

type snapshots struct {
	index uint64 // of the one on disk
	// others is where the other voters' snapshots are, by the word of the latest leader.
	others span
	// busy is set from the start of fetch until its file is installed or given up.
	busy    bool
	fetch   *Fetch
	retryAt time.Duration
	failure error // of the last fetch
	// short says that the disk is nearly full, so that no log is kept for members that are away.
	short bool
	// unwanted is an index through which an erasure wants no entry kept.
	unwanted uint64
}

type span struct{ low, high uint64 }

// besides tells a leader where the snapshots of all voters but one are. A learner's does not count: it may never
// start, and nothing else would stop a lone voter's log from growing meanwhile.
func (s *snapshots) besides(c *Core, id uint64) span {
	all := span{low: math.MaxUint64}
	for _, m := range c.members.GetMembers() {
		index := s.index
		if m.Id != c.id {
			index = c.peer(m.Id).snapshot
		}
		if m.Id != id && !m.Learner {
			all = span{min(all.low, index), max(all.high, index)}
		}
	}
	return span{all.low, max(all.low, all.high)} // with nobody else, there is no bound
}

// offerSnapshot tells a follower that the log begins too late for it. The follower fetches the
// file in its own time, so the leader has no transfer to keep track of: it just offers again at
// each heartbeat.
func (c *Core) offerSnapshot(to uint64) {
	base := c.log.base
	c.send(Message{Kind: KindAppend, To: to, Term: c.state.Term, Index: base.index, LogTerm: base.term, Commit: base.index, Reject: true})
	c.raft.ReportSnapshot(to, raft.SnapshotFailure)
}

func (s *snapshots) startFetch(c *Core, from, atLeast uint64) {
	if !s.busy && c.time.age >= s.retryAt {
		s.busy, s.fetch = true, &Fetch{From: c.Member(from), AtLeast: atLeast, began: c.log.last()}
		c.out.Fetch = s.fetch
	}
}

// lacking reports whether the last fetch failed, and nothing else has brought what it was for.
func (s *snapshots) lacking(c *Core) bool {
	return s.failure != nil && c.state.Commit < s.fetch.AtLeast
}

// Fetched ends a Fetch with the first error of its steps.
func (c *Core) Fetched(job *Fetch, err error) {
	s := &c.snapshot
	if c.out.Err != nil {
		return
	}
	if err != nil && s.failure == nil {
		c.logger.Warn("could not copy a snapshot, and will try again", "from", job.From.Id, "err", err)
	}
	if s.failure = err; err == nil {
		p := position{job.received.Index, job.received.Term}
		// A server that knows of a commit must not follow a leader from before it.
		c.adoptTerm(job.membership.Term)
		// Raft commits up to there if the log holds that entry, and otherwise calls for resetLog. That would drop what a
		// leader has sent since the fetch began, whose data a commit may count on: see models/logged.pml.
		if c.log.holds(p) || c.log.last() == job.began {
			c.stepFromPeer(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), Snapshot: raftSnapshot(p, confOf(job.membership.Members, c.id))})
		}
		if p.index <= c.state.Commit && c.log.holds(p) {
			c.writer.next.install = job.received
			return
		}
	}
	if job.received != nil {
		c.writer.next.discard = job.received
	}
	s.busy, s.retryAt = false, c.time.age+fetchPause
}

// resetLog lets the log start anew after the snapshot just fetched.
func (c *Core) resetLog(snap *raftpb.Snapshot) {
	base := position{snap.Metadata.GetIndex(), snap.Metadata.GetTerm()}
	c.writer.unsync(0)
	c.writer.next.reset = base
	c.log = logView{base: base, cold: base.index, memberships: []*pb.Membership{c.snapshot.fetch.membership}}
	c.conf = snap.Metadata.ConfState
	c.settle(base.index)
}

func (s *snapshots) installed(c *Core, index uint64) {
	c.logger.Info("installed a snapshot", "from", s.fetch.From.Id, "index", s.fetch.Index())
	s.busy, s.index = false, index
	c.log.learn(s.fetch.membership) // news only if it was damaged in our own
	c.settle(c.settled)
	c.drain()
}

// DescribeSnapshot returns what Disk.SaveSnapshot needs for the state after an applied entry. It
// reports false if there is a snapshot as new already, or the entry is not synced here. Afterward, call SnapshotSaved.
func (c *Core) DescribeSnapshot(index uint64) (wal.Snapshot, bool) {
	m := c.log.membershipAt(index)
	if index <= c.snapshot.index || index < c.log.base.index || index > c.settled || m == nil {
		return wal.Snapshot{}, false
	}
	meta := &pb.Membership{Index: m.Index, Term: c.state.Term, Members: m.Members}
	return wal.Snapshot{Index: index, Term: c.log.term(index), Meta: wire.AppendMessage(nil, meta)}, true
}

// SnapshotSaved says that a snapshot is on disk, so that the log before it may go.
func (c *Core) SnapshotSaved(index uint64) {
	c.snapshot.index = max(c.snapshot.index, index)
	if c.repair.snapshotDamaged() {
		c.Damaged(c.repair.damage[1:])
	}
	c.snapshot.compact(c)
}

// compact drops the entries that the snapshot covers and nobody is likely to want. It stays behind
// another member's snapshot, and within the limits behind all, so that one of those can replace ours
// if that is damaged.
func (s *snapshots) compact(c *Core) {
	covered := min(s.index, c.applier.applied, c.writer.synced, c.proposer.NeededAfter())
	if covered <= c.log.base.index || c.repair.snapshotDamaged() {
		return
	}
	keep := c.limits.KeepBytes
	through := max(min(c.matched, s.others.low, c.log.before(covered, keep/16)), c.log.before(covered, keep))
	if c.leading() {
		// A member that copies history under load must find the log that follows it still there.
		for _, m := range c.members.GetMembers() {
			if m.Id != c.id && c.time.since(c.peer(m.Id).heardAt) < quorumLimit {
				through = min(through, max(c.match(m.Id), c.log.before(covered, 4*keep)))
			}
		}
	}
	if c.writer.full != nil || s.short {
		through = covered
	}
	through = min(max(through, min(s.unwanted, covered)), s.others.high)
	for _, d := range c.repair.damage {
		if d.First <= covered {
			through = max(through, min(d.Last, covered))
		}
	}
	if through > c.log.base.index {
		c.log.compact(through)
		c.writer.next.compact = through
	}
}
