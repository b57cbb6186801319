package consensus

import "go.etcd.io/raft/v3/raftpb"

// A change of membership takes effect on a server only when that server knows that it is committed,
// and Raft neither stores that knowledge at once nor passes it on without a leader. A server that
// lacks it would wait for the vote or the report of a member that is gone. Two rules prevent that:
//
//  1. A change is confirmed only once a majority of the new voters have synced that it is committed.
//  2. While there is no leader, each server tells the others which change it knows to be committed.
//
// So after a confirmed change, any majority includes a server that knows of it, and all learn from that one.

// barrier is an empty entry that a leader proposed after a change had taken effect. Every append that
// carries it also says that the change is committed, and a server syncs the two together.
type barrier struct {
	change, index uint64
}

// membersRecorded is rule 1. It needs membersSettled, and reports false until the barrier is committed.
func (c *Core) membersRecorded() bool {
	if c.barrier.change != c.members.Index {
		c.proposeEntries(&raftpb.Entry{})
		c.barrier = barrier{c.members.Index, c.log.last().index}
	}
	return c.state.Commit >= c.barrier.index
}

// announceMembers is the sender's half of rule 2: a report that nobody asked for.
func (c *Core) announceMembers() {
	if c.leader != 0 || c.members == nil {
		return
	}
	index := max(c.members.Index, c.log.base.index)
	for _, m := range c.members.Members {
		if m.Id != c.id {
			c.send(Message{Kind: KindReport, To: m.Id, Term: c.state.Term, Commit: index, Hint: c.log.term(index)})
		}
	}
}

// learnCommit is the receiver's half of rule 2. An earlier entry of the committed entry's term is
// committed too, so this server's log need not reach that far.
func (c *Core) learnCommit(report *Message) {
	p := position{min(report.Commit, c.log.last().index), report.Hint}
	changes := c.log.membershipsAfter(c.state.Commit)
	if c.leader != 0 || len(changes) == 0 || changes[0].Index > p.index || !c.log.holds(p) {
		return
	}
	c.adoptTerm(report.Term) // or an older leader could be told of a commit that it does not have
	c.stepFromPeer(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: &p.index})
}
