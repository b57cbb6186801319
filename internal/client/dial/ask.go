package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A new client asks its addresses which certificates are revoked before it sends its key. See journal/asking-before-the-key.md.
const (
	// It needs the answers of most addresses, or mostAnswers, since some may be revoked nodes.
	mostAnswers = 3
	// It asks one more after each askGap in which nothing happens. If the doors are only crowded, it hangs up before that one has its turn.
	askGap = 500 * time.Millisecond
	// A crowded door ends a handshake within 3 s, so one that is silent for silentAfter is dead or paused. Later rounds wait longer.
	silentAfter, longestAsk = 5 * time.Second, 20 * time.Second

	leastPause, longestPause = 100 * time.Millisecond, time.Minute
	maxAnswer                = 256 << 10
)

var errSilent = errors.New("no answer")

func isSilent(err error) bool { return errors.Is(err, errSilent) || errors.Is(err, errNoAnswer) }

// isCrowded reports whether a door has dropped a handshake because too many were waiting, which it does with this alert.
func isCrowded(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" && op.Err.Error() == "tls: internal error"
}

// isAbsent reports whether a failure shows that no door of the cluster is at the address.
func isAbsent(err error) bool {
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	_, unnamed := errors.AsType[*net.DNSError](err)
	return unverified || unnamed || errors.Is(err, syscall.ECONNREFUSED)
}

func (fs failures) count(way func(error) bool) int {
	return count(slices.Collect(maps.Keys(fs)), func(addr string) bool { return way(fs[addr]) })
}

// A start is a new client's wait to be let in.
type start struct {
	clock   clock.Clock
	began   clock.Instant
	crowded bool // a door has said so
}

func newStart(clk clock.Clock) *start { return &start{clock: clk, began: clk.Now()} }

func (s *start) lasted() time.Duration { return s.clock.Now().Sub(s.began) }

// pause grows with the wait so far. However many clients start together, their tries thus soon cost less than the doors can serve.
func (s *start) pause(ctx context.Context) error {
	return clock.Sleep(ctx, s.clock, leastPause+rand.N(min(max(s.lasted(), leastPause), longestPause)))
}

type asking struct {
	Access
	clock    clock.Clock
	addrs    []string
	enough   int
	answered []string
	failed   failures
}

// LearnRevoked asks the addresses, with no key, which nodes later connections must refuse. After an error, the key must not be sent.
//
// Fewer answers than it needs will do only if all the other addresses are absent.
func (a *Access) LearnRevoked(ctx context.Context, clk clock.Clock, addrs []string) error {
	return a.learnRevoked(ctx, newStart(clk), addrs)
}

func (a *Access) learnRevoked(ctx context.Context, s *start, addrs []string) error {
	if a.revoked == nil {
		a.revoked = new(revocations)
	}
	if addrs = slices.Compact(slices.Sorted(slices.Values(addrs))); !a.usesTLS() || len(addrs) < 2 {
		return nil
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	q := asking{Access: *a, clock: s.clock, addrs: addrs, enough: min(len(addrs)/2+1, mostAnswers), failed: failures{}}
	for limit := silentAfter; ; limit = min(2*limit, longestAsk) {
		if q.round(ctx, limit); len(q.answered) >= q.enough {
			return nil
		}
		switch {
		case ctx.Err() != nil || q.failed.count(isCrowded) > 0:
			s.crowded = true
		case len(q.answered) > 0 && q.failed.count(isAbsent) == len(q.failed):
			return nil
		case len(q.answered) == 0 && q.failed.count(isSilent) == 0, !s.crowded && s.lasted() >= longestAsk:
			return q.refusal()
		}
		if err := s.pause(ctx); err != nil {
			return fmt.Errorf("%w: %v", err, q.refusal()) //nolint:errorlint // the caller must see the context's error
		}
	}
}

func (q *asking) refusal() error {
	if len(q.answered) == 0 {
		return q.failed.summary()
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the key was not sent, since too few addresses say which certificates are revoked (%v); "+
		"if you know that %s is sound, give only that address", q.failed, q.answered[0])
}

// round asks each address that has not answered, at most once.
func (q *asking) round(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked := slices.DeleteFunc(slices.Clone(q.addrs), func(addr string) bool { return slices.Contains(q.answered, addr) })
	ended, due, running := make(chan attempt, len(unasked)), wake.NewBell(), 0
	gap := q.clock.AfterFunc(askGap, due.Ring)
	defer gap.Stop()
	for spares := 0; len(q.answered) < q.enough && ctx.Err() == nil && running+len(unasked) > 0; {
		for ; len(unasked) > 0 && len(q.answered)+running < q.enough+spares; unasked = unasked[1:] {
			addr := unasked[0]
			if running++; q.failed[addr] == nil {
				q.failed[addr] = errSilent
			}
			go func() { ended <- attempt{addr: addr, err: q.ask(ctx, addr, limit)} }()
		}
		gap.Reset(askGap)
		select {
		case <-ctx.Done():
		case <-due:
			spares++
		case a := <-ended:
			if running--; a.err == nil {
				delete(q.failed, a.addr)
				q.answered = append(q.answered, a.addr)
			} else if ctx.Err() == nil {
				q.failed[a.addr] = a.err
			}
		}
	}
}

func (q *asking) ask(ctx context.Context, addr string, limit time.Duration) error {
	ctx, cancel := clock.WithTimeout(ctx, q.clock, limit)
	defer cancel()
	anyone := q.Access
	anyone.revoked = nil // or a revoked node could keep the sound ones from being heard, by calling them revoked
	holders, err := anyone.fetchRevoked(ctx, addr)
	if err != nil && ctx.Err() != nil {
		return errSilent
	}
	q.revoked.learn(&pb.Revocations{Revoked: holders})
	return err
}

func (a Access) fetchRevoked(ctx context.Context, addr string) (holders []string, err error) {
	raw, stream, err := a.connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if _, err := fmt.Fprintf(stream, "GET /revoked HTTP/1.0\r\nHost: %s\r\n\r\n", addr); err != nil {
		return nil, err
	}
	answer, err := io.ReadAll(io.LimitReader(stream, maxAnswer))
	if err != nil {
		return nil, err
	}
	head, body, _ := strings.Cut(string(answer), "\r\n\r\n")
	switch _, status, _ := strings.Cut(head, " "); {
	case strings.HasPrefix(status, "200"):
		return strings.Fields(body), nil
	case strings.HasPrefix(status, "404"): // its release has no list, and so neither has its cluster
		return nil, nil
	}
	return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the door hears no server, so it cannot say which certificates are revoked")
}
