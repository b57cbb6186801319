package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Found writes a new cluster's first snapshot, at an index of at least 1, into an empty folder.
// Every founding member needs the same members, index and state. With foundings, which is as in Config, the first leader need not ask other nodes.
func Found(fs, foundings disk.FS, members []*pb.Member, index uint64, state func(io.Writer) error) (err error) {
	for _, m := range members {
		if err := checkMember(m); err != nil {
			return err
		}
	}
	sorted := union(members, nil)
	if index == 0 || len(sorted) != len(members) || len(votersOf(sorted)) == 0 || len(sorted) > maxMembers {
		return fmt.Errorf("a cluster is founded at an index above 0, with 1 to %d members whose ids differ", maxMembers)
	}
	l, err := wal.Open(fs, wal.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	if l.Mark().Writes > 0 || l.Snapshot().Index > 0 {
		return errors.New("the folder already holds a log: a cluster is founded only once, in an empty folder")
	}
	meta := wire.AppendMessage(nil, &pb.Membership{Index: index, Term: 1, Members: sorted})
	if err := l.SaveSnapshot(wal.Snapshot{Index: index, Term: 1, Meta: meta}, state); err != nil {
		return err
	}
	founding := rand.Uint64() | 1<<63
	if err = l.Reset(wal.State{Term: 1, Commit: index, Founding: founding}, index, 1); err == nil && foundings != nil {
		_ = touch(foundings, foundingWitness(founding)) // or else the first leader asks for longer than it must
	}
	return err
}

// CoreConfig is what Open needs. The fields that Config has too mean the same.
type CoreConfig struct {
	ID          uint64
	Seeds       []*pb.Member
	FS, Witness disk.FS
	Record      disk.FS
	RecordEnds  bool
	Foundings   disk.FS
	// Version returns the cluster's version, which decides what the record takes.
	Version func() uint8
	// Nonce is a random number, new for each start and not zero.
	Nonce    uint64
	Proposer Proposer
	Logger   *slog.Logger
	Limits   Limits
}

// Open reads a server's folder, and returns its Core and the Disk that does the Core's jobs. The
// first Advance asks for the snapshot to be restored, if there is a sound one.
func Open(cfg CoreConfig) (_ *Core, _ *Disk, err error) {
	if cfg.ID == 0 || cfg.ID >= dummyID || cfg.Nonce == 0 {
		return nil, nil, errors.New("a server needs a nonce, and an id from 1 to 2^63-1")
	}
	w, record, err := openWitness(cfg.Witness)
	if err != nil {
		return nil, nil, fmt.Errorf("opening the witness: %w", err)
	}
	options := wal.Options{MaxSegment: cfg.Limits.SegmentBytes}
	if record != nil {
		options.Witness = record.Mark
	}
	l, err := wal.Open(cfg.FS, options)
	if err != nil {
		return nil, nil, errors.Join(err, w.file.Close())
	}
	d := &Disk{log: l, witness: w, version: cfg.Version, recordLasts: cfg.Record != nil && !cfg.RecordEnds}
	d.acked.keepIn(cfg.Record)
	c := newCore(cfg)
	if err = c.start(d, record, cfg); err != nil {
		return nil, nil, errors.Join(err, d.Close())
	}
	c.earlier.open(c, d)
	c.Damaged(l.Damage())
	c.repair.abstains = c.repair.blocksApply(c)
	if len(c.conf.Voters) > 1 {
		c.election.campaignAt = silenceLimit + c.election.turn(c)
	} else if l.Mark().Run != 0 {
		// An old disk may date from before the cluster grew, and would need nobody for its recovery.
		// A leader gets time to say otherwise.
		c.recovery.askedAt = silenceLimit
	} else if cfg.Limits.LoneFounderWait > 0 {
		c.recovery.askedAt = cfg.Limits.LoneFounderWait
	}
	return c, d, nil
}

// start gathers the evidence about the disk, and starts Raft as the verdict says.
func (c *Core) start(d *Disk, witnessed *witnessRecord, cfg CoreConfig) error {
	w := d.witness
	recorded, err := d.readRecorded(witnessed)
	if err != nil {
		return err
	} else if err := c.recover(d.log); err != nil {
		return err
	}
	known, unread := w.readIncarnations(c.id, c.nonce, d.log.Mark(), c.writer.savedRoster)
	e := evidence{epochs: c.history.chain(), mark: d.log.Mark(), state: c.state, log: &c.log, witness: witnessed, lead: w.lead(), superseded: known.superseded, record: recorded}
	e.hadRecord = d.recordLasts || witnessed != nil && w.wasRecorded(witnessed)
	e.firstStart = e.onlyFounded() && cmp.Or(cfg.Foundings, cfg.Witness).Remove(foundingWitness(c.state.Founding)) == nil
	v := e.judge()
	if err := cmp.Or(w.follow(v, witnessed, describe(d.log, c.writer.savedHistory)), v.refusal, unread); err != nil {
		return err
	} else if err := w.keepIncarnations(known); err != nil {
		return err
	}
	c.state, c.trust, c.incarnations = v.state, v.trust, known
	c.trust.forgetAcceptedLoss(c)
	d.log.BeginRun(c.nonce)
	c.writer.next.records = v.trusted && recorded.kept
	c.unwitnessed = unwitnessed{self: Unwitnessed(w.fs)}
	c.keepIncarnations, c.keepLead = w.keepIncarnations, w.keepLead
	c.record = record{kept: recorded.kept, members: recorded.members, unkept: map[string]error{}}
	c.noteAddresses(recorded.members.GetMembers())
	if recorded.membersErr != nil {
		c.logger.Warn("cannot read the record of the members, so only the config's list guards against an old disk", "err", recorded.membersErr)
	}
	if !v.trusted {
		c.logger.Info("starting unsure of the disk", "because", v.doubt)
	}
	return c.startRaft()
}

func newCore(cfg CoreConfig) *Core {
	cfg.Limits.TailBytes = cmp.Or(cfg.Limits.TailBytes, 128<<20)
	cfg.Limits.ApplyBytes = cmp.Or(cfg.Limits.ApplyBytes, 4<<20)
	cfg.Limits.RoundGap = cmp.Or(cfg.Limits.RoundGap, defaultRoundGap)
	cfg.Limits.KeepBytes = cmp.Or(cfg.Limits.KeepBytes, 1<<30)
	return &Core{
		id: cfg.ID, nonce: cfg.Nonce, seeds: union(cfg.Seeds, nil), limits: cfg.Limits, proposer: cfg.Proposer,
		logger:   cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		rand:     rand.New(rand.NewPCG(cfg.Nonce, cfg.ID)),
		peers:    map[uint64]*peer{},
		time:     timekeeper{tickedAt: -1 << 62, pulsedAt: -1 << 62},
		writer:   writer{stuckAt: never},
		repair:   repair{lacking: map[uint64]bool{}, alsoDamaged: map[uint64]bool{}, marks: map[uint64]*pb.Recovery{}},
		recovery: newRecovery(),
	}
}

// recover takes over the state, the log's index and the memberships from the disk.
func (c *Core) recover(l *wal.Log) error {
	c.writer.saved = l.State()
	c.state = c.writer.saved
	c.state.Run, c.state.Extra = c.nonce, ""

	last, _ := l.Last()
	damage := l.Damage()
	for index := l.First() - 1; index <= last; index++ {
		term, err := l.Term(index)
		if err != nil {
			return err
		}
		if index < l.First() {
			c.log.base = position{index, term}
			continue
		}
		size := l.Size(index)
		if slices.ContainsFunc(damage, func(d wal.Damage) bool { return !d.Snapshot && d.First <= index && index <= d.Last }) {
			size = max(size, 1) // its size may be lost too, and an empty entry would never be read
		}
		c.log.push(term, size, nil)
	}
	c.log.cold, c.writer.synced = last, last

	saved, err := parseExtra(c.writer.saved.Extra)
	if err != nil {
		return err
	}
	changes := saved.memberships
	c.writer.savedRoster, c.writer.savedHistory = saved.roster, saved.history
	c.history.open(c, saved.history)
	for _, m := range changes.Changes {
		// If the log has since moved on to a snapshot, what it held before that may never have been committed.
		if (m.Index > c.log.base.index || changes.Base == c.log.base.index) && m.Index <= last {
			c.log.learn(m)
		}
	}
	snap := l.Snapshot()
	if snap.Meta != nil {
		m, err := parseMembership(snap.Meta)
		if err != nil {
			return fmt.Errorf("the snapshot's members: %w", err)
		}
		c.log.learn(m)
		if m.Term > c.state.Term { // a crash came between a peer's snapshot and the write after it
			c.state.Term, c.state.Vote = m.Term, 0
		}
	}
	c.snapshot.index = snap.Index
	c.state.Commit = max(c.state.Commit, c.log.base.index)
	c.settled = c.state.Commit
	c.members = c.log.membershipAt(c.settled)
	return nil
}

func (c *Core) startRaft() (err error) {
	c.conf = confOf(c.members.GetMembers(), c.id)
	hard := &raftpb.HardState{Term: new(c.state.Term), Vote: new(c.state.Vote), Commit: new(c.state.Commit)}
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:      c.id,
		Storage: storage{&c.log, hard, c.conf},
		Applied: c.settled,
		// Raft is never ticked. With CheckQuorum it then ignores candidates for as long as it knows a leader.
		HeartbeatTick: 1, ElectionTick: 2, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             appendBytes,
		MaxCommittedSizePerReady:  maxBacklog,
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "raft: ", 0)},
	})
	return err
}

// A follower has at most this much unacknowledged. With more in one write, its disk would seem hung.
const (
	maxInflight      = 4096
	maxInflightBytes = 16 << 20
)
