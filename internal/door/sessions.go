package door

import (
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// sessions knows which connection last opened or renewed each session. The leader sends every
// notice to every door, so it needs no routes of its own, and none are lost in a failover.
type sessions struct {
	mu    sync.Mutex
	conns map[wire.Secret]*conn
}

// watch returns a reply that also binds the request's session to c, if the service knows the session.
func (s *sessions) watch(c *conn, req *pb.Request, reply replyFunc) replyFunc {
	secret := wire.Secret(req.GetOpenSession().GetSecret() | req.GetRenew().GetSession().GetSecret())
	if secret == 0 {
		return reply
	}
	return func(response []byte) {
		if codeOf(response) == pb.Code_CODE_UNSPECIFIED {
			s.bind(secret, c)
		}
		reply(response)
	}
}

func (s *sessions) bind(secret wire.Secret, c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.gone || s.conns[secret] == c {
		return
	}
	s.unbind(secret)
	if s.conns == nil {
		s.conns = map[wire.Secret]*conn{}
	}
	if c.secrets == nil {
		c.secrets = map[wire.Secret]struct{}{}
	}
	s.conns[secret], c.secrets[secret] = c, struct{}{}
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
	for secret := range c.secrets {
		s.unbind(secret)
	}
}

// notify passes on the notices of a Notices frame that concern this door's clients.
func (s *sessions) notify(body []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(body) > 0 {
		n, rest, err := wire.ParseNotice(body)
		if err != nil {
			return err
		}
		if c := s.conns[n.Secret]; c != nil {
			c.out.Extend(wire.TypeNotices, n.AppendTo)
		}
		if n.Version == wire.SessionEnded {
			s.unbind(n.Secret)
		}
		body = rest
	}
	return nil
}
