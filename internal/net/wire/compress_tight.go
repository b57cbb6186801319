package wire

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Only bundles use zstd, so a client does not link it. The options are constants, and cannot fail.
var (
	tightEncoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10))
		return e
	}}
	tightDecoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBundleEvents), zstd.WithDecodeAllCapLimit(true))
		return d
	}}
)

// tightFrom is the size from which zstd's cost for each call is worth it.
const tightFrom = 2 << 10

// compressTightly is compress, for about a fifth fewer bytes in nearly twice the time.
func compressTightly(dst, events []byte) (_ []byte, codec byte) {
	if len(events) < tightFrom {
		return compress(dst, events)
	}
	e := tightEncoders.Get().(*zstd.Encoder)
	defer tightEncoders.Put(e)
	packed := e.EncodeAll(events, dst)
	if len(packed)-len(dst) >= len(events) {
		return append(packed[:len(dst)], events...), codecNone
	}
	return packed, codecZstd
}

// decompressAny is decompress, for either way of compressing.
func decompressAny(dst, block []byte, codec byte, size int) ([]byte, bool) {
	if codec != codecZstd {
		return decompress(dst, block, codec, size)
	}
	d := tightDecoders.Get().(*zstd.Decoder)
	defer tightDecoders.Put(d)
	at := len(dst)
	dst = slices.Grow(dst, size)
	events, err := d.DecodeAll(block, dst[at:at:at+size])
	if err != nil || len(events) != size {
		return dst, false
	}
	return append(dst, events...), true // they are in place already, unless the library took other memory
}
