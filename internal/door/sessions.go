package door

import (
	"sync"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// sessions knows which connection and which path last opened or renewed each session. The leader sends every
// notice to every door, so it needs no routes of its own, and none are lost in a failover.
type sessions struct {
	mu    sync.Mutex
	conns map[wire.Secret]*conn
	paths map[wire.Secret]*path
	// arriving has the sessions whose first renewal on a connection is unanswered. Notices come on another link, and may overtake the reply.
	arriving map[wire.Secret]*conn
	// passes has the id of the secret behind each connection's latest pass.
	passes map[*conn]uint64
}

// watch returns a reply that also binds the request's session to c, if the service knows the session.
// It then also brings the client a pass for datagrams.
func (s *sessions) watch(c *conn, req *pb.Request, reply upstream.Reply) upstream.Reply {
	secret := wire.Secret(req.GetOpenSession().GetSecret() | req.GetRenew().GetSession().GetSecret())
	if secret == 0 {
		return reply
	}
	expected := s.expect(secret, c)
	return func(response []byte) {
		if wire.CodeOf(response) == pb.Code_CODE_UNSPECIFIED {
			response = s.bind(secret, c, response)
		}
		if expected {
			s.mu.Lock()
			s.arrived(secret, c)
			s.mu.Unlock()
		}
		reply(response)
	}
}

// expect reports whether the session is new to the connection.
func (s *sessions) expect(secret wire.Secret, c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.gone || s.conns[secret] == c {
		return false
	}
	if s.arriving == nil {
		s.arriving = map[wire.Secret]*conn{}
	}
	if c.arriving == nil {
		c.arriving = map[wire.Secret]struct{}{}
	}
	s.arriving[secret], c.arriving[secret] = c, struct{}{}
	return true
}

func (s *sessions) arrived(secret wire.Secret, c *conn) {
	if delete(c.arriving, secret); s.arriving[secret] == c {
		delete(s.arriving, secret)
	}
}

func (s *sessions) bind(secret wire.Secret, c *conn, response []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.gone {
		return response
	}
	if s.conns == nil {
		s.conns, s.passes = map[wire.Secret]*conn{}, map[*conn]uint64{}
	}
	var permit *datagram.Permit
	if c.key.GetRole() >= pb.Role_ROLE_WRITE {
		permit = &datagram.Permit{Binding: wire.BindingOf(c.key), Founding: c.door.Founding()}
	}
	if response, s.passes[c] = c.door.passes.Refresh(response, c.key.GetId(), permit, s.passes[c]); s.conns[secret] == c {
		return response
	}
	s.unbind(secret)
	if c.secrets == nil {
		c.secrets = map[wire.Secret]struct{}{}
	}
	s.conns[secret], c.secrets[secret] = c, struct{}{}
	return response
}

func (s *sessions) unbind(secret wire.Secret) {
	if c := s.conns[secret]; c != nil {
		delete(c.secrets, secret)
		delete(s.conns, secret)
	}
}

func (s *sessions) drop(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.gone = true
	delete(s.passes, c)
	for secret := range c.arriving {
		s.arrived(secret, c)
	}
	for secret := range c.secrets {
		s.unbind(secret)
	}
}

// notify passes on the notices of a Notices frame that concern this door's connections, and returns those for its paths.
func (s *sessions) notify(body []byte) (onPaths []pathNotice, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(body) > 0 {
		n, rest, err := wire.ParseNotice(body)
		if err != nil {
			return onPaths, err
		}
		if p := s.paths[n.Secret]; p != nil {
			onPaths = append(onPaths, pathNotice{n, p})
		}
		bound, arriving := s.conns[n.Secret], s.arriving[n.Secret]
		if bound != nil {
			bound.out.Extend(wire.TypeNotices, n.AppendTo)
		}
		if arriving != nil && arriving != bound {
			arriving.out.Extend(wire.TypeNotices, n.AppendTo)
		}
		if n.Version == wire.SessionEnded {
			s.unbind(n.Secret)
		}
		body = rest
	}
	return onPaths, nil
}
