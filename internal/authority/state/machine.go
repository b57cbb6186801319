// Package state is the replicated state machine: log entries in, results out. It has no clock or disk,
// and no result depends on the order of a map, or of the goroutines of a Batch.
//
// Its data is of two sorts. Records (shards, sessions and a few small tables) are what a snapshot
// holds. Indexes (heaps, bitmaps, queues, counts) are rebuilt from the records by Load. Every index
// has a total order, so its layout in memory never shows in a result, and two servers at one log
// index write the same snapshot, byte for byte.
//
// A record is changed only after editShard or editSession, which let open snapshots save it first.
package state

import (
	"cmp"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Machine is the state of a cluster. It is not safe for concurrent use, but only Apply, Batch.Apply, a Restore and
// the snapshot methods write, so the others may share a read lock.
type Machine struct {
	step        // the last entry, or the one being applied
	drift int64 // the bound on each clock's rate error, in parts per million
	clock serviceClock
	// floor only grows. Every grant's token is above it.
	floor  wire.Token
	totals Totals
	seeks  uint64

	// Each part has the methods that need no other. Machine's own are those that join several.
	streams
	sessionTable
	poolTable
	waitLists
	keyring
	ruleBook
	setTable
	logNotes
	epochBook
	leaseWait
	lossLists
	names    names
	stamps   stampBook
	refiling refiling
	excuses  excuses
	leases   int // shards in a writable phase

	// upgraded is the index of the first entry of version 2, or 0. See recordedTrim.
	upgraded uint64
	// version is the cluster's version: see setVersion. A log is replayed by later programs,
	// so a rule that a release changes must apply only from that release's version on.
	version uint8

	snapshots []*Snapshot
	hasWork   bool

	// These last for one entry.
	pageRoom int        // changes that its responses may still carry
	edited   []*session // to be indexed again
	noticed  []*session // to be sent a notice

	appender appender // for an entry that is applied by itself
}

// step is the application of one entry.
type step struct {
	index   uint64
	out     *Outcome
	judged  []*ledger // with a pending verdict
	scratch []byte
	// worker tells apart the steps that may run at once. In a batch it is the set, and otherwise 0.
	worker wire.SetID
}

func (s *step) begin(index uint64, out *Outcome) {
	*out = Outcome{Quiet: out.Quiet, Bundle: wire.Bundle{Appends: out.Bundle.Appends[:0]},
		Statuses: out.Statuses[:0], Parts: out.Parts[:0], Notices: out.Notices[:0], Ended: out.Ended[:0], Moved: out.Moved[:0], Closed: out.Closed[:0]}
	s.index, s.out = index, out
}

// Outcome is what one entry did. Apply reuses its buffers, except Responses.
type Outcome struct {
	// Quiet is an input: nobody waits for Responses or Notices, so they are not built.
	Quiet bool
	// Bundle and Statuses are a KindAppends or KindHeads entry's appends and their answers.
	Bundle   wire.Bundle
	Statuses []wire.Status
	// Parts are what the blocks' saves among them stored, as appends without events.
	Parts []wire.Append
	// Weight is what those that counted add to their set's window.
	Weight int
	// Responses answer the requests of a KindRenewals or KindCommands entry.
	Responses []*pb.Response
	// Notices has one for each session whose version rose or that ended.
	Notices []wire.Notice
	// Ended has the previous token's range for each shard granted again, if it stored anything.
	Ended []wire.Range
	// Owners says that some shard's holder changed.
	Owners bool
	// Moved has the shards that changed phase, and Closed the sessions that ended, whose shards change phase only later.
	Moved  []wire.ShardID
	Closed []wire.Secret
	// Barred says that a key became invalid, and with it the leases of its sessions.
	Barred bool
	// Limited says that the result of KeyRates may have changed.
	Limited bool
	// Administered are the administrative commands among the requests.
	Administered []Administered
	// Raised is the cluster's new version, or nil.
	Raised *pb.ClusterVersion
	// Epoch says that the result of Epochs or Halted changed.
	Epoch bool
	// Recovered is what a recovery's epoch was begun with, or nil.
	Recovered *pb.Recovery
	// DroppedRules are the retention rules that a recovery has removed.
	DroppedRules []*pb.RetentionRule
	// Verify, unless nil, says that an operator wants the servers compared at this index.
	Verify *pb.VerifyRequest
	// Cuts has the mark of each request for a run to end at this index.
	Cuts []uint64
	// Verdicts says that some ledger grew, and Sets that the result of Layout, SetState or Archived changed.
	Verdicts, Sets bool
}

// Administered is an administrative command, with its refusal if it had one.
type Administered struct {
	Request *pb.Request
	KeyName string
	Err     error
	// NewKey is the id of the key that it has created, or 0.
	NewKey uint64
}

// Counted yields the appends and the parts whose events the entry stored.
func (o *Outcome) Counted(yield func(*wire.Append) bool) {
	for i, status := range o.Statuses {
		if a := &o.Bundle.Appends[i]; status == wire.Stored && !a.IsSave() && !yield(a) {
			return
		}
	}
	for i := range o.Parts {
		if !yield(&o.Parts[i]) {
			return
		}
	}
}

const (
	million         = 1_000_000
	defaultDriftPPM = 100_000
	maxDriftPPM     = 500_000

	// tokenLimit keeps tokens exact in JSON.
	tokenLimit = 1 << 53
	// tokenSpan is how many grants of one shard fit between two restores: 35 years of 1,000 a second.
	tokenSpan = 1 << 40
)

// New returns the state of a cluster that was just founded. A drift bound above 50% is taken as 50%.
func New(g *pb.Genesis) *Machine {
	m := &Machine{
		version:      wire.FirstEntryVersion,
		drift:        defaultDriftPPM,
		clock:        serviceClock{grace: maxGrace},
		excuses:      excuses{keySilenceUntil: map[uint64]time.Duration{}},
		names:        newNames(),
		sessionTable: newSessionTable(),
		poolTable:    poolTable{poolsBy: map[string]*pool{}},
		waitLists:    waitLists{queues: map[wire.ShardID][]waiter{}},
		keyring:      keyring{keyIDs: map[string]uint64{}, streamsOf: map[uint64]uint64{}},
		setTable:     setTable{ledgers: []*ledger{newLedger(Origin, nil)}, windowWeight: defaultWindowWeight},
	}
	m.ledgers[0].OnServers, m.appender = true, appender{m: m, step: &m.step}
	if ppm := g.GetDriftPpm(); ppm != 0 {
		m.drift = int64(min(ppm, maxDriftPPM))
	}
	for _, k := range g.GetKeys() {
		m.addKey(k)
	}
	return m
}

// Apply applies the log entry at index, which is nil for one of Raft's own. A malformed entry changes
// nothing, alike on every server. The only error is an entry with anything unknown: a newer program
// would act on it, so this one must stop.
func (m *Machine) Apply(index uint64, entry []byte, out *Outcome) error {
	e, commands, err := m.parse(entry)
	if err != nil {
		return fmt.Errorf("log entry %d: %w", index, err)
	}
	m.begin(index, out)
	if m.upgraded == 0 && e.Version > wire.FirstEntryVersion {
		m.upgraded = index
	}
	if e.Version > m.version {
		m.version, out.Sets = e.Version, len(m.owners) > 0 // the layout depends on the version
	}
	defer m.noteEntry(index, e, out) // the entry may raise the version
	defer m.closeVerdicts(&m.step, e, len(entry))
	switch e.Kind {
	case wire.KindAppends, wire.KindHeads:
		m.appender.apply(e)
		m.appender.addTotals()
		return nil
	case wire.KindRenewals, wire.KindCommands:
		m.applyCommands(commands)
	case wire.KindTick:
		obstacles, hasAny := wire.ParseObstacles(e.Body)
		if d, err := wire.ParseTick(e.Body); err == nil && (!hasAny || m.has(excusedWorkers)) {
			m.tickClock(d)
			m.excuses.noteObstacles(obstacles, m.clock.now)
			m.runSchedule(stepBudget)
			m.timeNewBlocks()
			m.noteFullInboxes()
			m.cutIdle()
			m.cutForErasure()
			m.copyEnds()
		}
	case wire.KindDeal:
		m.work()
	default:
		if entry == nil {
			m.clock.gap = m.clock.now // perhaps a new leader, and time without one is not counted
		}
	}
	m.finishEntry()
	return nil
}

func (m *Machine) finishEntry() {
	m.sendNotices()
	m.hasWork = m.findWork()
}

func (m *Machine) applyCommands(commands []*pb.Request) {
	m.pageRoom = maxChangesPerEntry
	for i, r := range commands {
		if i%renewalsAhead == 0 {
			m.fetchRenewers(commands[i:min(i+renewalsAhead, len(commands))])
		}
		r.KeyId = m.KeyOf(r)
		response, err := m.command(r)
		if wire.IsStamped(r) || r.GetErase() != nil || r.GetSplitGroup() != nil || r.GetChangeSet() != nil {
			c := Administered{Request: r, KeyName: m.KeyName(r.GetKeyId()), Err: err}
			if r.GetCreateKey() != nil && err == nil {
				c.NewKey = response.GetKey().GetId()
			}
			m.out.Administered = append(m.out.Administered, c)
		}
		m.reindex()
		if !m.out.Quiet {
			m.out.Responses = append(m.out.Responses, respond(response, err))
		}
	}
}

func respond(r *pb.Response, err error) *pb.Response {
	switch {
	case err != nil:
		return pb.Failure(err)
	case r == nil:
		return &pb.Response{}
	}
	return r
}

func (m *Machine) command(r *pb.Request) (*pb.Response, error) {
	key := r.GetKeyId()
	switch b := r.GetBody().(type) {
	case *pb.Request_OpenSession:
		return m.openSession(key, b.OpenSession)
	case *pb.Request_Renew:
		return m.renew(key, b.Renew, r.GetByDatagram())
	case *pb.Request_CloseSession:
		return nil, m.closeSession(key, b.CloseSession)
	case *pb.Request_Acquire:
		resp, err := m.counted(key, b.Acquire, func(s *session) error { return m.acquire(s, b.Acquire) })
		if u := resp.GetUpdate(); u != nil {
			u.SeveralPlaces = m.has(severalPlaces)
		}
		return resp, err
	case *pb.Request_Release:
		return m.counted(key, b.Release, func(s *session) error { return m.release(s, b.Release) })
	case *pb.Request_JoinPool:
		return m.counted(key, b.JoinPool, func(s *session) error { return m.joinPool(s, b.JoinPool) })
	case *pb.Request_TakeStamp:
		return m.takeStamp(key)
	case *pb.Request_Revoke, *pb.Request_PutPool, *pb.Request_SetPoolState, *pb.Request_Trim, *pb.Request_Reopen, *pb.Request_PreferZones, *pb.Request_PutRetention, *pb.Request_CreateKey, *pb.Request_RevokeKey, *pb.Request_LimitKey,
		*pb.Request_DeletePool, *pb.Request_ShrinkPool, *pb.Request_SplitGroup, *pb.Request_Seek, *pb.Request_Skip, *pb.Request_ChangeSet:
		return m.administer(r)
	case *pb.Request_Cut:
		err := m.Authorize(key, pb.Role_ROLE_ADMIN, "")
		if err == nil {
			m.out.Cuts = append(m.out.Cuts, b.Cut.GetMark())
			m.cutAll()
		}
		return nil, err
	case *pb.Request_Erase:
		return m.erase(key)
	case *pb.Request_Verify:
		err := m.Authorize(key, pb.Role_ROLE_ADMIN, "")
		if err == nil && m.out.Verify == nil {
			m.out.Verify = cmp.Or(r.GetVerify(), new(pb.VerifyRequest))
		} else if err == nil {
			m.out.Verify = new(pb.VerifyRequest) // one verification answers all the entry's requests, so it leaves nothing out
		}
		return &pb.Response{Body: &pb.Response_Digest{Digest: &pb.Digest{Index: m.index}}}, err
	// Doors refuse the following from clients (see wire.Lane). Only the first of them is sent on behalf of a client.
	case *pb.Request_MemberTurn:
		return nil, m.memberTurn(key, r.GetStamp(), b.MemberTurn.GetOver())
	case *pb.Request_SetSteps:
		m.takeSteps(b.SetSteps)
		return nil, nil
	case *pb.Request_SetVersion:
		m.setVersion(b.SetVersion)
		return nil, nil
	case *pb.Request_BeginEpoch:
		m.beginEpoch(b.BeginEpoch)
		return nil, nil
	case *pb.Request_Halt:
		m.haltFor(b.Halt)
		return nil, nil
	case *pb.Request_EndGrant:
		m.endGrant(b.EndGrant)
		return nil, nil
	case *pb.Request_Rebalance:
		m.rebalance(b.Rebalance)
		return nil, nil
	case *pb.Request_LabelSurvey:
		return nil, m.takeSurvey(b.LabelSurvey)
	case *pb.Request_TrimMany:
		return nil, m.trimMany(b.TrimMany)
	case *pb.Request_NodeZones:
		m.placement = &pb.Placement{Preferred: m.placement.GetPreferred(), Nodes: b.NodeZones.GetNodes()}
		return nil, nil
	case *pb.Request_ArchivePlaces:
		m.addPlaces(b.ArchivePlaces)
		return nil, nil
	case *pb.Request_Archive:
		m.changeArchive(b.Archive)
		return nil, nil
	}
	return nil, invalid("the request is not a command that this server knows")
}

// ServiceTime returns the sum of the ticks that have counted.
func (m *Machine) ServiceTime() time.Duration { return m.clock.now }

func invalid(format string, args ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID, format, args...)
}

func checkName(name string) error {
	if err := wire.CheckName(name); err != nil {
		return invalid("%v", err)
	}
	return nil
}
