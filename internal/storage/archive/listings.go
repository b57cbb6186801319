package archive

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A large archive may need minutes for a listing, and must get them, or the listing would never end. So one that hangs fails late,
// and CheckListings tells of it meanwhile.
const listingTimeout = 10 * callTimeout

// listing is a call that may make many requests.
type listing struct {
	clock clock.Clock
	// answeredAt is the clock.Instant at which it began, or at which the last of them succeeded.
	answeredAt atomic.Int64
}

type listingKey struct{}

func noteAnswered(ctx context.Context) {
	if l, ok := ctx.Value(listingKey{}).(*listing); ok {
		l.answeredAt.Store(int64(l.clock.Now()))
	}
}

func (a *Archive) callInPages(ctx context.Context, what string, f func(context.Context) error) error {
	l := &listing{clock: a.clock}
	ctx = context.WithValue(ctx, listingKey{}, l)
	noteAnswered(ctx)
	a.listings.Store(l, nil)
	defer a.listings.Delete(l)
	return a.call(ctx, what, quickTries, listingTimeout, f)
}

// CheckListings fails while a listing has waited longer for an answer than any other request may. It never blocks.
func (a *Archive) CheckListings() error {
	for l := range a.listings.Range {
		if a.clock.Now().Sub(clock.Instant(l.(*listing).answeredAt.Load())) > callTimeout {
			return fmt.Errorf("object storage has not answered a listing for %v", callTimeout)
		}
	}
	return nil
}
