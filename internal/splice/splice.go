// Package splice describes a long list by how it differs from an earlier one.
package splice

import (
	"cmp"
	"errors"
)

// Same reports whether two lists are one in memory. For lists that never change, that is a quick sign that they are equal.
func Same[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// Diff returns the steps that turn one list into another, and the items that they add. A step is three counts: the items to keep,
// those to drop, and those to add. The steps are few if both lists are sorted, and are right in any case.
func Diff[T cmp.Ordered](from, to []T) (steps []uint32, added []T) {
	if Same(from, to) {
		return []uint32{uint32(len(to)), 0, 0}, nil
	}
	for len(from) > 0 || len(to) > 0 {
		var keep, drop, add uint32
		for ; len(from) > 0 && len(to) > 0 && from[0] == to[0]; keep++ {
			from, to = from[1:], to[1:]
		}
		for ; len(from) > 0 && (len(to) == 0 || from[0] < to[0]); drop++ {
			from = from[1:]
		}
		for ; len(to) > 0 && (len(from) == 0 || to[0] < from[0]); add++ {
			added, to = append(added, to[0]), to[1:]
		}
		steps = append(steps, keep, drop, add)
	}
	return steps, added
}

var errMisfit = errors.New("the steps do not fit the list")

// Apply undoes Diff. It never changes the earlier list, and returns that very list if the steps keep all of it.
func Apply[T any](from []T, steps []uint32, added []T) ([]T, error) {
	if len(steps) == 3 && uint64(steps[0]) == uint64(len(from)) && steps[1] == 0 && steps[2] == 0 && len(added) == 0 {
		return from, nil
	}
	to := make([]T, 0, len(from)+len(added))
	for ; len(steps) >= 3; steps = steps[3:] {
		keep, drop, add := uint64(steps[0]), uint64(steps[1]), uint64(steps[2])
		if keep+drop > uint64(len(from)) || add > uint64(len(added)) {
			return nil, errMisfit
		}
		to = append(append(to, from[:keep]...), added[:add]...)
		from, added = from[keep+drop:], added[add:]
	}
	if len(steps)+len(from)+len(added) > 0 {
		return nil, errMisfit
	}
	return to, nil
}
