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

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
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
	Uneven   Reason = "a new door needs its share of the clients"
)

// flees reports whether the client leaves a door that it is connected to for being too slow.
func (r Reason) flees() bool { return r == Silent || r == CutOff }

const (
	// A door that was listed this recently still has its clients, so it is not new.
	stillKnown = 2 * time.Second
	// Clients move to a new door over this much time.
	evenOutOver = 3 * time.Second
	// grace is what the old door is given once a search that was slow to succeed has another.
	grace = 200 * time.Millisecond
	// An overloaded door looks like a failed one, and each move sends all that is unanswered again.
	// So a client that keeps fleeing stays longer at each new door, unless the connection ends. After
	// settledAfter at one door it may flee at once again.
	firstStay, longestStay = 500 * time.Millisecond, 2 * time.Second
	settledAfter           = 4 * time.Second
	// outageGap is the longest that a client at a door with no leader waits between other doors.
	outageGap = 2 * time.Second
	// unhurriedGap outlasts the second after which a lost SYN is sent again.
	unhurriedGap = time.Second
)

// Finder remembers a cluster's doors. It is safe for concurrent use.
type Finder struct {
	config   Config
	greeting atomic.Int32 // doors that have taken a connection and not yet answered

	mu             sync.Mutex
	cluster        string
	doors, servers []string                 // from the latest Welcome that had any
	spared         string                   // the leader's door, as of the latest connection
	listedAt       map[string]clock.Instant // when each recent door was last among them
	drawn          string                   // the new door that this client is to move to, or ""
	fled           bool
	fledAt         clock.Instant
	stay           time.Duration // from fledAt
	losses         losses
	obstacles      failures
	warnedAt       map[string]clock.Instant // when each address's obstacle was logged
}

// NewFinder returns a Finder that knows only the configured addresses.
func NewFinder(config Config) *Finder {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.sessions = tls.NewLRUClientSessionCache(keptSessions)
	return &Finder{config: config, cluster: config.Cluster, listedAt: map[string]clock.Instant{}, obstacles: failures{}, warnedAt: map[string]clock.Instant{}}
}

// Cluster returns the cluster's id, once it is known.
func (f *Finder) Cluster() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cluster
}

// Learn takes a Welcome, and returns the reason to leave its sender, or "" if there is none.
func (f *Finder) Learn(w *pb.Welcome) Reason {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cluster == "" {
		f.cluster = w.Cluster
	}
	if doors := f.preferred(w); len(doors) > 0 && !f.config.NoDiscovery {
		f.drawLots(doors)
		f.losses.note(len(f.doors), len(doors), f.config.Clock.Now())
		f.doors, f.servers = doors, w.Servers
	}
	switch {
	case !f.listed(w):
		return Unlisted
	case f.drawn != w.Self && slices.Contains(f.doors, f.drawn):
		return Uneven
	}
	return ""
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
	if f.drawn, f.spared = "", c.welcome.Spared; why == Uneven {
		return ""
	}
	return why
}

// noteFlight follows a search that fled, whether it moved or the old door recovered first.
func (f *Finder) noteFlight() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, restless := f.sinceFlight(); restless {
		f.stay = min(max(2*f.stay, firstStay), longestStay)
	} else {
		f.stay = 0
	}
	f.fled, f.fledAt = true, f.config.Clock.Now()
}

func (f *Finder) sinceFlight() (since time.Duration, restless bool) {
	since = f.config.Clock.Now().Sub(f.fledAt)
	return since, f.fled && 0 <= since && since < settledAfter
}

// stayLeft returns how long the client must still keep its door.
func (f *Finder) stayLeft(why Reason) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if since, restless := f.sinceFlight(); restless && why != Dead {
		return max(f.stay-since, 0)
	}
	return 0
}

func (f *Finder) preferred(w *pb.Welcome) []string {
	if f.config.ServersOnly {
		return w.Servers
	}
	return w.Doors
}

func (f *Finder) listed(w *pb.Welcome) bool {
	doors := f.preferred(w)
	if f.config.NoDiscovery && (len(f.config.Addrs) == 1 || slices.Contains(w.Servers, w.Self)) {
		return true
	}
	return len(doors) == 0 || slices.Contains(doors, w.Self)
}

// First connects to a door picked at random from all that the cluster has, but for the leader's. It tries
// each address once, and its error says what went wrong with each.
func (f *Finder) First(ctx context.Context) (*Conn, error) {
	once := search{finder: f, once: true, patience: 10 * time.Second, longestGap: firstGap}
	once.addrs = func() []string { return shuffled(f.config.Addrs) }
	c, err := once.run(ctx)
	if err == nil && f.config.Cluster == "" {
		c, err = f.identify(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	suits := f.Adopt(c) != Unlisted && (c.welcome.Spared == "" || c.welcome.Spared != c.welcome.Self)
	addrs, doors := f.candidates(), f.preferred(c.welcome)
	given := !slices.ContainsFunc(doors, func(door string) bool { return !slices.Contains(f.config.Addrs, door) })
	if f.config.NoDiscovery || suits && (given || addrs[0] == c.welcome.Self) {
		return c, nil
	}
	// Closing first keeps a fleet that starts together from piling up at the one address it knows.
	c.Close()
	once.addrs = func() []string { return addrs }
	return once.run(ctx)
}

// Another looks for a door that is better than the one at from, until it has one or ctx ends.
// Only for Dead can it fail otherwise, when the cluster refuses the key or has been replaced.
func (f *Finder) Another(ctx context.Context, from string, why Reason) (*Conn, error) {
	s := search{finder: f, from: from, firstHedge: time.Second, patience: 10 * time.Second, longestGap: 800 * time.Millisecond}
	jitter := 100 * time.Millisecond
	switch why {
	case Dead:
		s.refusable, jitter = true, 25*time.Millisecond
	case Silent:
		s.firstHedge, jitter = 2*firstGap, 25*time.Millisecond // whatever silenced one door may have silenced others
	case CutOff:
		// Most often the whole service is down. A fleet must not then keep it busy with handshakes.
		s.needLeader, s.slow, s.longestGap, s.firstHedge = true, true, outageGap, 2*firstGap
	case Unlisted:
		s.needLeader, s.needListed, s.slow, s.longestGap, jitter = true, true, true, 5*time.Second, evenOutOver
	case Uneven:
		s.needLeader, s.needListed, s.slow, s.longestGap, jitter = true, true, true, time.Minute, evenOutOver
	}
	s.addrs = func() []string { return f.alternatives(from, why) }
	clk := f.config.Clock
	if why == Unlisted || why == Uneven { // the client's door works, so each other gets time to answer
		s.gap, s.firstHedge = unhurriedGap, longestHedge
	}
	for why == Unlisted && f.sheltered(from) {
		if err := clock.Sleep(ctx, clk, time.Second); err != nil {
			return nil, err
		}
	}
	if err := clock.Sleep(ctx, clk, f.stayLeft(why)+rand.N(jitter)); err != nil {
		return nil, err
	}
	if why.flees() {
		defer f.noteFlight()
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
	if why.flees() && clk.Now().Sub(began) > firstGap/2 {
		if err := clock.Sleep(ctx, clk, grace); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

// sheltered reports whether the client is at a server while most gateways are missing. The rest could not carry the whole
// fleet, and a client that fled from one to a server would only be sent back.
func (f *Finder) sheltered(at string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.servers, at) && f.losses.most(f.config.Clock.Now())
}

func (f *Finder) alternatives(from string, why Reason) []string {
	addrs := f.candidates()
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case why == Uneven:
		return []string{f.drawn}
	case why == Unlisted && len(f.doors) > 0:
		return shuffled(f.doors)
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == from })
	if len(f.servers) > 0 {
		addrs = shortRound(addrs, f.servers, f.losses.most(f.config.Clock.Now()))
	}
	// A fresh connection to the same door is the last resort: only the old one may be broken.
	return append(addrs, from)
}

// candidates returns every known address: the preferred doors, the servers, and then the rest.
// The leader's door is the last of its group.
func (f *Finder) candidates() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var addrs []string
	for _, group := range [][]string{f.doors, f.servers, f.config.Addrs} {
		group = shuffled(group)
		if i := slices.Index(group, f.spared); i >= 0 {
			group = append(slices.Delete(group, i, i+1), f.spared)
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
