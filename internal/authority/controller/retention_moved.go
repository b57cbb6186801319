package controller

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
)

// A stream whose slot has moved lies in several sets, and its size limit is for all of it. So each set says
// what it holds of such streams, and the set in which the limit falls is then asked for the exact event.

// stretch is consecutive events of a stream in one set.
type stretch struct {
	set        wire.SetID
	first, end wire.Seq
	bytes      uint64
}

// stretches are by stream.
type stretches map[wire.ShardID][]stretch

// overflow returns the newest stretch that does not wholly fit a limit, and how many newer bytes other sets have.
func overflow(list []stretch, limit uint64) (last stretch, elsewhere uint64, found bool) {
	slices.SortFunc(list, func(a, b stretch) int { return cmp.Compare(b.first, a.first) })
	var total uint64
	for i, s := range list {
		if total += s.bytes; total <= limit {
			continue
		}
		for _, newer := range list[:i] {
			if newer.set != s.set {
				elsewhere += newer.bytes
			}
		}
		return s, elsewhere, true
	}
	return stretch{}, 0, false
}

// acrossSets applies the size limits of the streams that lie in several sets. A set that does not answer only makes streams seem smaller.
func (s *sweep) acrossSets() error {
	if !slices.ContainsFunc(s.sources, func(src query.Source) bool { return s.hasGrown(src.Set) }) {
		return nil
	}
	bySet := make([]stretches, len(s.sources))
	failure := s.eachSource(func(src query.Source) error {
		rules := s.limits(src.Set, func(m *state.Machine, id wire.ShardID) storage.Limit {
			if bytes := s.sizeOf(m, id); bytes > 0 && len(m.Holders(id)) > 1 {
				return storage.Limit{Bytes: bytes, Moved: true}
			}
			return storage.Limit{}
		})
		return s.Nodes.Ask(s.ctx, src, false, func(h storage.History) error {
			own := stretches{} // each node that is asked tells of them all
			rules.Holds = func(id wire.ShardID, first, end wire.Seq, bytes uint64) error {
				own[id] = append(own[id], stretch{src.Set, first, end, bytes})
				return nil
			}
			err := h.Expire(s.ctx, src.At, rules)
			if err == nil {
				bySet[src.Set] = own
			}
			return err
		})
	})
	shares := s.shareLimits(bySet)
	return errors.Join(failure, s.eachSource(func(src query.Source) error {
		own, exact := shares[src.Set], s.Retention
		if len(own) == 0 {
			return nil
		}
		exact.Limit = func(id wire.ShardID) storage.Limit { return own[id].limit }
		// The set may have grown since, and its newer events do not have all those other bytes after them.
		exact.Trim = func(id wire.ShardID, before wire.Seq) error { return s.Trim(id, min(before, own[id].end)) }
		return s.expire(src.Set, exact)
	}))
}

// eachSource works on all sets at once.
func (s *sweep) eachSource(work func(query.Source) error) error {
	var all errgroup.Group
	for _, src := range s.asked {
		all.Go(func() error { return work(src) })
	}
	return all.Wait()
}

// limitShare is the part of a stream's size limit that is left for the set in which it falls.
type limitShare struct {
	limit storage.Limit
	end   wire.Seq // of the stretch in which it falls
}

// shareLimits returns, by set, the streams whose limits fall there because of their newer bytes in other sets.
func (s *sweep) shareLimits(bySet []stretches) []map[wire.ShardID]limitShare {
	all, shares := stretches{}, make([]map[wire.ShardID]limitShare, len(bySet))
	for set, own := range bySet {
		shares[set] = map[wire.ShardID]limitShare{}
		for id, list := range own {
			all[id] = append(all[id], list...)
		}
	}
	for id, list := range all {
		m, _ := s.server.RLock()
		limit := m.RetentionAmong(s.rules, id).GetMaxBytes()
		s.server.RUnlock()
		// With none elsewhere, the set has seen to it. A share of 0 would mean no limit, so it is given as under 1.
		if last, elsewhere, found := overflow(list, limit); found && elsewhere > 0 {
			shares[last.set][id] = limitShare{storage.Limit{Bytes: max(limit-elsewhere, 1), Under: limit == elsewhere}, last.end}
		}
	}
	return shares
}
