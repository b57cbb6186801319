package dial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/wake"
)

const (
	// firstGap is how long an attempt has to itself before the next address is tried beside it.
	firstGap = 250 * time.Millisecond
	// longestHedge is the longest gap that unanswered handshakes can cause.
	longestHedge = 4 * time.Second
)

var errUnlisted = errors.New(string(Unlisted))

// A search tries addresses in rounds. It does not wait for an attempt to time out before it
// starts the next, so an unreachable door costs it one gap, and a slow one can still win. A door that
// took the connection and has yet to answer may be paused, but is more likely busy with the handshakes
// of a whole fleet. It gets longer, and longer still when several doors do the same.
type search struct {
	finder *Finder
	addrs  func() []string // for the next round

	once      bool // there is one round
	refusable bool // it ends if the cluster refuses the key, or has been replaced
	// slow spaces out the handshakes: only an attempt that reached no door brings the next one forward.
	slow bool
	from string // the door that the client has

	needLeader, needListed bool
	patience, longestGap   time.Duration
	gap                    time.Duration // at first, if not firstGap
	firstHedge             time.Duration // 0 gives a door that took the connection no more than the gap
}

// hedge returns how long after an attempt the next must wait for the handshakes that are under way.
func (s search) hedge() time.Duration {
	greeting := s.finder.greeting.Load()
	if greeting == 0 {
		return 0
	}
	return min(s.firstHedge<<min(max(greeting-2, 0), 8), longestHedge)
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
		due     = wake.NewBell()
		gap     = cmp.Or(s.gap, firstGap)
		waited  time.Duration                 // from the latest attempt until timer fires
		homely  = s.finder.config.Clock.Now() // when most servers' addresses were last not strangers
	)
	timer := s.finder.config.Clock.AfterFunc(time.Hour, due.Ring)
	defer timer.Stop()
	next := func() {
		if len(untried) == 0 {
			return
		}
		addr := untried[0]
		go s.try(ctx, addr, results)
		if untried = untried[1:]; s.slow {
			gap = min(gap*3/2, s.longestGap)
		}
		if waited = gap; s.slow && addr == s.from {
			waited = firstGap // it is the least likely to help, and must not double the wait for another
		}
		timer.Reset(waited - rand.N(waited/4))
	}
	next()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-due:
			if more := s.hedge() - waited; more > 0 && (len(untried) > 0 || !s.once) {
				waited += more
				timer.Reset(more - rand.N(more/4+1))
				continue
			}
			if len(untried) == 0 && !s.once {
				round = s.addrs()
				untried, gap = round, min(2*gap, s.longestGap)
			}
			next()
		case a := <-results:
			if !s.once {
				s.finder.noteAttempt(a.addr, a.err)
			}
			if a.err == nil {
				return a.conn, nil
			}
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
			case !s.slow || unreached:
				next()
			}
		}
	}
}

func (s search) try(ctx context.Context, addr string, results chan<- attempt) {
	patient, cancel := clock.WithTimeout(ctx, s.finder.config.Clock, s.patience)
	defer cancel()
	conn, err := s.finder.open(patient, addr, s.needLeader)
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
