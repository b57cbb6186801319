package datagram

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// A socket is closed once nothing has been sent on it for between this long and twice that.
	linger = 5 * time.Second
	// A socket that has been unanswered for this long is used no more. A new one may lead to a name's next address, or to
	// another door behind a load balancer.
	mostSilence = time.Second
	// maxWaiting bounds the datagrams that wait for one socket. It is there for clients with many sessions.
	maxWaiting = 1 << 16
)

// Config sets up a Sender.
type Config struct {
	// Dial opens a socket on which each write is one datagram to a door.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Doors returns the addresses to try, in a random order.
	Doors func() (servers, others []string)
	// Reorder, if set, has the last word on their order.
	Reorder func(addrs []string)
	// Answered takes each authenticated reply, which may be a late or repeated one.
	Answered func(Renewal, *pb.Response)
	// Exchanged takes a pass that has come for the spare, and must give it to SetPass.
	Exchanged func(*pb.Pass)
	// Noticed, if set, is told that the pass is outdated.
	Noticed func(Noticed)
	Clock   clock.Clock
}

// Sender is a client's end. For renewals it has sockets and goroutines only while they are late. It is safe for concurrent use.
type Sender struct {
	config Config
	key    func() *ecdh.PrivateKey
	ctx    context.Context // ends at Close
	stop   context.CancelFunc

	mu             sync.Mutex
	permitted      *pass // the latest that came with a permit
	openings       uint32
	pass, previous *pass
	spare          *spare // or nil
	outdated       bool
	outdatedAt     clock.Instant
	order          []string // the doors, from the one that answered last; nil while there are no routes
	routes         map[string]*route
}

// route is the socket for one door.
type route struct {
	addr    string
	stop    context.CancelFunc
	bell    wake.Bell
	waiting [][]byte
	askedAt *clock.Instant // of the first datagram since the last answer, or nil
	used    bool           // since the last check for idleness
	refused bool           // the door's host has said that nothing listens there
}

// NewSender returns a Sender that has no pass yet.
func NewSender(config Config) *Sender {
	ctx, stop := context.WithCancel(context.Background())
	return &Sender{config: config, key: sync.OnceValue(NewKey), ctx: ctx, stop: stop}
}

// SetPass takes a pass from a door, and reports whether it is usable.
func (s *Sender) SetPass(given *pb.Pass) bool {
	p, err := newPass(given.GetTicket(), given.GetKey())
	if err != nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.permit = given.GetPermit(); len(p.permit) == permitSize {
		s.permitted, s.outdated = p, false
	}
	// Each reply to an outdated pass brings another. Taking them all would push out the one that further replies need.
	if s.pass == nil || s.pass.ticket.Secret() != p.ticket.Secret() || s.pass.ticket.KeyID() != p.ticket.KeyID() {
		s.pass, s.previous = p, s.pass
	}
	return true
}

// Send sends a renewal to one door, without blocking. try counts the session's datagrams since its last
// confirmation, so that each goes to another door. While the pass is outdated, each try also asks for a new one.
func (s *Sender) Send(r *pb.RenewRequest, try int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pass == nil || s.ctx.Err() != nil {
		return
	}
	if s.outdated && s.spare != nil { // the renewal goes too, since the notice may have been false
		s.sendTo(s.spare.door, s.spare.request())
	}
	if s.order == nil || try >= len(s.order) && try%len(s.order) == 0 {
		s.learnDoors()
	}
	if len(s.order) == 0 {
		return
	}
	s.sendTo(s.doorFor(try), s.pass.sealRequest(r))
}

// SendTo sends a renewal to a door of the caller's choice, without blocking.
func (s *Sender) SendTo(addr string, r *pb.RenewRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pass != nil && s.ctx.Err() == nil {
		s.sendTo(addr, s.pass.sealRequest(r))
	}
}

func (s *Sender) sendTo(addr string, packet []byte) {
	to, now := s.routes[addr], s.config.Clock.Now()
	if to == nil || to.askedAt != nil && now.Sub(*to.askedAt) >= mostSilence {
		to = s.open(addr) // the old one still takes late answers
	}
	to.askedAt = cmp.Or(to.askedAt, &now)
	if to.used = true; len(to.waiting) < maxWaiting {
		to.waiting = append(to.waiting, packet)
	}
	to.bell.Ring()
}

// doorFor passes over the doors that have refused, but only until each of the others has had a try. They may have restarted since.
func (s *Sender) doorFor(try int) string {
	refused := func(addr string) bool { return s.routes[addr] != nil && s.routes[addr].refused }
	others := 0
	for _, addr := range s.order {
		if !refused(addr) {
			others++
		}
	}
	for i := try; ; i++ {
		if addr := s.order[i%len(s.order)]; try >= others || !refused(addr) {
			return addr
		}
	}
}

// learnDoors takes servers and other doors in turn. While the service works most servers are up, however
// many gateways are lost, and clients that crowd the remaining gateways do not crowd them.
func (s *Sender) learnDoors() {
	servers, others := s.config.Doors()
	s.order = nil
	for i := range max(len(servers), len(others)) {
		for _, group := range [][]string{servers, others} {
			if i < len(group) {
				s.order = append(s.order, group[i])
			}
		}
	}
	if s.config.Reorder != nil {
		s.config.Reorder(s.order)
	}
}

func (s *Sender) open(addr string) *route {
	ctx, stop := context.WithCancel(s.ctx)
	r := &route{addr: addr, stop: stop, bell: wake.NewBell()}
	if s.routes == nil {
		s.routes = map[string]*route{}
	}
	s.routes[addr] = r
	s.config.Clock.AfterFunc(linger, func() { s.closeIfIdle(r) })
	go s.write(ctx, r)
	return r
}

func (s *Sender) closeIfIdle(r *route) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.used && !r.refused && s.ctx.Err() == nil {
		r.used = false
		s.config.Clock.AfterFunc(linger, func() { s.closeIfIdle(r) })
		return
	}
	if r.stop(); s.routes[r.addr] != r {
		return
	}
	if delete(s.routes, r.addr); len(s.routes) == 0 {
		s.routes, s.order = nil, nil
	}
}

func (s *Sender) write(ctx context.Context, r *route) {
	conn, err := s.config.Dial(ctx, r.addr)
	if err != nil {
		s.setRefused(r)
		return
	}
	receive(ctx, conn, func(packet []byte) { s.receive(r, packet) }, func() { s.setRefused(r) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.bell:
		}
		s.mu.Lock()
		packets := r.waiting
		r.waiting = nil
		s.mu.Unlock()
		for _, packet := range packets {
			if _, err := conn.Write(packet); err != nil {
				s.setRefused(r)
			}
		}
	}
}

// setRefused has a door passed over until its socket is next checked.
func (s *Sender) setRefused(r *route) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.refused = true
}

// receive takes nil for the route of a packet that came on a Link.
func (s *Sender) receive(r *route, packet []byte) {
	if s.takeAboutPass(cmp.Or(r, new(route)).addr, packet) || s.Outdated() {
		return
	}
	s.mu.Lock()
	about, response, err := s.pass.openReply(packet)
	if err != nil {
		about, response, err = s.previous.openReply(packet)
	}
	if i := slices.IndexFunc(s.order, func(addr string) bool { return r != nil && addr == r.addr }); err == nil && i >= 0 {
		s.order[0], s.order[i], r.refused, r.askedAt = s.order[i], s.order[0], false, nil
	}
	s.mu.Unlock()
	if err != nil {
		return
	}
	if given := response.GetPass(); given != nil {
		given.Permit = nil // events are trusted only to a pass that came over TLS
		s.SetPass(given)
	}
	s.config.Answered(about, response)
}

// Close closes the sockets.
func (s *Sender) Close() { s.stop() }
