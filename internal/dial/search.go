package dial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

// firstGap is how long an attempt has to itself before the next address is tried beside it.
const firstGap = 250 * time.Millisecond

// longestHedge is the longest gap that unanswered attempts can cause.
const longestHedge = 2 * time.Second

// turns spaces out the attempts of a process that has thousands of clients. An attempt keeps its
// turn until it ends, or for firstGap.
var turns = make(chan struct{}, 128)

var errUnlisted = errors.New(string(Unlisted))

// A search tries addresses in rounds. It does not wait for an attempt to time out before it
// starts the next, so a paused door costs it one gap, and a slow one can still win. But several
// silent doors are more likely busy than paused, so the gap doubles with each unanswered attempt.
type search struct {
	finder *Finder
	addrs  func() []string // for the next round

	once      bool // there is one round
	optional  bool // the client still has a connection
	refusable bool // it ends if the cluster refuses the key, or has been replaced
	// slow spaces out the handshakes: only an attempt that reached no door brings the next one forward.
	slow bool
	from string // the door that the client has

	needLeader, needListed bool
	patience, longestGap   time.Duration
}

type attempt struct {
	addr string
	conn *Conn
	err  error
}

func (s search) run(ctx context.Context) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		round   = s.addrs()
		untried = round
		failed  = failures{}
		results = make(chan attempt)
		due     = make(chan struct{}, 1)
		turn    = turns // nil while the next attempt is not due
		gap     = firstGap
		running int
		homely  = s.finder.config.Clock.Now() // when most servers' addresses were last not strangers
	)
	timer := s.finder.config.Clock.AfterFunc(time.Hour, func() {
		select {
		case due <- struct{}{}:
		default:
		}
	})
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-due:
			if len(untried) == 0 && !s.once {
				round = s.addrs()
				untried, gap = round, min(2*gap, s.longestGap)
			}
			if len(untried) > 0 {
				turn = turns
			}
		case turn <- struct{}{}:
			addr := untried[0]
			go s.try(ctx, addr, results)
			untried, turn, running = untried[1:], nil, running+1
			if s.slow {
				gap = min(gap*3/2, s.longestGap)
			}
			wait := gap
			if s.slow && len(untried) > 0 && untried[0] == s.from {
				wait = firstGap // it is the least likely to help, and must not double the wait for another
			}
			if !s.once {
				wait = max(wait, min(firstGap<<min(running-1, 8), longestHedge))
			}
			if s.finder.doorAt(addr).atWorkFor(s.finder.config.Clock.Now()) > 0 {
				wait = max(wait, busyPatience)
			}
			timer.Reset(wait - rand.N(wait/4))
		case a := <-results:
			if !s.once {
				s.finder.noteAttempt(a.addr, a.err)
			}
			if a.err == nil {
				return a.conn, nil
			}
			running--
			now, homes := s.finder.config.Clock.Now(), s.finder.homes()
			wasTaken := failed.most(homes, isStranger)
			failed[a.addr] = a.err
			if !wasTaken || !failed.most(homes, isStranger) || now < homely {
				homely = now
			}
			allFailed := !slices.ContainsFunc(round, func(addr string) bool { return failed[addr] == nil })
			_, unreached := errors.AsType[dialError](a.err)
			switch badKey := failed.refusal(refusesKey); {
			case s.once && (allFailed || badKey != nil && (s.finder.Cluster() != "" || failed.most(round, refusesKey))):
				return nil, failed.summary()
			case s.refusable && allFailed && badKey != nil:
				return nil, badKey
			case s.refusable && allFailed && now.Sub(homely) >= replacedAfter:
				return nil, failed.refusal(isStranger)
			case len(untried) > 0 && (!s.slow || unreached):
				turn = turns
			}
		}
	}
}

func (s search) try(ctx context.Context, addr string, results chan<- attempt) {
	clk := s.finder.config.Clock
	endTurn := sync.OnceFunc(func() { <-turns })
	defer clk.AfterFunc(firstGap, endTurn).Stop()
	defer endTurn()

	patient, cancel := clock.WithTimeout(ctx, clk, s.patience)
	defer cancel()
	conn, err := s.open(patient, addr)
	switch {
	case err != nil && patient.Err() != nil:
		err = fmt.Errorf("no answer within %v", s.patience)
	case err == nil && s.needListed && !s.finder.listed(conn.welcome):
		conn.Close()
		conn, err = nil, errUnlisted
	}
	deliver(ctx, results, attempt{addr, conn, err})
}

// deliver closes a connection that nobody waits for any more.
func deliver(ctx context.Context, results chan<- attempt, a attempt) {
	select {
	case results <- a:
	case <-ctx.Done():
		if a.conn != nil {
			a.conn.Close()
		}
	}
}

func (s search) open(ctx context.Context, addr string) (*Conn, error) {
	open := func() (*Conn, error) { return s.finder.open(ctx, addr, s.needLeader) }
	if !s.optional {
		return open()
	}
	if addr != s.from {
		if err := s.finder.bearWith(ctx, s.finder.doorAt(addr).shunFor); err != nil {
			return nil, err
		}
	}
	return s.finder.doorAt(addr).pass(ctx, open)
}
