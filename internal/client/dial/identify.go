package dial

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// pollTimeout is how long the given addresses have to dispute the first door's cluster.
const pollTimeout = 2 * time.Second

// A poll decides which cluster a list of addresses means, when no id was given. Another cluster may
// have taken one of them, so the first to answer is not enough. An address counts for a cluster if it
// answers as that cluster, or if one of the cluster's doors lists it.
type poll struct {
	given    []string
	conns    []*Conn
	refusals map[string]error // of the key
}

// identify takes the first connection, and returns one to the cluster that the given addresses mean.
// As a rule the first door lists most of them, and no other is asked.
func (f *Finder) identify(ctx context.Context, first *Conn) (chosen *Conn, err error) {
	p := poll{given: slices.Compact(slices.Sorted(slices.Values(f.config.Addrs))), conns: []*Conn{first}, refusals: map[string]error{}}
	if p.winner() != nil {
		return first, nil
	}
	defer func() {
		for _, c := range p.conns {
			if c != chosen {
				c.Close()
			}
		}
	}()
	asking, cancel := clock.WithTimeout(ctx, f.config.Clock, pollTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(p.given), first.accountsFor)
	results := make(chan attempt)
	for _, addr := range others {
		go func() {
			conn, err := f.openNow(asking, addr)
			deliver(asking, results, attempt{addr: addr, conn: conn, err: err})
		}()
	}
	for range others {
		select {
		case a := <-results:
			if a.err == nil {
				p.conns = append(p.conns, a.conn)
			} else if pb.CodeOf(a.err) == pb.Code_CODE_UNAUTHENTICATED {
				p.refusals[a.addr] = a.err
			}
		case <-asking.Done():
		}
		if winner := p.winner(); winner != nil {
			return winner, nil
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if doubt := p.doubt(f.config.usesTLS()); doubt != "" {
		return nil, pb.Errorf(pb.Code_CODE_WRONG_CLUSTER,
			"cannot tell which cluster is meant: %s; correct the addresses, or set DRIFTPROOF_EXPECT_CLUSTER to the cluster's id", doubt)
	}
	return first, nil
}

func (c *Conn) accountsFor(addr string) bool {
	return addr == c.Addr || slices.Contains(c.welcome.Servers, addr) || slices.Contains(c.welcome.Doors, addr)
}

// votes counts the given addresses that belong to a cluster.
func (p *poll) votes(cluster string) int {
	return count(p.given, func(addr string) bool {
		return slices.ContainsFunc(p.conns, func(c *Conn) bool { return c.welcome.Cluster == cluster && c.accountsFor(addr) })
	})
}

// winner returns a connection to the cluster that has most of the addresses, or nil.
func (p *poll) winner() *Conn {
	for _, c := range p.conns {
		if 2*p.votes(c.welcome.Cluster) > len(p.given) {
			return c
		}
	}
	return nil
}

// doubt says why the first door's cluster, which has no majority, may be the wrong one, or returns "".
func (p *poll) doubt(verified bool) string {
	first := p.conns[0]
	cluster := first.welcome.Cluster
	if slices.ContainsFunc(p.conns, func(c *Conn) bool { return c.welcome.Cluster != cluster }) {
		var each []string
		for _, c := range p.conns {
			each = append(each, fmt.Sprintf("%s is cluster %s", c.Addr, c.welcome.Cluster))
		}
		slices.Sort(each)
		return strings.Join(each, ", ")
	}
	if refusers := slices.Sorted(maps.Keys(p.refusals)); len(refusers) > 0 {
		return fmt.Sprintf("%s is cluster %s, and %s refused the key (%v)", first.Addr, cluster, refusers[0], p.refusals[refusers[0]])
	}
	// A cluster lists its servers even while they are down, so a server that knows few of the addresses
	// is probably a stranger. That does not hold of gateways, or of addresses that are other names for the doors.
	if known := p.votes(cluster); !verified && 2*known < len(p.given) && slices.Contains(first.welcome.Servers, first.Addr) {
		return fmt.Sprintf("%s is cluster %s, which has only %d of the %d addresses, and the others do not answer", first.Addr, cluster, known, len(p.given))
	}
	return ""
}

func count(addrs []string, holds func(addr string) bool) (n int) {
	for _, addr := range addrs {
		if holds(addr) {
			n++
		}
	}
	return n
}
