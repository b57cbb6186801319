package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A new client asks its addresses which certificates are revoked until most have answered, or mostAnswers, since some may be revoked nodes.
	mostAnswers = 3
	// It asks one more after each failure or askGap, and gives up after askLimit.
	askGap, askLimit = 100 * time.Millisecond, 2 * time.Second
	maxAnswer        = 256 << 10
)

var errRevoked = errors.New("its certificate has been revoked")

// revocations are the holders of certificates that a client has been told not to trust. A door that leaves one out may only
// be behind, so a holder stays until a door says that it is readmitted. See journal/bugs/client-trusts-a-revoked-certificate.md.
type revocations struct{ holders sync.Map }

func (r *revocations) learn(told *pb.Revocations) {
	for _, holder := range told.GetRevoked() {
		r.holders.Store(holder, nil)
	}
	for _, holder := range told.GetReadmitted() {
		r.holders.Delete(holder)
	}
}

func (r *revocations) check(holder string) error {
	if r != nil && holder != "" {
		if _, revoked := r.holders.Load(holder); revoked {
			return errRevoked
		}
	}
	return nil
}

func holderOf(state tls.ConnectionState) string {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return security.HolderNameOf(state.PeerCertificates[0])
}

// enforce makes a handshake with a revoked node fail, also if it resumes a session.
func (r *revocations) enforce(config *tls.Config) {
	callers := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := r.check(holderOf(state)); err != nil || callers == nil {
			return err
		}
		return callers(state)
	}
}

// LearnRevoked asks the addresses, with no key, which nodes later connections must refuse.
func (a *Access) LearnRevoked(ctx context.Context, clk clock.Clock, addrs []string) {
	if a.revoked == nil {
		a.revoked = new(revocations)
	}
	if addrs = slices.Compact(slices.Sorted(slices.Values(addrs))); !a.usesTLS() || len(addrs) < 2 {
		return
	}
	enoughAnswers := min(len(addrs)/2+1, mostAnswers)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	ctx, cancel := clock.WithTimeout(ctx, clk, askLimit)
	defer cancel()
	ended, due := make(chan error, len(addrs)), make(chan struct{}, len(addrs))
	gap := clk.AfterFunc(askGap, func() { due <- struct{}{} })
	defer gap.Stop()
	var asked, answered, failed int
	next := func() {
		if asked < len(addrs) {
			go func(addr string) { ended <- a.askRevoked(ctx, addr) }(addrs[asked])
			asked++
			gap.Reset(askGap)
		}
	}
	for range enoughAnswers {
		next()
	}
	for answered < enoughAnswers && answered+failed < len(addrs) {
		select {
		case <-ctx.Done():
			return
		case <-due:
			next()
		case err := <-ended:
			if err == nil {
				answered++
			} else {
				failed++
				next()
			}
		}
	}
}

func (a Access) askRevoked(ctx context.Context, addr string) error {
	raw, stream, err := a.connect(ctx, addr)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if _, err := fmt.Fprintf(stream, "GET /revoked HTTP/1.0\r\nHost: %s\r\n\r\n", addr); err != nil {
		return err
	}
	answer, err := io.ReadAll(io.LimitReader(stream, maxAnswer))
	if err != nil {
		return err
	}
	head, body, _ := strings.Cut(string(answer), "\r\n\r\n")
	if _, status, _ := strings.Cut(head, " "); strings.HasPrefix(status, "404") { // its release has no list, and so neither has its cluster
		return nil
	} else if !strings.HasPrefix(status, "200") {
		return errors.New("the door does not say which certificates are revoked")
	}
	a.revoked.learn(&pb.Revocations{Revoked: strings.Fields(body)})
	return nil
}
