package dial

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"

	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// LearnRevoked asks the addresses, with no key, which nodes later connections must refuse. After an error, the key must not be sent.
func (a *Access) LearnRevoked(ctx context.Context, clk clock.Clock, addrs []string) error {
	a.revoked = cmp.Or(a.revoked, new(revocations))
	q := NewInquiry(addrs, false, rand.New(rand.NewPCG(rand.Uint64(), 0)), clk.Now())
	err := a.inquire(ctx, clk, q)
	a.revoked.learn(&pb.Revocations{Revoked: q.Revoked()})
	return err
}

func (a Access) inquire(ctx context.Context, clk clock.Clock, q *Inquiry) error {
	if !a.usesTLS() {
		return nil
	}
	a.revoked = nil // see Inquiry.Revoked
	err := follow(ctx, clk, q.Next, func(ctx context.Context, addr string, tell func(func()) bool) {
		orOverTLS := q.enough > 0
		go func() {
			answer, err := a.ask(ctx, clk, addr, orOverTLS)
			tell(func() { q.Ended(addr, answer, err) })
		}()
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %v", ctx.Err(), q.Refusal()) //nolint:errorlint // the caller must see the context's error
	}
	return err
}

// ask turns to TLS if the address gives no bulletin that passes. It may be a proxy's that ends TLS, and otherwise TLS says best what is wrong.
func (a Access) ask(ctx context.Context, clk clock.Clock, addr string, orOverTLS bool) (b *bulletin.Bulletin, err error) {
	ctx, cancel := clock.WithTimeout(ctx, clk, dialTimeout)
	defer cancel()
	raw, err := a.dial(ctx, addr)
	if err == nil {
		if b, err = a.fetchBulletin(ctx, raw, addr); err != nil && orOverTLS && ctx.Err() == nil {
			b, err = a.fetchRevoked(ctx, addr, raw.RemoteAddr())
		}
	}
	if err != nil && ctx.Err() != nil {
		return nil, ErrSilent
	}
	return b, err
}

func (a Access) fetchBulletin(ctx context.Context, raw net.Conn, addr string) (*bulletin.Bulletin, error) {
	request, nonce := bulletin.NewRequest()
	answer, err := exchange(ctx, raw, raw, request)
	if err != nil {
		return nil, err
	}
	config := a.tlsFor(addr)
	options := x509.VerifyOptions{Roots: config.RootCAs, DNSName: config.ServerName}
	if config.Time != nil {
		options.CurrentTime = config.Time()
	}
	if config.InsecureSkipVerify || config.VerifyPeerCertificate != nil || config.VerifyConnection != nil {
		return nil, errOwnCheck
	}
	return bulletin.Verify(answer, nonce, options)
}

var errOwnCheck = errors.New("the caller checks certificates in a way of its own, which needs a handshake")

// fetchRevoked keeps to the one of a name's addresses that has just answered.
func (a Access) fetchRevoked(ctx context.Context, addr string, answered net.Addr) (*bulletin.Bulletin, error) {
	at := addr
	if a.Dialer == nil {
		at = answered.String()
	}
	raw, err := a.dial(ctx, at)
	if err != nil {
		return nil, err
	}
	stream := a.secure(raw, addr, nil)
	answer, err := exchange(ctx, raw, stream, fmt.Appendf(nil, "GET /revoked HTTP/1.0\r\nHost: %s\r\n%s: 1\r\n\r\n", addr, bulletin.Header))
	if err != nil {
		return nil, err
	}
	head, body, _ := strings.Cut(string(answer), "\r\n\r\n")
	switch _, status, _ := strings.Cut(head, " "); {
	case strings.HasPrefix(status, "200"):
	case strings.HasPrefix(status, "404"): // its release has no list, and so neither has its cluster
		body = ""
	default:
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the door hears no server, so it cannot say which certificates are revoked")
	}
	b := bulletin.Parse(body)
	b.Signer = holderOf(stream.ConnectionState())
	return b, nil
}

// exchange closes the connection.
func exchange(ctx context.Context, raw, stream net.Conn, request []byte) ([]byte, error) {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if _, err := stream.Write(request); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(stream, bulletin.MaxAnswer))
}
