package query

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

func TestAGroupOfManySharesLeavesAReaderHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shares, reads = 32, 10
		clk, blocked := new(clock.Manual), make(chan struct{})
		r := New(Config{Clock: clk, Cores: 1}, nil, nil)
		var all sync.WaitGroup
		run := func(call Call, work func()) {
			call.Readers, call.ctx = r, t.Context()
			all.Go(func() {
				_ = call.InTurn(0, func(context.Context) error {
					work()
					clk.Advance(time.Millisecond)
					return nil
				})
			})
			synctest.Wait()
		}
		run(Call{}, func() { <-blocked })
		var pages, pagesBeforeLastRead int
		for share := range uint64(shares) {
			run(Call{caller: 2 + share, ofGroup: "billing"}, func() { pages++ })
		}
		for range reads {
			run(Call{caller: 1}, func() { pagesBeforeLastRead = pages })
		}
		close(blocked)
		if all.Wait(); pagesBeforeLastRead > reads {
			t.Errorf("%d reads waited for %d of the group's pages", reads, pagesBeforeLastRead)
		}
	})
}

func TestAGroupFarBehindGetsHalfOfTheTimeBesideReadersOfHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, pagesEach = 5, 60
		clk, blocked := new(clock.Manual), make(chan struct{})
		r := New(Config{Clock: clk, Cores: 1}, nil, nil)
		var all sync.WaitGroup
		var order []string
		run := func(call Call) {
			call.Readers, call.ctx, call.class = r, t.Context(), turns.OfFeed(time.Minute)
			all.Go(func() {
				_ = call.InTurn(0, func(context.Context) error {
					<-blocked
					order = append(order, call.ofGroup)
					clk.Advance(time.Millisecond)
					return nil
				})
			})
			synctest.Wait()
		}
		for range pagesEach {
			run(Call{ofGroup: "billing"})
			for reader := range uint64(readers) {
				run(Call{caller: 1 + reader})
			}
		}
		close(blocked)
		all.Wait()
		if got := strings.Count(strings.Join(order[:pagesEach], ""), "billing"); got < pagesEach*2/5 || got > pagesEach*3/5 {
			t.Errorf("the group got %d of the first %d pages", got, pagesEach)
		}
	})
}
