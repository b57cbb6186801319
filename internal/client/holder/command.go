package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A command is an acquire, a release, a join or a leave. A session sends one at a time, and what
// is asked for meanwhile is merged into the next. A command is finished once the changes up to its
// reply are applied, so by then its outcome is known.
type command struct {
	kind commandKind

	wants     []*Want // to ask for, or in a release, to withdraw
	further   bool    // one of them is not the session's only one for its shard
	withdrawn int     // how many of them the changes have passed
	releases  []*Lease
	byShard   map[string]*Lease // the releases, once a grant has needed them
	names     map[string]bool   // of wants and releases, until it is sent
	pool      string
	joined    func(error)
	refusal   *pb.Error

	sent, answered bool
	version        uint64 // of the reply
}

type commandKind uint8

const (
	acquireOrFail commandKind = iota
	acquireOrWait
	release
	join
	joinBlocks
	joinGroup
	leave
)

// Join asks a pool to deal to the session. It calls done once, under the same rules as a Host's methods.
func (s *Session) Join(pool string, done func(error)) { s.changePool(pool, join, done) }

// JoinBlocks is Join for a pool with partitions.
func (s *Session) JoinBlocks(pool string, done func(error)) { s.changePool(pool, joinBlocks, done) }

// JoinGroup is Join for a consumer group.
func (s *Session) JoinGroup(pool string, done func(error)) { s.changePool(pool, joinGroup, done) }

// Leave undoes Join. Every grant from the pool is told before done is called.
func (s *Session) Leave(pool string, done func(error)) { s.changePool(pool, leave, done) }

func (s *Session) changePool(pool string, kind commandKind, done func(error)) {
	if err := s.Refusal(); err != nil {
		done(err)
		return
	}
	s.joinPool(pool, kind, done)
}

func (s *Session) joinPool(pool string, kind commandKind, done func(error)) {
	cmd := &command{kind: kind, pool: pool, joined: done}
	s.pools = slices.DeleteFunc(s.pools, func(p string) bool { return p == pool })
	if kind != leave {
		s.pools = append(s.pools, pool)
	}
	s.commands = append(s.commands, cmd)
	s.sendSoon()
}

// commandFor returns a command of this kind that has room for a shard. It may lie before commands about
// other shards, or else acquires and releases that alternate would each cost a round trip.
func (s *Session) commandFor(kind commandKind, shard string) *command {
	s.sendSoon()
	for _, cmd := range slices.Backward(s.commands) {
		if cmd.sent || cmd.kind >= join {
			break
		}
		if cmd.kind == kind && len(cmd.wants)+len(cmd.releases) < wire.MaxShardsPerCall {
			cmd.names[shard] = true
			return cmd
		}
		if cmd.kind == kind || cmd.names[shard] {
			break
		}
	}
	s.commands = append(s.commands, &command{kind: kind, names: map[string]bool{shard: true}})
	return s.commands[len(s.commands)-1]
}

func (s *Session) queueRelease(l *Lease) {
	cmd := s.commandFor(release, l.Shard)
	cmd.releases = append(cmd.releases, l)
}

// sendSoon leaves the sending to the next Advance, so that one input makes one command.
func (s *Session) sendSoon() {
	if len(s.commands) == 0 || !s.commands[0].sent {
		s.core.set(&s.commandTimer, s.core.now)
	}
}

func (s *Session) sendCommand() {
	if len(s.commands) == 0 || s.commands[0].sent || s.phase != open && s.phase != flushing {
		return
	}
	cmd := s.commands[0]
	cmd.sent, cmd.names = true, nil
	s.counter++
	s.command = s.call(s.request(cmd), func(u *pb.SessionUpdate) bool {
		cmd.answered, cmd.version = true, u.GetVersion()
		s.update(u)
		return false
	})
}

func (s *Session) request(cmd *command) *pb.Request {
	switch cmd.kind {
	case acquireOrFail, acquireOrWait:
		r := &pb.AcquireRequest{Session: s.id, Counter: s.counter, Have: s.have, Wait: cmd.kind == acquireOrWait, Further: cmd.further}
		for _, w := range cmd.wants {
			w.sent, r.Shards = true, append(r.Shards, w.Shard)
		}
		return &pb.Request{Body: &pb.Request_Acquire{Acquire: r}}
	case release:
		r := &pb.ReleaseRequest{Session: s.id, Counter: s.counter, Have: s.have}
		s.addWithdrawals(r, cmd.wants)
		for _, l := range cmd.releases {
			r.Leases = append(r.Leases, &pb.LeaseRef{ShardId: uint32(l.ID), Token: uint64(l.Token)})
		}
		return &pb.Request{Body: &pb.Request_Release{Release: r}}
	default:
		return &pb.Request{Body: &pb.Request_JoinPool{JoinPool: &pb.JoinPoolRequest{
			Session: s.id, Counter: s.counter, Have: s.have, Pool: cmd.pool, Leave: cmd.kind == leave, Blocks: cmd.kind == joinBlocks, Consumer: cmd.kind == joinGroup,
		}}}
	}
}

// finishRelease ends the release of a shard's earlier lease, if it is on its way. A grant to a place that the session
// already had comes before that command is finished, and the host must hear of the two in their order.
func (s *Session) finishRelease(shard string) {
	if len(s.commands) == 0 || !s.commands[0].sent {
		return
	}
	if cmd := s.commands[0]; len(cmd.releases) > 0 {
		if cmd.byShard == nil {
			cmd.byShard = make(map[string]*Lease, len(cmd.releases))
			for _, l := range cmd.releases {
				cmd.byShard[l.Shard] = l
			}
		}
		if l := cmd.byShard[shard]; l != nil {
			l.released()
		}
	}
}

func (s *Session) finishCommand() {
	if len(s.commands) == 0 || !s.commands[0].answered || s.have < s.commands[0].version {
		return
	}
	cmd := s.commands[0]
	s.commands = slices.Delete(s.commands, 0, 1)
	switch {
	case cmd.kind == release:
		for _, l := range cmd.releases {
			l.released()
		}
		for _, w := range cmd.wants {
			s.finishWithdrawal(w)
		}
	case cmd.joined != nil && cmd.refusal != nil:
		cmd.joined(cmd.refusal)
	case cmd.joined != nil:
		cmd.joined(nil)
	}
	s.sendCommand()
}
