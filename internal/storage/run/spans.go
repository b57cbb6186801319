package run

import (
	"cmp"
	"sort"
)

// CompareSpans orders spans as a run does.
func CompareSpans(a, b Span) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.First, b.First))
}

// Split returns the span's numbers that some others have, and those that they lack. The others are in order, and do not overlap.
func (s Span) Split(others []Span) (in, out []Span) {
	at := s.First
	for _, o := range others[sort.Search(len(others), func(i int) bool {
		return others[i].Shard > s.Shard || others[i].Shard == s.Shard && others[i].End > s.First
	}):] {
		if o.Shard != s.Shard || o.First >= s.End {
			break
		} else if at < o.First {
			out, at = append(out, Span{Shard: s.Shard, First: at, End: o.First}), o.First
		}
		in, at = append(in, Span{Shard: s.Shard, First: at, End: min(o.End, s.End)}), min(o.End, s.End)
	}
	if at < s.End {
		out = append(out, Span{Shard: s.Shard, First: at, End: s.End})
	}
	return in, out
}

// Join sorts spans, and returns their numbers in as few as can hold them.
func Join(spans []Span) (joined []Span) {
	sort.Slice(spans, func(i, j int) bool { return CompareSpans(spans[i], spans[j]) < 0 })
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && joined[n].Shard == s.Shard && s.First <= joined[n].End {
			joined[n].End = max(joined[n].End, s.End)
		} else if s.First < s.End {
			joined = append(joined, Span{Shard: s.Shard, First: s.First, End: s.End})
		}
	}
	return joined
}
