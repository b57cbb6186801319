//go:build linux

package main

import (
	"cmp"
	"slices"
	"sort"
)

// mark says that by the time of its witness, a number that only grows had reached value.
type mark struct {
	value   uint64
	witness *entry
}

// timelines holds the marks of each shard. Add them all, seal, and then ask.
type timelines map[string][]mark

func (t timelines) add(shard string, value uint64, witness *entry) {
	t[shard] = append(t[shard], mark{value, witness})
}

// seal orders the marks by time, and keeps those that raise the number.
func (t timelines) seal() {
	for shard, marks := range t {
		slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.witness.At, b.witness.At) })
		rising := marks[:1]
		for _, m := range marks[1:] {
			if m.value > rising[len(rising)-1].value {
				rising = append(rising, m)
			}
		}
		t[shard] = rising
	}
}

// before returns the highest mark before an instant, or the zero mark.
func (t timelines) before(shard string, instant int64) mark {
	marks := t[shard]
	if n := sort.Search(len(marks), func(i int) bool { return marks[i].witness.At >= instant }); n > 0 {
		return marks[n-1]
	}
	return mark{}
}
