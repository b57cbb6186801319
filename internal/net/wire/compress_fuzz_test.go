package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// FuzzCodec packs events that are drawn from the input's bytes, and unpacks the input itself with each codec.
func FuzzCodec(f *testing.F) {
	f.Add([]byte("scan 0123456789"), uint32(300<<10), uint8(3))
	f.Add([]byte{0}, uint32(compressFrom), uint8(0))
	var b BundleBuilder
	fillBundle(&b, 400)
	block, _ := compress(nil, b.events)
	f.Add(block, uint32(len(b.events)), uint8(40))
	block, _ = compressTightly(nil, b.events)
	f.Add(block, uint32(len(b.events)), uint8(40))
	f.Add(block, uint32(len(b.events)-1), uint8(255))
	f.Fuzz(func(t *testing.T, data []byte, size uint32, stretch uint8) {
		size %= 3 * huffmanPiece
		for codec := range byte(codecZstd + 2) {
			if got, ok := decompressAny([]byte("kept"), data, codec, int(size)); ok && (len(got) != 4+int(size) || string(got[:4]) != "kept") {
				t.Fatalf("codec %d gave %d bytes for %d, or changed those before them", codec, len(got)-4, size)
			}
		}
		var events []byte
		for r := rand.New(rand.NewPCG(uint64(size), 0)); len(data) > 0 && len(events) < int(size); {
			from := r.IntN(len(data))
			events = append(events, data[from:min(len(data), from+1+int(stretch))]...)
		}
		for _, pack := range []func(dst, events []byte) ([]byte, byte){compress, compressTightly} {
			block, codec := pack(nil, events)
			// A sort unpacks into memory that it shares, and that has just enough room.
			shared := bytes.Repeat([]byte{0xa5}, len(events)+64)
			if _, ok := decompressAny(shared[:0:len(events)], block, codec, len(events)); !ok || !bytes.Equal(shared[:len(events)], events) {
				t.Fatalf("%d bytes did not come back in place through codec %d", len(events), codec)
			}
			if bytes.Count(shared[len(events):], []byte{0xa5}) != 64 {
				t.Fatalf("codec %d wrote past the events", codec)
			}
		}
	})
}
