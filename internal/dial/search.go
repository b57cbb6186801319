package dial

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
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
	refusable bool // a round that meets a refusal, and no welcome, ends the search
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
		round    = s.addrs()
		untried  = round
		failures = map[string]error{}
		results  = make(chan attempt)
		due      = make(chan struct{}, 1)
		turn     = turns // nil while the next attempt is not due
		gap      = firstGap
		running  int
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
			if doorAt(addr).atWorkFor(s.finder.config.Clock.Now()) > 0 {
				wait = max(wait, busyPatience)
			}
			timer.Reset(wait - rand.N(wait/4))
		case a := <-results:
			if a.err == nil {
				return a.conn, nil
			}
			running--
			failures[a.addr] = a.err
			allFailed := !slices.ContainsFunc(round, func(addr string) bool { return failures[addr] == nil })
			_, unreached := errors.AsType[dialError](a.err)
			switch refusal := refusalAmong(failures); {
			case refusal != nil && (s.once && pb.CodeOf(refusal) == pb.Code_CODE_UNAUTHENTICATED || allFailed && (s.once || s.refusable)):
				return nil, refusal
			case s.once && running == 0 && len(untried) == 0:
				return nil, unreachable(failures)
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
	select {
	case results <- attempt{addr, conn, err}:
	case <-ctx.Done():
		if conn != nil {
			conn.Close()
		}
	}
}

func (s search) open(ctx context.Context, addr string) (*Conn, error) {
	open := func() (*Conn, error) { return s.finder.open(ctx, addr, s.needLeader) }
	if !s.optional {
		return open()
	}
	if addr != s.from {
		if err := s.finder.bearWith(ctx, doorAt(addr).shunFor); err != nil {
			return nil, err
		}
	}
	return doorAt(addr).pass(ctx, open)
}

// refusalAmong returns a door's answer that trying again cannot change, if there is one.
func refusalAmong(failures map[string]error) error {
	for _, addr := range slices.Sorted(maps.Keys(failures)) {
		switch err := failures[addr]; pb.CodeOf(err) {
		case pb.Code_CODE_UNAUTHENTICATED, pb.Code_CODE_WRONG_CLUSTER, pb.Code_CODE_UNSUPPORTED_VERSION:
			return fmt.Errorf("the door at %s refused this client: %w", addr, err)
		}
	}
	return nil
}

func unreachable(failures map[string]error) error {
	var each []string
	for _, addr := range slices.Sorted(maps.Keys(failures)) {
		err := failures[addr]
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
			err = op.Err // the rest repeats the address
		}
		each = append(each, fmt.Sprintf("%s: %v", addr, err))
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"cannot reach a Driftproof cluster (%s); start one with `driftproof dev`, or set DRIFTPROOF_ADDR to its address", strings.Join(each, "; "))
}
