package controller

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
)

// trialsAtOnce bounds the work that the guards of rules put on the storage nodes.
const trialsAtOnce = 2

// Try runs a sweep that commits nothing, and returns the number below which it would trim each stream. Any server can.
func (c *Controller) Try(ctx context.Context, t query.Trial) ([]wire.Seq, error) {
	select {
	case c.trials <- struct{}{}:
		defer func() { <-c.trials }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	trims := make([]wire.Seq, len(t.Streams))
	s := &sweep{retention: &retention{Controller: c, rules: t.Rules}, ctx: ctx, only: t.Streams}
	s.Retention = storage.Retention{Streams: len(trims), Now: t.Now, First: c.server.FirstKept, Trim: func(id wire.ShardID, before wire.Seq) error {
		s.batching.Lock()
		defer s.batching.Unlock()
		if int(id) < len(trims) { // the id comes from another node
			trims[id] = max(trims[id], before)
		}
		return nil
	}}
	if _, err := c.server.ViewAs(c.server.Raft(), func(m *state.Machine) error {
		s.sources = query.AllSources(m)
		return nil
	}); err != nil {
		return nil, err
	}
	s.asked = slices.DeleteFunc(slices.Clone(s.sources), func(src query.Source) bool { return !t.Sets[src.Set] })
	err := s.eachSource(func(src query.Source) error {
		if t.BySize {
			return s.bySize(src.Set)
		}
		return s.expire(src.Set, s.limits(src.Set, func(m *state.Machine, id wire.ShardID) storage.Limit {
			return storage.Limit{Age: m.RetentionAmong(t.Rules, id).MaxAge()}
		}))
	})
	if t.BySize && len(s.asked) > 1 {
		err = errors.Join(err, s.acrossSets())
	}
	return trims, err
}
