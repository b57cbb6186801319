package dial

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A new client needs the answers of most of its addresses, or mostAnswers, since some may be revoked nodes.
	mostAnswers = 3
	// It asks one more after each askGap with no answer, and gives up after longestInquiry.
	askGap, longestInquiry = 500 * time.Millisecond, 20 * time.Second
	// It waits askAgain more before it adds a question to one that is under way.
	askAgain = time.Second

	leastPause, longestPause = 100 * time.Millisecond, time.Minute
)

// ErrSilent means that an address has not answered in time.
var ErrSilent = errors.New("no answer")

// A Move is what a new client does next. It asks again at once after a dial, and otherwise when it has news or the wait is over.
type Move struct {
	Dial string
	Wait time.Duration
	// Over ends the stage, with an error if it has failed.
	Over bool
	Err  error
}

// pause grows with the wait so far. However many clients start together, their tries thus soon cost less than the doors can serve.
func pause(random *rand.Rand, lasted time.Duration) time.Duration {
	return leastPause + time.Duration(random.Int64N(int64(min(max(lasted, leastPause), longestPause))))
}

// An Inquiry finds out which certificates are revoked before a new client sends its key. It is pure. See journal/asking-before-the-key.md.
//
// Only the given addresses count, since a revoked node would list another. Fewer answers than it needs will do only if all the
// other addresses refuse connections.
type Inquiry struct {
	rand    *rand.Rand
	enough  int
	began   clock.Instant
	askedAt clock.Instant
	pause   time.Duration // from then until it asks any address again
	running int
	sources []*source
}

type source struct {
	addr          string
	asks, running int
	answer        *bulletin.Bulletin // or nil
	failure       error
}

// NewInquiry begins one. A single address has nobody to vouch for it, and is asked only where the doors are.
func NewInquiry(addrs []string, discover bool, random *rand.Rand, now clock.Instant) *Inquiry {
	q := &Inquiry{rand: random, began: now, askedAt: now}
	for _, i := range random.Perm(len(addrs)) {
		if q.find(addrs[i]) == nil {
			q.sources = append(q.sources, &source{addr: addrs[i], failure: ErrSilent})
		}
	}
	if n := len(q.sources); n > 1 {
		q.enough = min(n/2+1, mostAnswers)
	} else if !discover {
		q.sources = nil
	}
	return q
}

func (q *Inquiry) find(addr string) *source {
	if i := slices.IndexFunc(q.sources, func(s *source) bool { return s.addr == addr }); i >= 0 {
		return q.sources[i]
	}
	return nil
}

// Ended takes an address's answer, or why there is none.
func (q *Inquiry) Ended(addr string, answer *bulletin.Bulletin, err error) {
	s := q.find(addr)
	q.running--
	switch s.running--; {
	case s.answer != nil:
	case err != nil:
		s.failure = err
	default:
		s.answer, s.failure = answer, nil
	}
}

// Revoked returns every holder that any answer names. A revoked node is heard too, or it could silence the others by naming them.
func (q *Inquiry) Revoked() (holders []string) {
	for _, s := range q.sources {
		if s.answer != nil {
			holders = append(holders, s.answer.Welcome.GetRevocations().GetRevoked()...)
		}
	}
	return holders
}

// crowd returns the longest that any answer names.
func (q *Inquiry) crowd() (longest time.Duration) {
	for _, s := range q.sources {
		if s.answer != nil {
			longest = max(longest, min(s.answer.Crowd, dialTimeout))
		}
	}
	return longest
}

// Next says which address to ask.
func (q *Inquiry) Next(now clock.Instant) Move {
	failed, lasted := q.failures(), now.Sub(q.began)
	answers := len(q.sources) - len(failed)
	restRefuse := failed.count(func(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }) == len(failed)
	switch {
	case q.enough == 0:
		if failed.count(isSilent) == 0 || lasted >= askGap {
			return Move{Over: true}
		}
	case answers >= q.enough, answers > 0 && restRefuse:
		return Move{Over: true}
	case answers == 0 && failed.count(isSilent) == 0, lasted >= longestInquiry:
		return Move{Over: true, Err: q.Refusal()}
	}
	open := slices.DeleteFunc(slices.Clone(q.sources), func(s *source) bool { return s.answer != nil })
	next := slices.MinFunc(open, func(a, b *source) int { return cmp.Compare(a.asks, b.asks) })
	// A further dial of a name begins at its next address, and one of a load balancer may reach another door.
	due := q.askedAt.Add(askGap + q.crowd())
	if next.running > 0 {
		due = due.Add(askAgain + 2*q.pause)
	} else if next.asks > 0 {
		due = due.Add(q.pause)
	}
	if now < due && (next.asks > 0 || q.running >= max(q.enough-answers, 1)) {
		if q.enough == 0 {
			return Move{Wait: askGap - lasted}
		}
		return Move{Wait: min(due.Sub(now), longestInquiry-lasted)}
	}
	q.askedAt, q.pause = now, pause(q.rand, lasted/time.Duration(len(open)))
	next.running++
	next.asks++
	q.running++
	return Move{Dial: next.addr}
}

// failures has the addresses that have not answered.
func (q *Inquiry) failures() failures {
	failed := failures{}
	for _, s := range q.sources {
		if s.answer == nil {
			failed[s.addr] = s.failure
		}
	}
	return failed
}

// Refusal says why the key cannot be sent yet.
func (q *Inquiry) Refusal() error {
	i := slices.IndexFunc(q.sources, func(s *source) bool { return s.answer != nil })
	if i < 0 {
		return q.failures().summary()
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the key was not sent, since too few addresses say which certificates are revoked (%v); "+
		"if you know that %s is sound, give only that address", q.failures(), q.sources[i].addr)
}

// Inquired takes what an inquiry has found, so that the client's first handshake is with the door that it keeps.
func (f *Finder) Inquired(q *Inquiry) {
	revoked := q.Revoked()
	f.config.revoked.learn(&pb.Revocations{Revoked: revoked})
	f.locked(func(now clock.Instant) {
		for _, s := range q.sources {
			if b := s.answer; b != nil && b.Current && b.Cluster() == f.cluster && !slices.Contains(revoked, b.Signer) {
				f.plan.learn(b.Welcome, now)
				f.plan.spared = b.Welcome.GetSpared()
				break
			}
		}
		for _, s := range q.sources {
			if s.answer == nil && s.asks > 0 && q.enough > 0 && (s.running == 0 || q.crowd() < askGap) {
				f.plan.eject(s.addr, now)
			}
		}
	})
}
