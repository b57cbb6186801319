package wal

import (
	"slices"
	"sort"
)

// terms gives the term of every entry of a log. It is a value: methods return a changed copy and
// leave the receiver's runs alone.
type terms struct {
	// The log holds the entries in (base, last]. The term of base is kept, for matching.
	base, last uint64
	// runs is never empty and rises in index; the first run covers base.
	runs []run
}

// run says that entries from index up to the next run's have this term.
type run struct{ index, term uint64 }

func startingAfter(index, term uint64) terms { return terms{index, index, []run{{index, term}}} }

func (t terms) runOf(index uint64) int {
	return sort.Search(len(t.runs), func(i int) bool { return t.runs[i].index > index }) - 1
}

// of needs base <= index <= last.
func (t terms) of(index uint64) uint64 { return t.runs[t.runOf(index)].term }

// holds reports whether the log has this very entry.
func (t terms) holds(index, term uint64) bool {
	return t.base < index && index <= t.last && t.of(index) == term
}

// with returns the log that ends in the given entry. It needs base < index <= last+1.
func (t terms) with(index, term uint64) terms {
	if index <= t.last {
		t.runs = t.runs[:t.runOf(index-1)+1]
	}
	if t.runs[len(t.runs)-1].term != term {
		t.runs = append(slices.Clip(t.runs), run{index, term})
	}
	t.last = index
	return t
}

// after returns the log without the entries through index. It needs base <= index <= last.
func (t terms) after(index uint64) terms {
	t.base, t.runs = index, t.runs[t.runOf(index):]
	return t
}
