package dial

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A client that has had no door for unheardFor may have missed a revocation. A bulletin serves it for as long.
	unheardFor = time.Second
	// A client that has not run for pausedFor may have had no door for all that time.
	pausedFor = 30 * time.Second
	// It asks one more door after each askAgainGap, and goes on with no answer after mostAskedAgain gaps, since its leases are running.
	// The gap shrinks with a short lease, of which the wait takes at most a sixth.
	askAgainGap, mostAskedAgain = 150 * time.Millisecond, 4
)

var errUnvouched = errors.New("the key was not sent, since no other door has said which certificates are revoked")

// Runs follows every input to a running client, so that a gap shows a pause.
func (f *Finder) Runs() {
	now := f.config.Clock.Now()
	if last := clock.Instant(f.ranAt.Swap(int64(now))); last != 0 && now.Sub(last) >= pausedFor {
		f.locked(func(clock.Instant) { f.wokeAt = now })
	}
}

// askAgain gets a running client another door's bulletin before its key goes to addr, if it may have missed a revocation. It fails
// only if another door is known to have more to tell. See journal/asking-before-the-key.md.
func (f *Finder) askAgain(ctx context.Context, addr string) error {
	clk, began := f.config.Clock, f.config.Clock.Now()
	others, must := f.doorsToAskAgain(addr)
	gap := askAgainGap
	if lease := f.config.Lease; lease > 0 {
		gap = min(gap, lease/6/mostAskedAgain)
	}
	asked, running, told, due := 0, 0, false, began
	next := func(now clock.Instant) Move {
		switch lasted := now.Sub(began); {
		case told, !must && lasted >= mostAskedAgain*gap:
			return Move{Over: true}
		case asked < len(others) && (running == 0 || now >= due):
			asked, running, due = asked+1, running+1, now.Add(gap)
			return Move{Dial: others[asked-1]}
		case running > 0:
			return Move{Wait: gap}
		case must:
			return Move{Over: true, Err: errUnvouched}
		}
		return Move{Over: true}
	}
	if len(others) == 0 {
		return nil
	}
	return follow(ctx, clk, next, func(ctx context.Context, other string, tell func(func()) bool) {
		go func() {
			b, err := f.config.ask(ctx, clk, other, true)
			tell(func() {
				if running--; err != nil || f.config.revoked.checkNew(b.Signer) != nil || b.Signer != "" && b.Cluster() != f.Cluster() {
					return
				}
				if f.config.revoked.learn(&pb.Revocations{Revoked: b.Welcome.GetRevocations().GetRevoked()}); b.Current {
					told = true
					f.locked(func(clock.Instant) { f.bulletinAt, f.bulletinFrom = began, other })
				}
			})
		}()
	})
}

// doorsToAskAgain returns none if the client is up to date. must says that one of them has sent a notice which may be incomplete.
func (f *Finder) doorsToAskAgain(addr string) (others []string, must bool) {
	if !f.config.usesTLS() {
		return nil, false
	}
	unheard := false
	f.locked(func(now clock.Instant) {
		if f.bulletinFrom != "" && f.bulletinFrom != addr && now.Sub(f.bulletinAt) < unheardFor {
			return
		}
		unheard = f.plan.goal == anyDoor && (now.Sub(f.plan.arose) >= unheardFor || f.wokeAt != 0 && now.Sub(f.wokeAt) < pausedFor)
		for from, at := range f.cutNotices {
			must = must || from != addr && now.Sub(at) < suspectedFor
		}
	})
	if !unheard && !must {
		return nil, false
	}
	// Servers are seldom revoked, but a client may reach only gateways.
	servers, gateways := f.Known()
	isOwn := func(other string) bool { return other == addr }
	servers, gateways = slices.DeleteFunc(servers, isOwn), slices.DeleteFunc(gateways, isOwn)
	first, second := min(len(servers), 2), min(len(gateways), 1)
	others = slices.Concat(servers[:first], gateways[:second], servers[first:], gateways[second:])
	if !must {
		others = others[:min(len(others), mostAskedAgain)]
	}
	return others, must
}
