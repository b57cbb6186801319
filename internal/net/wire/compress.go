package wire

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/minio/minlz"

	"github.com/driftproof/driftproof/internal/varint"
)

// The codecs of a bundle's events.
const (
	codecNone = iota
	codecMinLZ
	// codecHuffman is MinLZ, whose output is then coded in pieces. A piece is uvarints of its size before and
	// after coding, and its bytes. If the sizes are equal, it was left as it was.
	codecHuffman
	// codecZstd is one frame of zstd. It needs cluster version 7.
	codecZstd
)

const (
	// Fewer bytes than these hold too little repetition to be worth compressing, or to pay for a Huffman table.
	compressFrom, huffmanFrom = 512, 4 << 10
	huffmanPiece              = 128 << 10

	_ = uint(huff0.BlockSizeMax - huffmanPiece)
)

// coder is scratch space for either direction.
type coder struct {
	between          []byte // the MinLZ block
	encoder, decoder huff0.Scratch
}

var coders = sync.Pool{New: func() any { return &coder{encoder: huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }}

// compress appends the events to dst, in the codec that it returns.
func compress(dst, events []byte) (_ []byte, codec byte) {
	if len(events) < compressFrom {
		return append(dst, events...), codecNone
	}
	c := coders.Get().(*coder)
	defer coders.Put(c)
	c.between = slices.Grow(c.between[:0], minlz.MaxEncodedLen(len(events)))
	packed := minlz.TryEncode(c.between[:cap(c.between)], events, minlz.LevelFastest)
	switch {
	case packed == nil:
		return append(dst, events...), codecNone
	case len(packed) < huffmanFrom:
		return append(dst, packed...), codecMinLZ
	}
	for piece := range slices.Chunk(packed, huffmanPiece) {
		coded, _, err := huff0.Compress4X(piece, &c.encoder)
		if err != nil || len(coded) >= len(piece) {
			coded = piece
		}
		dst = append(varint.Append(dst, uint64(len(piece)), uint64(len(coded))), coded...)
	}
	return dst, codecHuffman
}

// decompress appends a block's events to dst, and reports whether they had the given size.
func decompress(dst, block []byte, codec byte, size int) ([]byte, bool) {
	switch codec {
	case codecNone:
		return append(dst, block...), len(block) == size
	case codecMinLZ:
		if n, err := minlz.DecodedLen(block); err != nil || n != size {
			return dst, false
		}
		dst = slices.Grow(dst, size)
		_, err := minlz.Decode(dst[len(dst):len(dst)+size], block)
		return dst[:len(dst)+size], err == nil
	case codecHuffman:
		c := coders.Get().(*coder)
		defer coders.Put(c)
		if c.decodePieces(block, size) {
			return decompress(dst, c.between, codecMinLZ, size)
		}
	}
	return dst, false
}

// decodePieces leaves the MinLZ block, of at most limit bytes, in c.between.
func (c *coder) decodePieces(block []byte, limit int) bool {
	c.between = c.between[:0]
	for r := (varint.Reader{Rest: block}); len(r.Rest) > 0; {
		size := r.Next()
		coded := r.Bytes(r.Next())
		if r.Bad || size > huffmanPiece || len(c.between)+int(size) > limit {
			return false
		}
		piece := coded
		if len(coded) != int(size) {
			table, body, err := huff0.ReadTable(coded, &c.decoder)
			if err != nil {
				return false
			}
			at := len(c.between)
			c.between = slices.Grow(c.between, int(size))
			if piece, err = table.Decoder().Decompress4X(c.between[at:at:at+int(size)], body); err != nil {
				return false
			}
		}
		c.between = append(c.between, piece...)
	}
	return true
}
