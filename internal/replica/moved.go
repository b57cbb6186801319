package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/wire"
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

// hasMoved reports whether more than one set may hold a stream. The caller holds r.mu.
func hasMoved(m *state.Machine, id wire.ShardID) bool {
	return m.SetCount() > 1 && len(m.Holders(id)) > 1
}

// expireSets applies the rules to each set, and then the size limits across the sets. One that
// does not answer only makes streams seem smaller.
func (r *Replica) expireSets(ctx context.Context, sources []source, rules storage.Retention) {
	all := stretches{}
	for _, src := range sources {
		var own stretches
		err := r.ask(ctx, src, false, func(h storage.History) error {
			own = stretches{}
			rules.Holds = func(id wire.ShardID, first, end wire.Seq, bytes uint64) error {
				own[id] = append(own[id], stretch{src.set, first, end, bytes})
				return nil
			}
			return h.Expire(ctx, src.at, rules)
		})
		for id, list := range own {
			if err == nil {
				all[id] = append(all[id], list...)
			}
		}
	}
	type share struct {
		bytes uint64   // of the limit, for one set
		end   wire.Seq // of the stretch in which it falls
	}
	shares := make([]map[wire.ShardID]share, len(sources))
	for id, list := range all {
		limit := rules.Limit(id).Bytes
		switch last, elsewhere, found := overflow(list, limit); {
		case !found || elsewhere == 0 || limit == 0: // with none elsewhere, the set has seen to it
		case elsewhere == limit:
			_ = rules.Trim(id, last.end) // or else the next sweep does
		default:
			if shares[last.set] == nil {
				shares[last.set] = map[wire.ShardID]share{}
			}
			shares[last.set][id] = share{limit - elsewhere, last.end}
		}
	}
	for set, own := range shares {
		if len(own) == 0 {
			continue
		}
		exact := storage.Retention{First: rules.First, Now: rules.Now, BySize: true,
			Limit: func(id wire.ShardID) storage.Limit { return storage.Limit{Bytes: own[id].bytes} },
			// The set may have grown since, and its newer events do not have all those other bytes after them.
			Trim: func(id wire.ShardID, before wire.Seq) error { return rules.Trim(id, min(before, own[id].end)) }}
		_ = r.ask(ctx, sources[set], false, func(h storage.History) error { return h.Expire(ctx, sources[set].at, exact) })
	}
}
