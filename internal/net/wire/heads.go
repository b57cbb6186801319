package wire

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/varint"
)

// SetID is the number of a set of storage nodes. Set 0 is the servers themselves.
type SetID uint32

// BundleName names one attempt to store a bundle. No two have the same name.
type BundleName struct {
	// Window is the number of the set's window that the door last heard of. Apply refuses the bundle two windows later.
	Window uint64
	// Door is random for each run of a door, and Count counts its names.
	Door, Count uint64
}

// LoggedName returns the name of the bundle that is the body of a KindAppends entry.
func LoggedName(window, index uint64) BundleName { return BundleName{Window: window, Count: index} }

// Logged returns the index of the log entry that holds the bundle, or 0 if a door stored it.
func (n BundleName) Logged() uint64 {
	if n.Door != 0 {
		return 0
	}
	return n.Count
}

// BundleNameSize is the size of a coded BundleName.
const BundleNameSize = 24

// AppendTo appends the coded name.
func (n BundleName) AppendTo(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, n.Window), n.Door), n.Count)
}

func (n BundleName) String() string { return fmt.Sprintf("%d-%016x-%d", n.Window, n.Door, n.Count) }

// ParseBundleName reads the name that b starts with.
func ParseBundleName(b []byte) (n BundleName, rest []byte, err error) {
	if len(b) < BundleNameSize {
		return n, nil, garbled("a bundle's name is cut short")
	}
	return BundleName{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:])}, b[BundleNameSize:], nil
}

// BundleSum returns the checksum of a stored bundle's body.
func BundleSum(body []byte) uint64 { return xxhash.Sum64(body) }

// Receipt is a storage node's word that it has synced a bundle. It counts only while the incarnation is the node's present one.
type Receipt struct{ Node, Incarnation uint64 }

// Heads is the body of a KindHeads entry, which asks for numbers for the appends of a bundle that a set has stored:
//
//	name, checksum u64, then uvarints: set, the events' size, the count of receipts, each receipt; then the bundle without its events
type Heads struct {
	Set  SetID
	Name BundleName
	// Sum is the BundleSum of what was stored, and EventBytes the size of its coded events.
	Sum        uint64
	EventBytes int
	Receipts   []Receipt
	// Bundle is from BundleBuilder.AppendHeads.
	Bundle []byte
}

// AppendEntry appends the whole log entry.
func (h *Heads) AppendEntry(dst []byte, number uint64) []byte {
	dst = le.AppendUint64(h.Name.AppendTo(BeginEntry(dst, KindHeads, number)), h.Sum)
	dst = varint.Append(dst, uint64(h.Set), uint64(h.EventBytes), uint64(len(h.Receipts)))
	for _, r := range h.Receipts {
		dst = varint.Append(dst, r.Node, r.Incarnation)
	}
	return append(dst, h.Bundle...)
}

// Parse reads the body of a KindHeads entry. It reuses h.Receipts, and h.Bundle points into body.
func (h *Heads) Parse(body []byte) (err error) {
	if h.Name, body, err = ParseBundleName(body); err != nil {
		return err
	}
	if h.Sum, body, err = SplitID(body); err != nil {
		return err
	}
	r := varint.Reader{Rest: body}
	set, size := r.Next(), r.Next()
	h.Receipts = h.Receipts[:0]
	for n := r.Next(); n > 0 && !r.Bad; n-- {
		h.Receipts = append(h.Receipts, Receipt{r.Next(), r.Next()})
	}
	if r.Bad || set > math.MaxUint32 || size > maxBundleEvents {
		return garbled("a bundle's receipts are cut short or out of range")
	}
	h.Set, h.EventBytes, h.Bundle = SetID(set), int(size), r.Rest
	return nil
}
