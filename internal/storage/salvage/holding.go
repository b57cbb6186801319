package salvage

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/varint"
)

// Holding is a run, or a verdict's bundle, with some of its streams' stretches.
type Holding struct {
	// A bundle's Extent is its log entry, with no digests.
	run.Extent
	// Sum tells a run from another of the same extent, which has been trimmed more or less.
	Sum    uint32
	Bundle bool
	// Listed says that the run was not read, so that Object and Spans say nothing.
	Listed bool
	Object ObjectState
	// Spans have only their Shard, First, End, Trimmed and Gap. A stand-in's gap also has its LastIndex.
	Spans []run.Span
	// Rescued are the events that a stand-in gets from abandoned runs. Each span lies within a block of one.
	Rescued []run.Span
	// Verdicts are those of a lost run that its stand-in is made from. Some node has each one's bundle.
	Verdicts []*pb.Verdict
}

// CopyDamaged says that a node's own copy of a run is damaged. The Spans are then only those that it can read.
const CopyDamaged ObjectState = 16

// CopyUnread follows CopyDamaged at least once, with the Spans that the node cannot read.
const CopyUnread ObjectState = 17

// CopyUnusable says that a node's own copy of a run is damaged, and that it cannot be reassembled or given gaps. Such a Holding is Listed.
const CopyUnusable ObjectState = 18

// ObjectState says what a node knows of the object of a run.
type ObjectState uint8

// The states of an object.
const (
	// NotArchived says that the node has the whole run or bundle on its disk.
	NotArchived ObjectState = iota
	ObjectFound
	ObjectMissing
	ObjectDamaged
	// ObjectAndIndexMissing says that the ledger names the run, and that the node has nothing of it.
	ObjectAndIndexMissing
)

// BundlesUnplaced asks a node to set aside the bundles that may hold some of the Spans, apart from those of the Verdicts.
const BundlesUnplaced ObjectState = 19

// FormerUnplaced asks a node that the set does not list to refuse if it has any. A server also searches the Extent of its Raft log.
const FormerUnplaced ObjectState = 20

// rescuedKind follows the kinds of the Spans, which are 1 for a trimmed one and 2 for a gap.
const rescuedKind = 3

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// AppendTo appends the coded Holding, without its Verdicts.
func (h Holding) AppendTo(b []byte) []byte {
	b = varint.Append(b, h.After, h.Through, h.AfterDigest, h.Digest, uint64(h.Level), uint64(h.Sum), bit(h.Bundle), bit(h.Listed), uint64(h.Object))
	for _, span := range h.Spans {
		b = varint.Append(b, uint64(span.Shard), uint64(span.First), uint64(span.End), bit(span.Trimmed)+bit(span.Gap))
		if span.Gap {
			b = varint.Append(b, span.LastIndex)
		}
	}
	for _, span := range h.Rescued {
		b = varint.Append(b, uint64(span.Shard), uint64(span.First), uint64(span.End), rescuedKind)
	}
	return b
}

// ParseHolding undoes AppendTo.
func ParseHolding(b []byte) (h Holding, _ error) {
	r := varint.Reader{Rest: b}
	h.After, h.Through, h.AfterDigest, h.Digest, h.Level = r.Next(), r.Next(), r.Next(), r.Next(), uint8(r.Next())
	h.Sum, h.Bundle, h.Listed, h.Object = uint32(r.Next()), r.Next() == 1, r.Next() == 1, ObjectState(r.Next())
	for len(r.Rest) > 0 && !r.Bad {
		span, kind := run.Span{Shard: wire.ShardID(r.Next()), First: wire.Seq(r.Next()), End: wire.Seq(r.Next())}, r.Next()
		if kind == rescuedKind {
			h.Rescued = append(h.Rescued, span)
			continue
		} else if span.Trimmed, span.Gap = kind > 0, kind > 1; span.Gap {
			span.LastIndex = r.Next()
		}
		h.Spans = append(h.Spans, span)
	}
	if r.Bad {
		return h, fmt.Errorf("%w: a list of held events is cut short", wire.ErrGarbled)
	}
	return h, nil
}
