package run

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
)

// The later two codecs are for a block whose heads have fingerprints.
const (
	codecMinLZ = 1 + iota
	codecZstd
	codecFingerprinted
	codecMinLZFingerprinted
)

// codecOf picks MinLZ if the block is to be quick. That takes a third of zstd's time, and leaves half as many bytes again.
func codecOf(quick, fingerprinted bool) byte {
	switch {
	case quick && fingerprinted:
		return codecMinLZFingerprinted
	case quick:
		return codecMinLZ
	case fingerprinted:
		return codecFingerprinted
	}
	return codecZstd
}

func isQuick(codec byte) bool         { return codec == codecMinLZ || codec == codecMinLZFingerprinted }
func isFingerprinted(codec byte) bool { return codec >= codecFingerprinted }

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
	if !isQuick(codec) {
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
	case len(block) > 0 && isQuick(block[0]):
		if n, err := minlz.DecodedLen(block[1:]); err != nil || n > maxBlock {
			return nil, errors.New("its length is out of range")
		}
		return minlz.Decode(buf[:cap(buf)], block[1:])
	}
	return nil, errors.New("its codec is unknown")
}
