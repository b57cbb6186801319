package catalog

import "slices"

// Listing is some runs, with what is known of them as a whole. Nearly all of a long history is archived and never changes, so
// it is gone through once for each change of the folder, and by nobody who holds a lock. See journal/a-year-of-objects.md.
type Listing struct {
	Runs Runs
	// Local are those that are not archived.
	Local Runs
	// The first Linked runs follow each other from the origin, and each begins with the digest at which the one before it ends.
	Linked int
	// Bytes and Events are those of all the runs.
	Bytes  int64
	Events uint64
}

// ListingOf goes through the runs.
func ListingOf(runs Runs) Listing {
	l, at := Listing{Runs: runs}, uint64(Origin)
	for i := range runs {
		r := &runs[i]
		if l.Linked == i && r.After == at && (i == 0 || r.AfterDigest == runs[i-1].Digest) {
			l.Linked, at = i+1, r.Through
		}
		if l.Bytes, l.Events = l.Bytes+r.Bytes, l.Events+r.Events; !r.Archived {
			l.Local = append(l.Local, *r)
		}
	}
	return l
}

// First returns the listing of the first n runs. It goes through only the others.
func (l Listing) First(n int) Listing {
	for _, r := range l.Runs[n:] {
		if l.Bytes, l.Events = l.Bytes-r.Bytes, l.Events-r.Events; !r.Archived {
			l.Local = l.Local[:len(l.Local)-1]
		}
	}
	l.Runs, l.Local, l.Linked = slices.Clip(l.Runs[:n]), slices.Clip(l.Local), min(l.Linked, n)
	return l
}

// Reach returns how far the runs go on from the origin with no hole.
func (l Listing) Reach() uint64 {
	if l.Linked == 0 {
		return l.Runs.Reach(Origin)
	}
	return l.Runs.Reach(l.Runs[l.Linked-1].Through)
}
