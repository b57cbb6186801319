package wire

import (
	"slices"

	"github.com/minio/minlz"
)

// A bundle is the body of a KindAppends entry:
//
//	count u32, size of the heads u32, codec u8, the appends' heads, all their coded events as one block
//
// The state machine reads only the heads, so the events stay compressed in the network and the log.
const bundleHeader = 9

const (
	codecNone = iota
	codecMinLZ
)

const (
	// Fewer bytes than this hold too little repetition to be worth compressing.
	compressFrom = 512
	// maxBundleEvents bounds a bundle's coded events before compression.
	maxBundleEvents = minlz.MaxBlockSize
)

// BundleBuilder packs appends into a bundle. The zero value is ready.
type BundleBuilder struct {
	count         int
	heads, events []byte
}

// Add copies in an append and its coded events. Keep Size below 3 MiB before each call.
func (b *BundleBuilder) Add(a *Append, events []byte) {
	a.Size = uint32(len(events))
	b.count++
	b.heads = a.appendHead(b.heads)
	b.events = append(b.events, events...)
}

// Len returns the number of appends added.
func (b *BundleBuilder) Len() int { return b.count }

// Size returns the bytes added.
func (b *BundleBuilder) Size() int { return len(b.heads) + len(b.events) }

// Finish appends the whole log entry to dst and empties the builder.
func (b *BundleBuilder) Finish(dst []byte, number uint64) []byte {
	dst = le.AppendUint32(BeginEntry(dst, KindAppends, number), uint32(b.count))
	dst = le.AppendUint32(dst, uint32(len(b.heads)))
	codec := len(dst)
	dst = append(append(dst, codecNone), b.heads...)
	var packed []byte
	if len(b.events) >= compressFrom {
		dst = slices.Grow(dst, minlz.MaxEncodedLen(len(b.events)))
		packed = minlz.TryEncode(dst[len(dst):cap(dst)], b.events, minlz.LevelFastest)
	}
	if packed != nil {
		dst[codec] = codecMinLZ
		dst = append(dst, packed...)
	} else {
		dst = append(dst, b.events...)
	}
	b.count, b.heads, b.events = 0, b.heads[:0], b.events[:0]
	return dst
}

// Bundle is a parsed bundle. Reusing one for the next saves its allocations.
type Bundle struct {
	// Appends point into the parsed body.
	Appends []Append

	codec byte
	block []byte
	size  int
}

// Parse reads the heads of a KindAppends entry's body.
func (b *Bundle) Parse(body []byte) error {
	b.Appends, b.size = b.Appends[:0], 0
	if len(body) < bundleHeader || int(le.Uint32(body[4:])) > len(body)-bundleHeader {
		return garbled("a bundle is cut short")
	}
	split := bundleHeader + int(le.Uint32(body[4:]))
	b.codec, b.block = body[8], body[split:]
	for heads := body[bundleHeader:split]; len(heads) > 0; {
		b.Appends = append(b.Appends, Append{})
		a := &b.Appends[len(b.Appends)-1]
		var err error
		if heads, err = a.parseHead(heads); err != nil {
			return err
		}
		b.size += int(a.Size)
	}
	if len(b.Appends) != int(le.Uint32(body)) || b.size > maxBundleEvents {
		return garbled("a bundle's heads do not match its header")
	}
	return nil
}

// Events appends to dst the coded events of all the appends, one append after another.
func (b *Bundle) Events(dst []byte) ([]byte, error) {
	switch b.codec {
	case codecNone:
		if len(b.block) == b.size {
			return append(dst, b.block...), nil
		}
	case codecMinLZ:
		if n, err := minlz.DecodedLen(b.block); err == nil && n == b.size {
			dst = slices.Grow(dst, n)
			if _, err := minlz.Decode(dst[len(dst):len(dst)+n], b.block); err == nil {
				return dst[:len(dst)+n], nil
			}
		}
	}
	return dst, garbled("a bundle's events do not match its heads")
}
