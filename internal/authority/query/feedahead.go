package query

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A feed that is behind would wait in turn for the storage node, for the server and for two transfers. So the server
// fetches its next pages ahead, each as soon as it has the heads of the one before. That is the set's history
// as it is stored, which never changes. Trims, limits and the caller's key are applied only when the feed asks.
// journal/reading-roofline.md has the figures.
const (
	aheadOfAFeed, maxAhead = 2, 96
	aheadFor               = time.Second
)

// aheadKey has all that decides which events a fetched page holds.
type aheadKey struct {
	epoch       uint64
	set         wire.SetID
	from        place
	share       storage.Share
	prefix      prefix.Prefix
	subject     string
	refs, fresh bool
}

type pageAhead struct {
	ctx    context.Context
	cancel context.CancelFunc
	goal   uint64
	// fetched is set before done is closed, or stays nil after a failure. The feed meets that again by itself.
	done    chan struct{}
	fetched *storage.Fetched
}

type pagesAhead struct {
	mu    sync.Mutex
	byKey map[aheadKey]*pageAhead
}

func (f *feedPage) aheadKey(set wire.SetID, query storage.PageQuery) aheadKey {
	return aheadKey{f.log.Epochs.ID(), set, placeOf(query.From), query.Share, f.prefix, query.Subject, query.Refs, query.Fresh}
}

// fetchAhead sees to it that so many pages from a place on are fetched, unless too many wait already.
func (r *Readers) fetchAhead(key aheadKey, src Source, query storage.PageQuery, from *pb.FeedPlace, pages int) {
	if from.GetAfter() >= query.Goal || from.GetThrough() > query.Goal {
		return
	}
	key.from, query.From = placeOf(from), from
	p, isNew := r.ahead.add(r.server.UnderLeader(), key, query.Goal)
	if isNew {
		go func() {
			r.fetchInto(p, src, query)
			_ = clock.Sleep(p.ctx, r.cfg.Clock, aheadFor)
			r.ahead.drop(key, p)
		}()
	}
	if p != nil && pages > 1 {
		go func() {
			select {
			case <-p.done:
				if p.fetched != nil {
					src := src // the other goroutine reads it
					src.Prefer = p.fetched.RunHolder()
					r.fetchAhead(key, src, query, p.fetched.Place, pages-1)
				}
			case <-p.ctx.Done():
			}
		}()
	}
}

func (r *Readers) fetchInto(p *pageAhead, src Source, query storage.PageQuery) {
	defer close(p.done)
	src.Hurry = true
	_ = r.nodes.Ask(p.ctx, src, false, func(h storage.History) (err error) {
		if fetcher, ok := h.(storage.Fetcher); ok {
			var fetched *storage.Fetched
			if fetched, err = fetcher.Fetch(p.ctx, src.At, query); err == nil {
				p.fetched = fetched
			}
		}
		return err
	})
}

// add returns the page with a key, or nil if there is none and no room for one.
func (all *pagesAhead) add(ctx context.Context, key aheadKey, goal uint64) (_ *pageAhead, isNew bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.byKey[key]; p != nil || len(all.byKey) >= maxAhead {
		return p, false
	}
	if all.byKey == nil {
		all.byKey = map[aheadKey]*pageAhead{}
	}
	p := &pageAhead{goal: goal, done: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(ctx)
	all.byKey[key] = p
	return p, true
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
