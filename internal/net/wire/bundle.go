package wire

import (
	"encoding/binary"
	"math"

	"github.com/minio/minlz"
)

// A bundle is appends that travel together. Its body is
//
//	count u32, size of the heads u32, layout u8, the heads, [a secret u64 for each], [each one's size, and all events as one block],
//	[SubjectHints, and their size u32], [the events' Tally]
//
// Voters need the heads and the secrets, and storage nodes the heads and the events, so the layout says which parts follow.
// A head is uvarints: shard*2, the token less the previous head's (signed), and the first number. If the first is odd,
// the count, the cursor's size and the cursor follow. Otherwise there is one event and no cursor.
//
// Without layoutCompact, as in log entries of version 1, each head is that of an Append, and the block follows them.
const (
	bundleHeader = 9
	layoutAt     = 8

	layoutCompact = 0x80
	layoutSecrets = 0x40
	layoutEvents  = 0x20
	layoutTally   = 0x10
	layoutHints   = 0x08 // only with a subject, and so from version 5 on
	layoutCodec   = 0x07

	secretSize = 8
)

// maxBundleEvents bounds a bundle's coded events before compression.
const maxBundleEvents = minlz.MaxBlockSize

// BundleBuilder packs appends into a bundle. The zero value is ready.
type BundleBuilder struct {
	// Tight spends more time for fewer bytes, until the next Reset. It needs cluster version 7.
	Tight bool

	count                         int
	token                         Token // of the last head
	heads, secrets, sizes, events []byte
	tallied                       []tallied
}

// Add copies in an append and its coded events. Keep Size below 3 MiB before each call.
func (b *BundleBuilder) Add(a *Append, events []byte) {
	a.Size = uint32(len(events))
	first := uint64(a.Shard) << 1
	if a.Count != 1 || len(a.Cursor) > 0 {
		first |= 1
	}
	h := binary.AppendVarint(binary.AppendUvarint(b.heads, first), int64(a.Token-b.token))
	if h = binary.AppendUvarint(h, uint64(a.Seq)); first&1 != 0 {
		h = append(binary.AppendUvarint(binary.AppendUvarint(h, uint64(a.Count)), uint64(len(a.Cursor))), a.Cursor...)
	}
	b.count, b.token, b.heads = b.count+1, a.Token, h
	b.secrets = le.AppendUint64(b.secrets, uint64(a.Secret))
	b.sizes = binary.AppendUvarint(b.sizes, uint64(a.Size))
	b.events, b.tallied = append(b.events, events...), append(b.tallied, tallied{a.Token, a.Seq, a.Shard, a.Size})
}

// Len returns the number of appends added.
func (b *BundleBuilder) Len() int { return b.count }

// Size returns the bytes added.
func (b *BundleBuilder) Size() int {
	return len(b.heads) + len(b.secrets) + len(b.sizes) + len(b.events)
}

// EventBytes returns the size of the coded events added.
func (b *BundleBuilder) EventBytes() int { return len(b.events) }

// Reset empties the builder.
func (b *BundleBuilder) Reset() {
	*b = BundleBuilder{heads: b.heads[:0], secrets: b.secrets[:0], sizes: b.sizes[:0], events: b.events[:0], tallied: b.tallied[:0]}
}

// Finish appends to dst a KindAppends entry, which holds the events with their heads, and empties the builder.
func (b *BundleBuilder) Finish(dst []byte, number uint64) []byte {
	defer b.Reset()
	return b.appendTallied(BeginEntry(dst, KindAppends, number), layoutSecrets|layoutEvents)
}

// AppendStored appends the body that storage nodes keep.
func (b *BundleBuilder) AppendStored(dst []byte) []byte {
	return b.appendTallied(dst, layoutEvents)
}

// AppendHeads appends the body that voters order, which ends a KindHeads entry.
func (b *BundleBuilder) AppendHeads(dst []byte) []byte { return b.appendBody(dst, layoutSecrets) }

func (b *BundleBuilder) appendBody(dst []byte, parts byte) []byte {
	start := len(dst)
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(b.count)), uint32(len(b.heads)))
	dst = append(append(dst, layoutCompact|parts), b.heads...)
	if parts&layoutSecrets != 0 {
		dst = append(dst, b.secrets...)
	}
	if parts&layoutEvents != 0 {
		var codec byte
		if dst = append(dst, b.sizes...); b.Tight {
			dst, codec = compressTightly(dst, b.events)
		} else {
			dst, codec = compress(dst, b.events)
		}
		dst[start+layoutAt] |= codec
	}
	return dst
}

// Bundle is a parsed bundle. Reusing one for the next saves its allocations.
type Bundle struct {
	// Appends point into the parsed body. Their Secret and Size are zero if it lacks that part.
	Appends []Append
	// Hints point there too.
	Hints SubjectHints

	layout byte
	block  []byte
	size   int
}

// HasSecrets reports whether the body had the appends' secrets.
func (b *Bundle) HasSecrets() bool { return b.layout&layoutSecrets != 0 }

// HasEvents reports whether the body had the appends' events.
func (b *Bundle) HasEvents() bool { return b.layout&layoutEvents != 0 }

// EventBytes returns the size of the coded events.
func (b *Bundle) EventBytes() int { return b.size }

// Parse reads a bundle's body, but leaves its events compressed.
func (b *Bundle) Parse(body []byte) (err error) {
	b.Appends, b.Hints, b.size = b.Appends[:0], nil, 0
	if len(body) < bundleHeader || int(le.Uint32(body[4:])) > len(body)-bundleHeader {
		return garbled("a bundle is cut short")
	}
	split := bundleHeader + int(le.Uint32(body[4:]))
	b.layout, b.block = body[layoutAt], body[split:]
	if b.layout&layoutCompact == 0 {
		b.layout |= layoutSecrets | layoutEvents
		err = b.parseWholeHeads(body[bundleHeader:split])
	} else if !b.parseHeads(body[bundleHeader:split]) || !b.parseSecrets() || !b.cutTally() || !b.cutHints() || !b.parseSizes() {
		err = garbled("a bundle's heads are cut short or out of range")
	}
	if err == nil && (len(b.Appends) != int(le.Uint32(body)) || b.size > maxBundleEvents) {
		return garbled("a bundle's heads do not match its header")
	}
	return err
}

func (b *Bundle) parseWholeHeads(heads []byte) (err error) {
	for len(heads) > 0 && err == nil {
		b.Appends = append(b.Appends, Append{})
		a := &b.Appends[len(b.Appends)-1]
		heads, err = a.parseHead(heads)
		b.size += int(a.Size)
	}
	return err
}

// numbers reads the uvarints of heads. It is quicker than encoding/binary for the short ones that most are.
type numbers struct {
	b  []byte
	at int // past the end once a number was cut short
}

func (n *numbers) next() (v uint64) {
	for shift := uint(0); n.at < len(n.b) && shift < 64; shift += 7 {
		c := n.b[n.at]
		n.at++
		if v |= uint64(c&0x7f) << shift; c < 0x80 {
			return v
		}
	}
	n.at = len(n.b) + 1
	return 0
}

func (b *Bundle) parseHeads(heads []byte) bool {
	n := numbers{b: heads}
	var token Token
	for n.at < len(heads) {
		first, step, seq, count := n.next(), n.next(), n.next(), uint64(1)
		token += Token(step>>1) ^ -Token(step&1)
		var cursor []byte
		if first&1 != 0 {
			count = n.next()
			size := n.next()
			if n.at > len(heads) || size > uint64(len(heads)-n.at) {
				return false
			}
			cursor = heads[n.at:][:size:size]
			n.at += int(size)
		}
		if first>>1|count > math.MaxUint32 {
			return false
		}
		b.Appends = append(b.Appends, Append{Shard: ShardID(first >> 1), Token: token, Seq: Seq(seq), Count: uint32(count), Cursor: cursor})
	}
	return n.at == len(heads)
}

func (b *Bundle) parseSecrets() bool {
	if !b.HasSecrets() {
		return true
	}
	if len(b.block) < secretSize*len(b.Appends) {
		return false
	}
	for i := range b.Appends {
		b.Appends[i].Secret = Secret(le.Uint64(b.block[secretSize*i:]))
	}
	b.block = b.block[secretSize*len(b.Appends):]
	return true
}

func (b *Bundle) cutTally() bool {
	if b.layout&layoutTally == 0 {
		return true
	}
	if len(b.block) < tallySize {
		return false
	}
	b.block = b.block[:len(b.block)-tallySize]
	return true
}

func (b *Bundle) parseSizes() bool {
	if !b.HasEvents() {
		return len(b.block) == 0
	}
	n := numbers{b: b.block}
	for i := range b.Appends {
		size := n.next()
		if n.at > len(n.b) || size > maxBundleEvents {
			return false
		}
		b.Appends[i].Size = uint32(size)
		b.size += int(size)
	}
	b.block = b.block[n.at:]
	return true
}

// Events appends to dst the coded events of all the appends, one append after another.
func (b *Bundle) Events(dst []byte) ([]byte, error) {
	if events, ok := decompressAny(dst, b.block, b.layout&layoutCodec, b.size); ok && b.HasEvents() {
		return events, nil
	}
	return dst, garbled("a bundle's events do not match its heads")
}
