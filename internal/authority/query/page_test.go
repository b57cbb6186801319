package query

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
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
