package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

const (
	identifyTimeout = 500 * time.Millisecond
	// A clone redials many times a second, so one that has not for this long is gone.
	reportCloneFor = 3 * time.Second
)

// clones tells a server from a second process with its id and certificate, as on a cloned machine.
// The server is the process that answers at the member's address. Another is refused, since its
// connections would keep displacing the server's own.
//
// This keeps a clone from disturbing the cluster, and reports it. Safety does not rest on it, as an
// address may lead different nodes to different processes: see consensus/incarnation.go.
type clones struct {
	mu       sync.Mutex
	answered map[uint64]answerer // by server id
	problem  string
	seenAt   clock.Instant
}

// answerer is the process that last answered a dial to a member.
type answerer struct {
	member  *pb.Member
	process uint64
	program version.Program
}

func (n *Network) reached(m *pb.Member, h hello) {
	c := &n.clones
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answered == nil {
		c.answered = map[uint64]answerer{}
	}
	c.answered[m.GetId()] = answerer{m, h.process, h.program}
}

func (c *clones) answerer(id uint64) (answerer, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, ok := c.answered[id]
	return a, ok
}

// refuseClone checks a server that has dialled this one. A process that is new here is usually the
// server after a restart, so only a fresh answer from another at its address counts against it.
func (n *Network) refuseClone(h hello, remote net.Addr) error {
	c, id := &n.clones, h.from.Server
	last, known := c.answerer(id)
	if !known || last.process == h.process || h.service == identify {
		return nil
	}
	if !n.anotherAnswers(last.member, h.process) {
		n.reached(last.member, h) // so that its other connections need not wait too
		return nil
	}
	host, _, _ := net.SplitHostPort(remote.String())
	problem := fmt.Sprintf("two processes run as server %d: one answers at its address %s, and another, which is refused, connects from %s. "+
		"Stop one, and give each new server an id of its own with `driftproof enroll`", id, last.member.GetPeerAddr(), host)
	n.reportClone(problem)
	return pb.Errorf(pb.Code_CODE_ALREADY_EXISTS, "%s", problem)
}

// anotherAnswers reports whether a member's address now leads to that member, but not to the given process.
func (n *Network) anotherAnswers(m *pb.Member, process uint64) bool {
	// A start and a handshake wait for this, so it must end even if the node's own clock has been stopped.
	ctx, cancel := clock.WithTimeout(n.ctx, clock.Steady(n.config.Clock), identifyTimeout)
	defer cancel()
	conn, err := n.dialAddr(ctx, m, identify)
	if err != nil {
		return false
	}
	_ = conn.Close()
	now, _ := n.clones.answerer(m.GetId())
	return now.process != process
}

// CheckUnique fails if another process answers as this server at its address among the members. A
// cluster's only server has no peer that could notice. Call it after Serve.
func (n *Network) CheckUnique(members []*pb.Member) error {
	for _, m := range members {
		if m.GetId() == n.config.Self && n.anotherAnswers(m, n.process) {
			return fmt.Errorf("server %d already runs at %s, so this one is a clone: stop one of the two, "+
				"and give each new server an id of its own with `driftproof enroll`", m.GetId(), m.GetPeerAddr())
		}
	}
	return nil
}

// noteRefusal lets a clone, or a node that is barred, say what is wrong.
func (n *Network) noteRefusal(err error) {
	switch refusal, _ := errors.AsType[*pb.Error](err); refusal.GetCode() {
	case pb.Code_CODE_ALREADY_EXISTS:
		n.reportClone(refusal.Message)
	case pb.Code_CODE_UNAUTHENTICATED:
		if !n.bars.self.Swap(true) {
			n.config.Logger.Error("another node has refused this one", "err", refusal.Message)
		}
	}
}

func (n *Network) reportClone(problem string) {
	c := &n.clones
	c.mu.Lock()
	defer c.mu.Unlock()
	c.problem, c.seenAt = problem, n.config.Clock.Now()
}

// Problem describes two processes that run as one server, if this node has just met them.
func (n *Network) Problem() string {
	c := &n.clones
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.config.Clock.Now().Sub(c.seenAt) >= reportCloneFor {
		c.problem = ""
	}
	return c.problem
}
