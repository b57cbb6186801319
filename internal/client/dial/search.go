package dial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// firstGap is how long an attempt has to itself before the next address is tried beside it.
const firstGap = 250 * time.Millisecond

var errUnlisted, errNoAnswer = errors.New(string(Unlisted)), errors.New("no answer")

// A search tries addresses in rounds. It does not wait for an attempt to time out before it
// starts the next, so an unreachable door costs it one gap, and a slow one can still win. A door that
// took the connection and has yet to answer may be paused, but is more likely busy with the handshakes
// of a whole fleet. The gate gives it longer.
type search struct {
	finder *Finder
	addrs  func() []string // for the next round

	once      bool // there is one round
	refusable bool // it ends if the cluster refuses the key, or has been replaced
	// slow spaces out the handshakes: only an attempt that reached no door brings the next one forward.
	slow bool
	from string // the door that the client has

	needLeader, needListed   bool
	timeout, gap, longestGap time.Duration
}

type attempt struct {
	addr  string
	conn  *Conn
	err   error
	began clock.Instant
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
		gap     = s.gap
		dueAt   clock.Instant // of the attempt that is to go beside the last, or 0
		foreign = strangers{}
	)
	timer := s.finder.config.Clock.AfterFunc(time.Hour, due.Ring)
	defer timer.Stop()
	next := func() {
		if len(untried) == 0 {
			return
		}
		if wait := s.finder.gate.shutFor(s.finder.config.Clock.Now()); wait > 0 {
			dueAt = 0
			timer.Reset(wait)
			return
		}
		addr := untried[0]
		go s.try(ctx, addr, results)
		if untried = untried[1:]; s.slow {
			gap = min(gap*3/2, s.longestGap)
		}
		wait := gap
		if s.slow && addr == s.from {
			wait = firstGap // it is the least likely to help, and must not double the wait for another
		}
		wait -= rand.N(wait / 4)
		dueAt = s.finder.config.Clock.Now().Add(wait)
		timer.Reset(wait)
	}
	next()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-due:
			// If this process is short of CPU, that is probably why the last attempt is slow too.
			if late := s.finder.config.Clock.Now().Sub(dueAt); dueAt != 0 && late > 0 {
				dueAt = 0
				timer.Reset(min(tripsToWait*late, s.timeout))
				continue
			}
			if len(untried) == 0 && !s.once {
				round = s.addrs()
				untried, gap = round, min(2*gap, s.longestGap)
			}
			next()
		case a := <-results:
			if errors.Is(a.err, errNoTurn) {
				untried = append([]string{a.addr}, untried...)
				next()
				continue
			}
			if !s.once {
				s.finder.noteAttempt(a.addr, a.err)
			}
			if a.err == nil {
				return a.conn, nil
			}
			failed[a.addr] = a.err
			foreign.note(a, s.finder.config.Clock.Now())
			allFailed := !slices.ContainsFunc(round, func(addr string) bool { return failed[addr] == nil })
			_, unreached := errors.AsType[dialError](a.err)
			switch badKey := failed.refusal(refusesKey); {
			case s.once && (allFailed || badKey != nil && (s.finder.Cluster() != "" || failed.most(round, refusesKey))):
				return nil, failed.summary()
			case s.refusable && allFailed && badKey != nil:
				return nil, badKey
			case s.refusable && allFailed && foreign.haveTaken(s.finder.serverAddrs()):
				return nil, failed.refusal(isForeign)
			case errors.Is(a.err, errNoAnswer): // the next attempt has long begun, and one more for each would speed up the search
			case !s.slow || unreached:
				next()
			}
		}
	}
}

func (s search) try(ctx context.Context, addr string, results chan<- attempt) {
	patient, cancel := clock.WithTimeout(ctx, s.finder.config.Clock, s.timeout)
	defer cancel()
	clk := s.finder.config.Clock
	began := clk.Now()
	conn, err := s.finder.open(patient, addr, s.needLeader, true)
	if err == nil && s.needListed && s.finder.faultWith(conn.welcome) != "" {
		conn.Close()
		conn, err = nil, errUnlisted
	}
	_, unreached := errors.AsType[dialError](err)
	switch {
	case errors.Is(err, errNarrow):
		err = fmt.Errorf("%w within %v: %w", errNoAnswer, s.timeout, err)
	case err != nil && patient.Err() != nil:
		err = fmt.Errorf("%w within %v", errNoAnswer, s.timeout)
	case !unreached && !errors.Is(err, errNoTurn):
		s.finder.gate.answered(clk.Now(), clk.Now().Sub(began), err == nil)
	}
	deliver(ctx, results, attempt{addr, conn, err, began})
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
