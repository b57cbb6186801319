// Package dial finds a door for a client: the first, and another when that one fails.
package dial

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
)

// Config says where to look.
type Config struct {
	Addrs        []string
	Key, Cluster string
	TLS          *tls.Config
	// NoDiscovery keeps to Addrs, and ServersOnly keeps away from gateways.
	NoDiscovery, ServersOnly bool
	// Dialer is plain TCP if it is nil.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)
	Clock  clock.Clock
}

// Reason says why a client wants another door.
type Reason string

// The reasons. For all but Dead, the client keeps its door until it has a better one.
const (
	Dead     Reason = "the connection has ended"
	Silent   Reason = "the door is silent"
	CutOff   Reason = "the door is cut off from the leader"
	Unlisted Reason = "the door is not one that clients should use"
)

// Finder remembers a cluster's doors. It is safe for concurrent use.
type Finder struct {
	config Config

	mu             sync.Mutex
	cluster        string
	doors, servers []string // from the latest Welcome that had any
}

// NewFinder returns a Finder that knows only the configured addresses.
func NewFinder(config Config) *Finder {
	if config.Dialer == nil {
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	return &Finder{config: config, cluster: config.Cluster}
}

// Cluster returns the cluster's id, once it is known.
func (f *Finder) Cluster() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cluster
}

// Learn takes a Welcome, and says whether its sender is a door to stay at.
func (f *Finder) Learn(w *pb.Welcome) (listed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cluster == "" {
		f.cluster = w.Cluster
	}
	if doors := f.preferred(w); len(doors) > 0 && !f.config.NoDiscovery {
		f.doors, f.servers = doors, w.Servers
	}
	return f.listed(w)
}

// Adopt is Learn for a new connection.
func (f *Finder) Adopt(c *Conn) (listed bool) { return f.Learn(c.welcome) }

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

// First connects to a door picked at random from all that the cluster has. It tries each address
// once, and its error says what went wrong with each.
func (f *Finder) First(ctx context.Context) (*Conn, error) {
	once := search{finder: f, once: true, patience: 10 * time.Second, longestGap: firstGap}
	once.addrs = func() []string { return shuffled(f.config.Addrs) }
	c, err := once.run(ctx)
	if err != nil {
		return nil, err
	}
	listed := f.Adopt(c)
	addrs, doors := f.candidates(), f.preferred(c.welcome)
	given := !slices.ContainsFunc(doors, func(door string) bool { return !slices.Contains(f.config.Addrs, door) })
	if f.config.NoDiscovery || listed && (given || addrs[0] == c.welcome.Self) {
		return c, nil
	}
	// Closing first keeps a fleet that starts together from piling up at the one address it knows.
	c.Close()
	once.addrs = func() []string { return addrs }
	return once.run(ctx)
}

// Another looks for a door that is better than the one at from, until it has one or ctx ends.
// Only for Dead can it fail otherwise, when the cluster refuses this client.
func (f *Finder) Another(ctx context.Context, from string, why Reason) (*Conn, error) {
	s := search{finder: f, patience: 5 * time.Second, longestGap: 800 * time.Millisecond}
	jitter := 100 * time.Millisecond
	switch why {
	case Dead:
		s.refusable, jitter = true, 25*time.Millisecond
	case CutOff:
		// Most often the whole service is down. A fleet must not then keep it busy with handshakes.
		s.needLeader, s.slow, s.longestGap = true, true, 5*time.Second
	case Unlisted:
		s.needLeader, s.needListed, s.longestGap = true, true, 5*time.Second
	}
	s.addrs = func() []string {
		addrs := f.candidates()
		if why == Unlisted && !f.config.NoDiscovery {
			f.mu.Lock()
			addrs = shuffled(f.doors)
			f.mu.Unlock()
		}
		// A fresh connection to the same door is the last resort: only the old one may be broken.
		return append(slices.DeleteFunc(addrs, func(addr string) bool { return addr == from }), from)
	}
	if err := clock.Sleep(ctx, f.config.Clock, rand.N(jitter)); err != nil {
		return nil, err
	}
	return s.run(ctx)
}

// candidates returns every known address: the preferred doors, the servers, and then the rest.
func (f *Finder) candidates() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var addrs []string
	for _, group := range [][]string{f.doors, f.servers, f.config.Addrs} {
		for _, addr := range shuffled(group) {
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
