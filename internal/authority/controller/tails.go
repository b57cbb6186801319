package controller

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// tellTails lets a node learn which of the events that lost entries trimmed are ones that the log still counts.
func (c *Controller) tellTails(ctx context.Context, n *Node) {
	clock.Every(ctx, c.cfg.Clock, UpkeepPause, func() {
		c.eachSet(n, func(s *RaftView, set wire.SetID, _ bool) {
			tails := storage.Tails{Of: func(id wire.ShardID) storage.StreamTail { return c.streamTail(set, id) }}
			applied, err := c.server.ViewAs(s, func(m *state.Machine) error {
				if m.Version() >= storage.ElsewhereSince {
					tails.CutAtOthers = func(claims storage.Claims) error { return c.cutAtOthers(ctx, s, set, claims) }
				}
				return nil
			})
			if err == nil {
				_ = n.TellTails(ctx, set, applied, tails) // or else the node asks again
			}
		})
	})
}

func (c *Controller) streamTail(set wire.SetID, id wire.ShardID) (tail storage.StreamTail) {
	m, _ := c.server.RLock()
	defer c.server.RUnlock()
	if int(id) >= m.Shards() {
		return tail
	}
	_, tail.Next = m.Bounds(id)
	tail.LastAppend = m.LastAppend(id)
	tail.Moved = m.LastOutside(id, set, tail.LastAppend)
	return tail
}

// cutAtOthers ends each of a set's claims at the first of its numbers that another set holds.
func (c *Controller) cutAtOthers(ctx context.Context, s *RaftView, set wire.SetID, claims storage.Claims) error {
	var others []query.Source
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		others = slices.DeleteFunc(query.AllSources(m), func(src query.Source) bool {
			return src.Set == set || !slices.ContainsFunc(claims.Spans, func(span run.Span) bool { return mayHave(m, span.Shard, src.Set, claims.After) })
		})
		return nil
	}); err != nil {
		return err
	}
	for _, src := range others {
		if err := c.cutAtSet(ctx, src, claims); err != nil {
			return err
		}
	}
	return nil
}

// mayHave reports whether a set may have taken events of a stream after a log index.
func mayHave(m *state.Machine, id wire.ShardID, set wire.SetID, after uint64) bool {
	return int(id) < m.Shards() && slices.ContainsFunc(m.Stays(id), func(stay state.Stay) bool {
		return stay.Set == set && stay.Through > after && stay.After < m.LastAppend(id)
	})
}

// cutAtSet needs a node that has all of the set's history since, or else every node.
func (c *Controller) cutAtSet(ctx context.Context, src query.Source, claims storage.Claims) (failure error) {
	for _, m := range sets.Nodes(src.State) {
		if whole, err := c.salvager(m).CutAtHeld(ctx, src.Set, src.At, claims); err != nil {
			failure = err
		} else if whole {
			return nil
		}
	}
	return failure
}
