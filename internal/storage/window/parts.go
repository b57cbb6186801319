package window

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Place says where an append's coded events start in their bundle, and which batch they are.
type Place struct {
	offset int
	batch  wire.Fingerprint
}

// eachCounted yields the appends of a bundle that its verdict counted, in order, with fingerprints if they are wanted.
// A block's save gives one for each of its parts, which is valid until the next.
func eachCounted(b *wire.Bundle, v *pb.Verdict, fingerprinted bool, yield func(*wire.Append, Place) bool) {
	offset, skipped := 0, skips(v.GetSkipped())
	numbered := varint.Reader{Rest: v.GetParts()}
	for i := range b.Appends {
		a := &b.Appends[i]
		if a.IsSave() {
			if ahead := numbered; len(ahead.Rest) > 0 && ahead.Next() == uint64(i) {
				if numbered = ahead; !yieldParts(a, &numbered, offset, fingerprinted, yield) {
					return
				}
			}
		} else if !skipped.has(i) {
			at := Place{offset: offset}
			if fingerprinted {
				at.batch = wire.AppendFingerprint(a.Seq, a.Count, a.Cursor)
			}
			if !yield(a, at) {
				return
			}
		}
		offset += int(a.Size)
	}
}

func yieldParts(a *wire.Append, numbered *varint.Reader, offset int, fingerprinted bool, yield func(*wire.Append, Place) bool) bool {
	s, _ := a.Save() // apply has read the same bytes
	part, n := &wire.Append{Token: a.Token}, 0
	for p := range s.Parts {
		part.Shard, part.Seq, part.Count, part.Size = wire.ShardID(numbered.Next()), wire.Seq(numbered.Next()), p.Count, p.Size
		at := Place{offset: offset}
		if fingerprinted {
			at.batch = s.Fingerprint(n)
		}
		if !yield(part, at) {
			return false
		}
		offset, n = offset+int(p.Size), n+1
	}
	return true
}

// checkParts keeps a wrong size from making a reader run past the events.
func checkParts(b *wire.Bundle, v *pb.Verdict) (err error) {
	if len(v.GetParts()) > 0 {
		eachCounted(b, v, false, func(a *wire.Append, at Place) bool {
			if at.offset+int(a.Size) > b.EventBytes() {
				err = fmt.Errorf("%w: a part runs past the end of its bundle", wire.ErrGarbled)
			}
			return err == nil
		})
	}
	return err
}

// maxCounted bounds how many appends eachCounted yields.
func maxCounted(b *wire.Bundle, v *pb.Verdict) int {
	numbers := 0
	for _, c := range v.GetParts() {
		if c < 0x80 { // it ends a uvarint
			numbers++
		}
	}
	return len(b.Appends) + numbers/2
}
