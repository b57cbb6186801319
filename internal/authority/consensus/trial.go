package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/health"
)

// A follower sends only small messages, so nothing shows whether its entries would reach the others. Before the lead
// leaves a server that still commits, that one asks for a trial: the follower sends each voter a large message, and says
// when a majority has answered.
const (
	trialBytes = 10 << 10 // more than a jumbo frame
	trialEvery = time.Second
	trialHolds = 3 * time.Second
)

// trial has the ages until which each step counts, for one peer.
type trial struct{ askedUntil, answeredUntil, passedUntil time.Duration }

func (c *Core) askForTrials(self health.Leader, followers []health.Follower) {
	for _, f := range followers {
		// Only at version 6 does a follower count its doors, and know these messages.
		if t := &c.peer(f.ID).trial; f.Doors > 0 && c.time.age >= t.askedUntil && f.NeedsTrial(self) {
			t.askedUntil = c.time.age + trialEvery
			c.send(Message{Kind: KindTry, To: f.ID})
		}
	}
}

func (c *Core) stepTrial(m *Message) {
	switch from := &c.peer(m.From).trial; m.Kind {
	case KindTry:
		for _, id := range c.otherVoters() {
			c.send(Message{Kind: KindLarge, To: id, Entries: []*raftpb.Entry{newEntry(1, 0, raftpb.EntryNormal, make([]byte, trialBytes))}})
		}
	case KindLarge:
		c.send(Message{Kind: KindLargeReply, To: m.From})
	case KindLargeReply:
		from.answeredUntil = c.time.age + trialHolds
		if c.leader != 0 && !c.leading() && majority(c.members.GetMembers(), func(id uint64) bool { return id == c.id || c.time.age < c.peer(id).trial.answeredUntil }) {
			c.send(Message{Kind: KindTried, To: c.leader})
		}
	default:
		from.passedUntil = c.time.age + trialHolds
	}
}
