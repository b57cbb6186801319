package run

import (
	"encoding/binary"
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
	zstdEncoders = sync.Pool{New: func() any { return newZstdEncoder() }}
	zstdDecoder  = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlock)))
	})
)

func newZstdEncoder(options ...zstd.EOption) *zstd.Encoder {
	return must(zstd.NewWriter(nil, append([]zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(128 << 10)}, options...)...))
}

// must is for calls that fail only on options or sizes that are constants here.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A packer returns a block, in buf if it fits.
type packer func(buf, raw []byte, codec byte) []byte

// compressTightly is a slow packer, for zstd only.
func compressTightly(buf, raw []byte, codec byte) []byte {
	return appendFrames(append(buf[:0], codec), raw, newZstdEncoder(zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithAllLitEntropyCompression(true)))
}

// compress is the usual packer.
func compress(buf, raw []byte, codec byte) []byte {
	buf = append(buf[:0], codec)
	if !isQuick(codec) {
		e := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(e)
		return appendFrames(buf, raw, e)
	}
	buf = slices.Grow(buf, minlz.MaxEncodedLen(len(raw)))
	return append(buf, must(minlz.Encode(buf[1:cap(buf)], raw, minlz.LevelFastest))...)
}

// Heads of fewer bytes do not pay for a frame of their own.
const ownFrameFrom = 128

// appendFrames gives the heads and the payloads a frame of zstd each, which any decoder reads as one. A frame has one Huffman code,
// and text takes a tenth less if it need not share that with numbers. See journal/cost-of-runs.md.
func appendFrames(buf, raw []byte, e *zstd.Encoder) []byte {
	if headBytes, n := binary.Uvarint(raw); headBytes >= ownFrameFrom && n+int(headBytes) < len(raw) {
		buf, raw = e.EncodeAll(raw[:n+int(headBytes)], buf), raw[n+int(headBytes):]
	}
	return e.EncodeAll(raw, buf)
}

// decompress undoes compress, given the block's first byte and the others.
func decompress(buf []byte, codec byte, body []byte) ([]byte, error) {
	switch {
	case codec == codecZstd || codec == codecFingerprinted:
		return zstdDecoder().DecodeAll(body, buf[:0])
	case isQuick(codec):
		if n, err := minlz.DecodedLen(body); err != nil || n > maxBlock {
			return nil, errors.New("its length is out of range")
		}
		return minlz.Decode(buf[:cap(buf)], body)
	}
	return nil, errors.New("its codec is unknown")
}
