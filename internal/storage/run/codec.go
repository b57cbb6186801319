package run

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
)

// Only unmerged runs of version 1 use the cheap codec.
const (
	codecMinLZ = 1 + iota
	codecZstd
	// codecFingerprinted is zstd for a block whose heads have fingerprints.
	codecFingerprinted
)

func codecFor(e Extent) byte {
	if e.Level == 0 && !e.chained() {
		return codecMinLZ
	}
	return codecZstd
}

var (
	zstdEncoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10)))
	}}
	zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlock)))
	})
)

// must is for calls that fail only on options or sizes that are constants here.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// compress returns a block, in buf if it fits.
func compress(buf, raw []byte, codec byte) []byte {
	buf = append(buf[:0], codec)
	if codec != codecMinLZ {
		e := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(e)
		return e.EncodeAll(raw, buf)
	}
	buf = slices.Grow(buf, minlz.MaxEncodedLen(len(raw)))
	return append(buf, must(minlz.Encode(buf[1:cap(buf)], raw, minlz.LevelFastest))...)
}

// decompress undoes compress.
func decompress(buf, block []byte) ([]byte, error) {
	switch {
	case len(block) > 0 && (block[0] == codecZstd || block[0] == codecFingerprinted):
		return zstdDecoder().DecodeAll(block[1:], buf[:0])
	case len(block) > 0 && block[0] == codecMinLZ:
		if n, err := minlz.DecodedLen(block[1:]); err != nil || n > maxBlock {
			return nil, errors.New("its length is out of range")
		}
		return minlz.Decode(buf[:cap(buf)], block[1:])
	}
	return nil, errors.New("its codec is unknown")
}
