// Package upstream is a door's side of the servers. It keeps a link to each, follows the leader, packs commands
// and renewals into log entries, and passes each query to a server. After a failover it sends all that is
// unanswered again, so that clients stay connected.
package upstream

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// Silence is timed by counting the door's beats. See Upstream.OnBeat.
const beatsPerSecond = int64(time.Second / wire.Beat)

// Config sets up an Upstream.
type Config struct {
	// Server is the id of the server that the door belongs to, or 0 in a gateway.
	Server uint64
	// Addr is where clients reach the door.
	Addr   string
	Net    *transport.Network
	Clock  clock.Clock
	Logger *slog.Logger
	// Submit, unless it is nil, takes every entry in place of the links. It is for a simulation, which never calls Start.
	Submit func(number uint64, entry []byte, b Bundle)
}

// Events tell the door what the servers say. They are called from the links' goroutines, and must not block.
type Events struct {
	// Topology is called with every server's topology, before the Upstream acts on it.
	Topology func(*pb.Topology)
	// Members is called with each topology whose members the Upstream adopts. It must not call the Upstream.
	Members func(*pb.Topology)
	// Leader is called after that with each topology of the leader whom the Upstream follows, or is about to. Calls do not overlap.
	Leader func(*pb.Topology)
	// Epoch is called before that if the leader is of another epoch than the last. lost says that the door may have seen what a recovery has lost.
	Epoch func(lost bool)
	// Notices is given the body of a frame of notices.
	Notices func(body []byte) error
	// Shed asks the door to send a connection elsewhere.
	Shed func(*pb.Shed)
}

// Reply takes a coded pb.Response, valid during the call. It is called once and must not block.
type Reply func(response []byte)

// Upstream keeps a link to every server, so that following a new leader needs no dialling. It
// holds each bundle until it is answered, and sends them all again, in order, to each new leader.
// Applying a bundle twice changes nothing.
type Upstream struct {
	Renewals *RenewalQueue
	// Commands takes all others but those for Open.
	Commands *CommandQueue
	Queries  *Queries

	opens     *CommandQueue
	admission admission

	cfg      Config
	events   Events
	ctx      context.Context
	tasks    sync.WaitGroup
	beats    atomic.Int64
	numbers  atomic.Uint64
	diskFull atomic.Bool
	load     atomic.Uint64
	pauses   pauses
	// carryingUntil is the beat at which the leader's last TypeCarrying stops counting.
	carryingUntil atomic.Int64
	blocked       atomic.Pointer[wire.Blocked]
	// barredKeys are those of the latest leader.
	barredKeys atomic.Pointer[[]uint64]

	// epochs are those of the latest leader. They, and term, change only under hearing, which comes before mu.
	epochs  atomic.Pointer[epoch.Chain]
	hearing sync.Mutex

	mu      priority.Mutex
	links   []*link
	members []*pb.Member
	// membersIndex is the log entry that set members, or 0 while they are the seeds.
	membersIndex uint64
	term         uint64      // the highest in which a server has said that it leads, since the last recovery
	seen         *pb.LogMark // the latest commit that a leader has told of
	leader       *link       // nil if it has stepped down or its link is broken
	sentTo       *link       // the last leader, even then
	inFlight     []sent      // in the order sent
	turn         uint64      // spreads queries over the servers
	cutOffBeats  int         // in a row, in which no leader was heard
}

// Bundle is what waits for the results of an entry.
type Bundle interface {
	Answered(results []byte) error
}

type sent struct {
	number uint64
	entry  []byte
	bundle Bundle
}

// New returns an Upstream with no links yet. It works until ctx ends.
func New(ctx context.Context, cfg Config) *Upstream {
	u := &Upstream{cfg: cfg, ctx: ctx}
	u.epochs.Store(new(epoch.Chain))
	u.Renewals = newRenewalQueue(u)
	u.opens, u.Commands = newCommandQueue(u, wire.KindRenewals), newCommandQueue(u, wire.KindCommands)
	u.Queries = &Queries{upstream: u, pending: map[uint64]*query{}}
	return u
}

// Start links to the seeds, until one of them tells the present members.
func (u *Upstream) Start(seeds []*pb.Member, events Events) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.events = events
	u.setMembers(seeds)
}

// Wait returns once the context has ended and the links are closed.
func (u *Upstream) Wait() { u.tasks.Wait() }

// NextNumber returns a number for an entry. The leader's results name it.
func (u *Upstream) NextNumber() uint64 { return u.numbers.Add(1) }

// Submit sends an entry to the leader, and to each later one until b has its results.
func (u *Upstream) Submit(number uint64, entry []byte, b Bundle) {
	if u.cfg.Submit != nil {
		u.cfg.Submit(number, entry, b)
		return
	}
	var out *wire.Outbox
	u.mu.Lock()
	u.inFlight = append(u.inFlight, sent{number, entry, b})
	if u.leader != nil {
		u.stage(entry)
		out = u.leader.outboxFor(entry)
	}
	u.mu.Unlock()
	if out != nil {
		out.Flush()
	}
}

func (u *Upstream) stage(entry []byte) {
	u.leader.outboxFor(entry).Stage(wire.TypeBundle, func(b []byte) []byte { return append(wire.AppendID(b, u.term), entry...) })
}

// onResults ignores a deposed leader once its successor has been sent the same bundles. Its results are correct, but
// the second copy of a command could then undo what its client did next.
func (u *Upstream) onResults(from *link, body []byte) error {
	number, results, err := wire.SplitID(body)
	if err != nil {
		return err
	}
	u.mu.Lock()
	i := slices.IndexFunc(u.inFlight, func(s sent) bool { return s.number == number })
	if i < 0 || from != u.sentTo {
		u.mu.Unlock()
		return nil
	}
	b := u.inFlight[i].bundle
	if !isPartial(b, results) {
		u.inFlight = slices.Delete(u.inFlight, i, i+1)
	}
	u.mu.Unlock()
	return b.Answered(results)
}

func (u *Upstream) onTopology(l *link, t *pb.Topology) {
	u.events.Topology(t)
	u.hearing.Lock()
	defer u.hearing.Unlock()
	follows := u.isLatestLeader(t)
	if follows {
		u.enter(t.GetEpochs())
		u.events.Leader(t)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	l.topology = t
	if i := slices.IndexFunc(t.GetMembers(), l.leadsTo); i >= 0 {
		l.zone = t.GetZones()[t.Members[i].GetDoorAddr()]
	}
	switch {
	case follows:
		u.barredKeys.Store(&t.BarredKeys)
		if u.leader != l || u.term != t.GetTerm() {
			u.leader, u.sentTo, u.term = l, l, t.GetTerm()
			u.admission.newLeader()
			for _, s := range u.inFlight {
				u.stage(s.entry)
			}
			l.renewals.Flush()
			l.bundles.Flush()
		}
	case u.leader == l:
		u.leader = nil
	}
	switch same := epochOf(t) == u.Epochs().ID(); {
	case u.leader == nil && !same && u.term != 0:
		u.addLinks(t.GetMembers()) // indexes and terms say nothing across epochs, and the next leader may be among these
	case u.leader == l || (u.leader == nil && t.GetServing() && t.GetTerm() > u.term):
		u.setMembers(t.GetMembers())
		u.membersIndex = t.GetMembersIndex()
		u.events.Members(t)
	case u.leader == nil && t.GetMembersIndex() >= u.membersIndex:
		// A server that lags or has no leader may know more than the door's seeds, or less. So the door
		// also dials those whom it names, and hangs up on nobody until it hears a leader.
		if t.GetMembersIndex() > u.membersIndex {
			u.members, u.membersIndex = t.GetMembers(), t.GetMembersIndex()
		}
		u.addLinks(t.GetMembers())
	}
	u.checkDisks()
}

func (u *Upstream) setMembers(members []*pb.Member) {
	u.members = members
	u.links = slices.DeleteFunc(u.links, func(l *link) bool {
		gone := !slices.ContainsFunc(members, l.leadsTo)
		if gone {
			l.stop()
		}
		return gone
	})
	u.addLinks(members)
}

func (l *link) leadsTo(m *pb.Member) bool { return l.id == m.GetId() && l.addr == m.GetPeerAddr() }

func (u *Upstream) addLinks(members []*pb.Member) {
	for _, m := range members {
		if !slices.ContainsFunc(u.links, func(l *link) bool { return l.leadsTo(m) }) {
			u.links = append(u.links, startLink(u, m))
		}
	}
}

// checkDisks refuses appends while the leader, or so many servers that no majority is left, is
// down to its reserve. The reserve keeps renewals and trims going.
func (u *Upstream) checkDisks() {
	full := 0
	for _, l := range u.links {
		if l.topology.GetDiskFull() {
			full++
		}
	}
	u.diskFull.Store((full > 0 && 2*full >= len(u.links)) || (u.leader != nil && u.leader.topology.GetDiskFull()))
}

// OnBeat must be called once in each wire.Beat, with the count of beats so far.
func (u *Upstream) OnBeat(now int64) {
	u.beats.Store(now)
	u.pauses.onBeat(u.cfg.Clock.Boot())
	u.mu.Lock()
	for _, l := range u.links {
		l.onBeat()
	}
	relayServer := u.relayServer()
	u.mu.Unlock()
	if relayServer != 0 {
		u.Renewals.relay(relayServer)
	}
	u.askForProofs()
	u.Queries.onBeat(now)
}

// SetLoad gives the bytes of appends that the door takes a second, which it tells the servers.
func (u *Upstream) SetLoad(load uint64) { u.load.Store(load) }

// SetBlocked gives the sets on which the door gets no bundle stored, which it tells the servers.
func (u *Upstream) SetBlocked(sets wire.Blocked) { u.blocked.Store(&sets) }

// Blocked returns what SetBlocked was last given.
func (u *Upstream) Blocked() wire.Blocked {
	if sets := u.blocked.Load(); sets != nil {
		return *sets
	}
	return nil
}
