package query

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
	"github.com/driftproof/driftproof/internal/storage"
)

// This file keeps readers from waiting for a set that they can do without.

// ErrSilent answers a Source that is in a Hurry, if only silent nodes are left to ask.
var ErrSilent error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the nodes of a storage set do not answer")

// askEach puts a question to one set after another, until enough says so. It waits for silent nodes only after it has asked every
// set's others. It returns the last failure of a set that could not answer, or at once any other error.
func (a Call) askEach(ctx context.Context, sources []Source, enough func() bool, question func(Source, storage.History) error) (failure error) {
	first := len(sources)
	for i := 0; i < len(sources) && !enough(); i++ {
		src := sources[i]
		src.Hurry = first > 1 && i < first
		switch err := a.nodes.Ask(ctx, src, a.local, func(h storage.History) error { return question(src, h) }); {
		case errors.Is(err, ErrSilent):
			sources = append(slices.Clip(sources), src)
		case pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE:
			failure = err
		case err != nil:
			return err
		}
	}
	if enough() {
		return nil
	}
	return failure
}

// takeOrPass is take, except that it passes over a set that the feed can do without.
func (f *feedPage) takeOrPass(ctx context.Context, src Source, query storage.PageQuery) error {
	passed, err := f.askOrPass(src, query, func(src Source) error { return f.take(ctx, src, query) })
	if passed {
		f.at.At = place{After: f.at.To.Index, Milli: f.at.At.Milli}
	}
	return err
}

// askOrPass passes over a set that cannot answer if none of the query's streams has ever been there.
func (f *feedPage) askOrPass(src Source, query storage.PageQuery, ask func(Source) error) (passed bool, _ error) {
	src.Hurry = len(f.sources) > 1
	err := ask(src)
	switch {
	case !src.Hurry || pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE:
	case !f.needs(src.Set, query):
		return true, nil
	case errors.Is(err, ErrSilent):
		src.Hurry = false
		return false, ask(src)
	}
	return false, err
}

// needs reports whether a set may hold events of the feed's streams. It says so too if there are too many streams to go through.
func (f *feedPage) needs(set wire.SetID, query storage.PageQuery) (needed bool) {
	ranges := query.Ranges
	if ranges == nil {
		f.server.Peek(func(m *state.Machine) { ranges = []wire.ShardID{0, wire.ShardID(m.Shards())} })
	}
	var name []byte
	budget := namesIfBehind
	for pair := range slices.Chunk(ranges, 2) {
		for id := pair[0]; id < pair[1] && !needed; budget -= int(min(namesAtOnce, pair[1]-pair[0])) {
			f.server.Peek(func(m *state.Machine) {
				needed = budget <= 0 || f.memoryOf(m) != f.memory // another machine may have other streams
				for end := id + min(pair[1]-id, namesAtOnce); id < end && !needed; id++ {
					if query.Share.Has(id) {
						name = m.AppendName(name[:0], id)
						needed = prefix.Covers(f.prefix, name) && slices.Contains(m.Holders(id), set)
					}
				}
			})
		}
	}
	return needed
}
