package dial

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A door that fails is ejected: it comes last for this long, and for twice as long each time that it fails again.
	// What a client hears of slow or missing doors holds for the longest of these times.
	firstEjection, longestEjection = 4 * time.Second, time.Minute
	// A door is far if its round trip is over twice the nearest one's, and this much more.
	sameSite = time.Millisecond
	// A client whose nearest door is farther than this tries each new door, which may be in its own site.
	otherSite = 10 * time.Millisecond
	// The round trips of doors that are gone are kept while the client knows no more doors than this.
	keptDoors = 256
)

// A tier sums up what speaks against a door. Each reason outweighs all those before it.
type tier uint8

const (
	far tier = 1 << iota
	outOfZone
	slow
	unlisted // clients should not use it while they have a choice
	unknown  // it is not even a server
)

// A directory ranks a cluster's doors for one client. It is pure.
//
// Within a tier the order is that of rendezvous hashing: it differs from client to client, and never changes. So a new door gets
// an even share and moves nobody else, a failed door's clients spread over all the others, and they return when it does.
type directory struct {
	given                 []string
	zone                  string
	discover, serversOnly bool
	seed                  uint64

	// These are as the active door last told them.
	listed, servers, slow []string
	zones                 map[string]string
	toldAt                clock.Instant
	spared                string // the leader's door, which is the last of its tier
	sentTo                string // the door to which a busy one has sent this client, which is the first

	// crowded says that a door has had no room for standbys. The client then keeps its own at a server.
	crowded bool

	peak    int // the most doors that were listed in the present spell of changes
	resized clock.Instant

	history map[string]history // by address
}

// history is what a client has found out about a door for itself.
type history struct {
	name      string        // the address under which the cluster lists it
	trip      time.Duration // or 0
	retimed   int           // how often, since it seemed far
	ejection  time.Duration // the length of the latest
	ejectedTo clock.Instant
	fullTo    clock.Instant // until when it is not asked again to keep a standby, or 0
}

type candidate struct {
	addr    string
	tier    tier
	hash    uint64
	ejected bool
}

// learn takes the active door's Welcome.
func (d *directory) learn(w *pb.Welcome, now clock.Instant) {
	d.slow, d.zones, d.toldAt, d.sentTo = w.Slow, w.Zones, now, cmp.Or(w.MoveTo, d.sentTo)
	d.crowded = d.crowded || w.NoStandbys
	listed := w.Doors
	if d.serversOnly {
		listed = w.Servers
	}
	if len(listed) == 0 {
		return
	}
	if len(listed) != len(d.listed) {
		if now.Sub(d.resized) > longestEjection {
			d.peak = 0
		}
		d.peak, d.resized = max(d.peak, len(d.listed)), now
	}
	for addr, h := range d.history {
		switch {
		case slices.Contains(listed, addr) || slices.Contains(w.Servers, addr) || slices.Contains(d.given, addr):
		case len(d.history) > keptDoors:
			delete(d.history, addr)
		default:
			d.history[addr] = history{trip: h.trip, retimed: h.retimed}
		}
	}
	d.listed, d.servers = listed, w.Servers
}

// mostAreMissing reports whether over half of the listed doors were lost lately. The rest could not carry the whole fleet.
func (d *directory) mostAreMissing(now clock.Instant) bool {
	return 2*len(d.listed) < d.peak && now.Sub(d.resized) < longestEjection
}

func (d *directory) update(addr string, change func(*history)) {
	h := d.history[addr]
	change(&h)
	d.history[addr] = h
}

// timed keeps the least round trip. One of a second has waited for a lost packet.
func (d *directory) timed(addr string, trip time.Duration) {
	if trip < time.Second {
		d.update(addr, func(h *history) { h.trip = min(cmp.Or(h.trip, trip), trip) })
	}
}

func (d *directory) eject(addr string, now clock.Instant) {
	d.update(addr, func(h *history) {
		switch {
		case h.ejection == 0 || now.Sub(h.ejectedTo) > longestEjection:
			h.ejection = firstEjection
		case now >= h.ejectedTo:
			h.ejection = min(2*h.ejection, longestEjection)
		}
		h.ejectedTo = now.Add(h.ejection)
	})
}

// ejectIfSlow keeps what a door says of itself beyond the end of its connection.
func (d *directory) ejectIfSlow(c *Conn, now clock.Instant) {
	if slices.Contains(c.welcome.Slow, c.welcome.Self) {
		d.eject(d.addrOf(c), now)
	}
}

// nextChange returns how long the ranking holds if nothing happens, or 0 if that is for good.
func (d *directory) nextChange(now clock.Instant) (wait time.Duration) {
	note := func(at clock.Instant, matters bool) {
		if left := at.Sub(now); matters && left > 0 && (wait == 0 || left < wait) {
			wait = left
		}
	}
	note(d.toldAt.Add(longestEjection), len(d.slow) > 0)
	note(d.resized.Add(longestEjection), d.mostAreMissing(now))
	for _, h := range d.history {
		note(h.ejectedTo, h.ejection > 0)
		note(h.fullTo, h.fullTo != 0)
	}
	return wait
}

// names reports whether the cluster has a door of this address. Any other may be a load balancer's.
func (d *directory) names(addr string) bool {
	return slices.Contains(d.listed, addr) || slices.Contains(d.servers, addr)
}

// addrOf returns the address under which a connection's door is ranked, or "" for nil.
func (d *directory) addrOf(c *Conn) string {
	switch {
	case c == nil:
		return ""
	case d.discover && d.names(c.welcome.GetSelf()):
		return c.welcome.Self
	}
	return c.Addr
}

// rank returns all doors, best first. It takes the client's connections, of which either may be nil.
func (d *directory) rank(active, standby *Conn, now clock.Instant) []candidate {
	all := d.candidates(active)
	at, beside := d.addrOf(active), d.addrOf(standby)
	nearest := map[tier]time.Duration{}
	var untimed []tier
	for i, c := range all {
		h := d.history[c.addr]
		all[i].ejected = h.ejection > 0 && now < h.ejectedTo && c.addr != at
		switch {
		case all[i].ejected:
		case h.trip == 0:
			untimed = append(untimed, c.tier)
		default:
			nearest[c.tier] = min(cmp.Or(nearest[c.tier], h.trip), h.trip)
		}
	}
	for _, t := range untimed {
		if nearest[t] > otherSite {
			nearest[t] = 0
		}
	}
	for i := range all {
		c := &all[i]
		h := d.history[c.addr]
		name := cmp.Or(h.name, c.addr)
		inZone := d.zone != "" && d.zones[name] == d.zone
		isSlow := slices.Contains(d.slow, name) && (c.addr == at || now.Sub(d.toldAt) < longestEjection)
		if c.addr == beside {
			isSlow = slices.Contains(standby.welcome.Slow, name)
		}
		c.tier |= when(!inZone, outOfZone) | when(!inZone && h.trip > 2*nearest[c.tier]+sameSite, far) | when(isSlow, slow)
		switch {
		case c.addr == d.sentTo:
		case c.addr == d.spared && d.discover:
			c.hash = ^uint64(0)
		default:
			c.hash = d.hashOf(c.addr)
		}
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(a.hash, b.hash)) })
	return all
}

func (d *directory) hashOf(addr string) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(d.seed)
	_, _ = digest.WriteString(addr) // it never fails
	return digest.Sum64()
}

// candidates returns each address that the client may use, with as much of its tier as the cluster's lists say.
func (d *directory) candidates(active *Conn) (all []candidate) {
	add := func(t tier, addrs ...string) {
		for _, addr := range addrs {
			if !slices.ContainsFunc(all, is(addr)) {
				all = append(all, candidate{addr: addr, tier: t})
			}
		}
	}
	if !d.discover || len(d.listed) == 0 {
		for _, addr := range d.given {
			name := d.history[addr].name
			add(when(name != "" && len(d.listed) > 0 && !d.names(name), unknown), addr)
		}
		return all
	}
	for _, addr := range d.listed {
		all = append(all, candidate{addr: addr})
	}
	add(unlisted, d.servers...)
	add(unknown, d.given...)
	if active != nil {
		add(unknown, d.addrOf(active))
	}
	return all
}

// inOrder returns the addresses of ranked doors. The ejected come last, and among them those that failed most recently.
func (d *directory) inOrder(ranked []candidate) (addrs []string) {
	slices.SortStableFunc(ranked, func(a, b candidate) int {
		if !a.ejected || !b.ejected {
			return cmp.Compare(when(a.ejected, 1), when(b.ejected, 1))
		}
		ha, hb := d.history[a.addr], d.history[b.addr]
		return cmp.Compare(ha.ejectedTo.Add(-ha.ejection), hb.ejectedTo.Add(-hb.ejection))
	})
	for _, c := range ranked {
		addrs = append(addrs, c.addr)
	}
	return addrs
}

func is(addr string) func(candidate) bool { return func(c candidate) bool { return c.addr == addr } }

func when(holds bool, t tier) tier {
	if holds {
		return t
	}
	return 0
}
