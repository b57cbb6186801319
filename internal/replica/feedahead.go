package replica

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/wire"
)

// A feed that is behind would wait in turn for the storage node, for the server and for two transfers. So the server
// fetches its next page from the node at once. That is the set's history as it is stored, which never changes. Trims,
// limits and the caller's key are applied only when the feed asks. journal/reading-roofline.md has the figures.
const (
	mostAhead = 64
	aheadFor  = time.Second
)

// aheadKey has all that decides which events a fetched page holds.
type aheadKey struct {
	set    wire.SetID
	from   place
	goal   uint64
	share  storage.Share
	prefix string
}

type pageAhead struct {
	ctx     context.Context // ends when the leader changes, since a vouch can change history
	cancel  context.CancelFunc
	done    chan struct{}
	fetched *storage.Fetched // nil after a failure, which the feed then meets by itself
}

type pagesAhead struct {
	mu    sync.Mutex
	byKey map[aheadKey]*pageAhead
}

func (f *feedPage) aheadKey(set wire.SetID, query storage.PageQuery) aheadKey {
	return aheadKey{set, placeOf(query.From), query.Goal, query.Share, f.prefix.String()}
}

// fetchAhead starts to fetch a page, unless too many wait already.
func (r *Replica) fetchAhead(key aheadKey, src source, query storage.PageQuery) {
	all := &r.ahead
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.byKey) >= mostAhead || all.byKey[key] != nil {
		return
	}
	if all.byKey == nil {
		all.byKey = map[aheadKey]*pageAhead{}
	}
	ctx, cancel := context.WithCancel(r.standing.Load().ctx)
	p := &pageAhead{ctx: ctx, cancel: cancel, done: make(chan struct{})}
	all.byKey[key] = p
	go func() {
		_ = clock.Sleep(ctx, r.cfg.Clock, aheadFor)
		all.drop(key, p)
	}()
	go func() {
		defer close(p.done)
		_ = r.ask(ctx, src, false, func(h storage.History) (err error) {
			if fetcher, ok := h.(storage.Fetcher); ok {
				p.fetched, err = fetcher.Fetch(ctx, src.at, query)
			}
			return err
		})
	}()
}

// drop gives up a page, unless a feed has taken it.
func (all *pagesAhead) drop(key aheadKey, p *pageAhead) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byKey[key] == p {
		delete(all.byKey, key)
		p.cancel()
	}
}

// take removes a page, if there is one.
func (all *pagesAhead) take(key aheadKey) *pageAhead {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byKey[key]
	delete(all.byKey, key)
	return p
}
