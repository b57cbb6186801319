// Package dial finds a door for a client: the first, and another when that one fails.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Config says where to look.
type Config struct {
	Addrs   []string
	Cluster string
	Access
	// NoDiscovery keeps to Addrs, and ServersOnly keeps away from gateways.
	NoDiscovery, ServersOnly bool
	Clock                    clock.Clock
	// Logger hears of doors that a running client cannot use. It may be nil.
	Logger *slog.Logger
}

// Reason says why a client wants another door.
type Reason string

// The reasons. For all but Dead, the client keeps its door until it has a better one.
const (
	Dead     Reason = "the connection has ended"
	Silent   Reason = "the door is silent"
	CutOff   Reason = "the door is cut off from the leader"
	Unlisted Reason = "the door is not one that clients should use"
	Slow     Reason = "the door is much slower than the others"
	Late     Reason = "the door answers this client much later than another"
	Uneven   Reason = "another door needs its share of the clients"
)

// leavesSlowDoor reports whether the client leaves a door that it is connected to for being too slow.
func (r Reason) leavesSlowDoor() bool { return r == Silent || r == CutOff }

const (
	// A door that was listed this recently still has its clients, so it is not new.
	stillKnown = 2 * time.Second
	// Clients that move by choice do so over this much time, unless their door names another.
	evenOutOver = 3 * time.Second
	// grace is what the old door is given once a search that was slow to succeed has another.
	grace = 200 * time.Millisecond
	// outageGap is the longest that a client at a door with no leader waits between other doors.
	outageGap = 2 * time.Second
)

// Finder remembers a cluster's doors. It is safe for concurrent use.
type Finder struct {
	config Config
	gate   gate

	version atomic.Uint32 // the highest that a door has told

	mu             sync.Mutex
	cluster        string
	founding       uint64                   // of the cluster, once a door has told it
	doors, servers []string                 // from the latest Welcome that had any
	spared         string                   // the leader's door, as of the latest connection
	listedAt       map[string]clock.Instant // when each recent door was last among them
	drawn          string                   // the new or idle door that this client is to move to, or ""
	slow           []string                 // as of the latest Welcome
	spread         time.Duration            // likewise
	flightSpread   time.Duration            // likewise
	losses         losses
	doubt          doubt
	obstacles      failures
	warnedAt       map[string]clock.Instant // when each address's obstacle was logged
}

// NewFinder returns a Finder that knows only the configured addresses.
func NewFinder(config Config) *Finder {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.sessions = tls.NewLRUClientSessionCache(keptSessions)
	return &Finder{config: config, cluster: config.Cluster, spread: evenOutOver, listedAt: map[string]clock.Instant{}, obstacles: failures{}, warnedAt: map[string]clock.Instant{}}
}

// Cluster returns the cluster's id, once it is known.
func (f *Finder) Cluster() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cluster
}

// Version returns the cluster's version, as far as it is known.
func (f *Finder) Version() uint8 { return wire.ClusterVersion(f.version.Load()) }

func (f *Finder) hello() *pb.Hello {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &pb.Hello{Cluster: f.cluster, Founding: f.founding, Key: f.config.Key}
}

// Learn takes a Welcome, and returns the reason to leave its sender, or "" if there is none.
func (f *Finder) Learn(w *pb.Welcome) Reason {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cluster == "" {
		f.cluster = w.Cluster
	}
	f.founding = cmp.Or(w.Founding, f.founding)
	f.version.Store(max(f.version.Load(), w.Version))
	if doors := f.preferred(w); len(doors) > 0 && !f.config.NoDiscovery {
		f.drawLots(doors)
		f.losses.note(len(f.doors), len(doors), f.config.Clock.Now())
		f.doors, f.servers = doors, w.Servers
	}
	if f.config.Dialer == nil { // a search that loses its time to a slow name server may cost a lease
		for _, addr := range f.serverAddrsLocked() {
			socket.Prepare(addr)
		}
	}
	f.slow, f.spread = w.Slow, cmp.Or(time.Duration(w.SpreadMs)*time.Millisecond, evenOutOver)
	f.flightSpread = wire.FlightSpread(w)
	if w.MoveTo != "" {
		f.drawn, f.spread = w.MoveTo, firstGap // it is the only one to go
	}
	why := f.faultWith(w)
	if why == "" && f.drawn != w.Self && slices.Contains(f.doors, f.drawn) {
		return Uneven
	}
	return why
}

// drawLots picks one of the doors, and keeps the pick only if it is new. A new door thus gets an
// even share, and no other client moves.
func (f *Finder) drawLots(doors []string) {
	now := f.config.Clock.Now()
	maps.DeleteFunc(f.listedAt, func(_ string, at clock.Instant) bool { return now.Sub(at) > stillKnown })
	for _, door := range f.doors {
		f.listedAt[door] = now
	}
	pick := doors[rand.N(len(doors))]
	if _, known := f.listedAt[pick]; !known && len(f.doors) > 0 {
		f.drawn = pick
	}
}

// Adopt is Learn for a new connection.
func (f *Finder) Adopt(c *Conn) Reason {
	why := f.Learn(c.welcome)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.doubt.moved(f.config.Clock.Now())
	if f.drawn, f.spared = "", c.welcome.Spared; why == Uneven {
		return ""
	}
	return why
}

func (f *Finder) preferred(w *pb.Welcome) []string {
	if f.config.ServersOnly {
		return w.Servers
	}
	return w.Doors
}

// faultWith returns what a Welcome says against its own sender, or "".
func (f *Finder) faultWith(w *pb.Welcome) Reason {
	doors := f.preferred(w)
	listed := len(doors) == 0 || slices.Contains(doors, w.Self) || f.config.NoDiscovery && slices.Contains(w.Servers, w.Self)
	switch {
	case f.config.NoDiscovery && len(f.config.Addrs) == 1:
		return ""
	case !listed:
		return Unlisted
	case slices.Contains(w.Slow, w.Self):
		return Slow
	}
	return ""
}

// First connects to a door picked at random from all that the cluster has, but for the leader's. It tries
// each address once, and its error says what went wrong with each.
func (f *Finder) First(ctx context.Context) (*Conn, error) {
	once := search{finder: f, once: true, timeout: 10 * time.Second, gap: firstGap, longestGap: firstGap}
	among := func(addrs []string) (*Conn, error) {
		defer func() { f.gate.reset(f.config.Clock.Now()) }()
		once.addrs = func() []string { return addrs }
		return once.run(ctx)
	}
	c, err := among(shuffled(f.config.Addrs))
	if err == nil && f.config.Cluster == "" {
		c, err = f.identify(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	suits := f.Adopt(c) == "" && (c.welcome.Spared == "" || c.welcome.Spared != c.welcome.Self)
	addrs, doors := f.candidates(), f.preferred(c.welcome)
	given := !slices.ContainsFunc(doors, func(door string) bool { return !slices.Contains(f.config.Addrs, door) })
	if f.config.NoDiscovery || suits && (given || addrs[0] == c.welcome.Self) {
		return c, nil
	}
	// Closing first keeps a fleet that starts together from piling up at the one address it knows.
	c.Close()
	return among(addrs)
}

// Another looks for a door that is better than the one at from, until it has one or ctx ends.
// Only for Dead can it fail otherwise, when the cluster refuses the key or has been replaced.
func (f *Finder) Another(ctx context.Context, from string, why Reason) (*Conn, error) {
	s := search{finder: f, from: from, timeout: 10 * time.Second, gap: firstGap, longestGap: 800 * time.Millisecond}
	clk, jitter := f.config.Clock, 25*time.Millisecond
	switch why {
	case Dead:
		s.refusable = true
		f.gate.lost(clk.Now())
	case Silent:
		f.noteSilence()
	case CutOff:
		// Most often the whole service is down. A fleet must not then keep it busy with handshakes.
		s.needLeader, s.slow, s.longestGap, jitter = true, true, outageGap, 100*time.Millisecond
	case Unlisted, Slow, Late, Uneven:
		// The client's door works, so each other gets time to answer, and the gate stays open in case the client has to
		// leave in a hurry.
		s.needLeader, s.needListed, s.slow, s.gap, s.longestGap = true, true, true, 2*outageGap, time.Minute
	}
	s.addrs = func() []string { return f.alternatives(from, why) }
	for why == Unlisted && f.staysAtServer(from) {
		if err := clock.Sleep(ctx, clk, time.Second); err != nil {
			return nil, err
		}
	}
	f.mu.Lock()
	if s.needListed {
		jitter = f.spread
	} else if why == Dead { // a client of a silent door has waited for its turn already
		jitter += f.flightSpread
	}
	f.mu.Unlock()
	if err := clock.Sleep(ctx, clk, rand.N(jitter)); err != nil {
		return nil, err
	}
	began := clk.Now()
	c, err := s.run(ctx)
	if err != nil {
		return nil, err
	}
	// If other doors were no better at first, an outage may just have ended, and the old door be
	// about to recover too. Without a pause, a whole fleet would move to whichever was quickest.
	if why == Silent {
		began = c.dialled // a door that answered at once was never silent
	}
	if why.leavesSlowDoor() && clk.Now().Sub(began) > firstGap/2 {
		if err := clock.Sleep(ctx, clk, grace); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

// staysAtServer reports whether the client is at a server while most gateways are missing. The rest could not carry the whole
// fleet, and a client that fled from one to a server would only be sent back.
func (f *Finder) staysAtServer(at string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.servers, at) && f.losses.most(f.config.Clock.Now())
}

func (f *Finder) alternatives(from string, why Reason) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	addrs := f.candidatesLocked()
	switch {
	case why == Uneven:
		return []string{f.drawn}
	case why == Late:
		return slices.DeleteFunc(addrs, func(addr string) bool { return addr == from || len(f.doors) > 0 && !slices.Contains(f.doors, addr) })
	case (why == Unlisted || why == Slow) && len(f.doors) > 0:
		return slices.DeleteFunc(addrs, func(addr string) bool { return !slices.Contains(f.doors, addr) })
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == from })
	if len(f.servers) > 0 {
		addrs = shortRound(addrs, f.servers, f.losses.most(f.config.Clock.Now()))
	}
	// A fresh connection to the same door is the last resort: only the old one may be broken.
	return append(addrs, from)
}

// candidates returns every known address: the preferred doors, the servers, and then the rest.
// The leader's door and slow doors are the last of their group.
func (f *Finder) candidates() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.candidatesLocked()
}

func (f *Finder) candidatesLocked() (addrs []string) {
	for _, group := range [][]string{f.doors, f.servers, f.config.Addrs} {
		group = shuffled(group)
		for _, last := range append([]string{f.spared}, f.slow...) {
			if i := slices.Index(group, last); i >= 0 {
				group = append(slices.Delete(group, i, i+1), last)
			}
		}
		for _, addr := range group {
			if !slices.Contains(addrs, addr) {
				addrs = append(addrs, addr)
			}
		}
	}
	return addrs
}

func shuffled(addrs []string) []string {
	addrs = slices.Clone(addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs
}
