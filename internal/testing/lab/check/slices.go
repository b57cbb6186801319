package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// sliceShares is the same on every host, so that the slices fit together.
const sliceShares = 8

// Slice is one of Of parts of all streams, counted from 1. The zero value is all of them.
// Where the events are on storage sets, every server reads the same copies, so they can share the work.
type Slice struct{ Number, Of int }

// UnmarshalText reads a form such as "2/3".
func (s *Slice) UnmarshalText(text []byte) error {
	_, _ = fmt.Sscanf(string(text), "%d/%d", &s.Number, &s.Of) // the check below turns a failure down
	if s.Number < 1 || s.Number > s.Of || s.Of > 100 || fmt.Sprintf("%d/%d", s.Number, s.Of) != string(text) {
		return fmt.Errorf("%q is not a slice such as 2/3, of at most 100", text)
	}
	return nil
}

// share returns the share of the whole feed that is share i of the slice's n.
func (s Slice) share(i, n int) (share, of int) {
	if s.Of == 0 {
		return i, n
	}
	return (s.Number-1)*n + i, s.Of * n
}

func joinSlices(parts []*readBack) (*readBack, error) {
	slices.SortFunc(parts, func(a, b *readBack) int { return cmp.Compare(a.Slice.Number, b.Slice.Number) })
	all := new(readBack)
	for i, part := range parts {
		if part.Slice != (Slice{i + 1, len(parts)}) {
			return nil, errors.New("read-backs that were made with --slice go only with each other: give every slice once")
		}
		all.Streams, all.Events, all.Grants = append(all.Streams, part.Streams...), all.Events+part.Events, max(all.Grants, part.Grants)
		all.Probes, all.Violations = append(all.Probes, part.Probes...), append(all.Violations, part.Violations...)
	}
	slices.SortStableFunc(all.Streams, func(a, b tokenRange) int { return cmp.Compare(a.Shard, b.Shard) })
	return all, nil
}
