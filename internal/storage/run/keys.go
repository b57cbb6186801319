package run

import (
	"hash/crc32"
	"math/bits"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// The subject index says in which stretches of 16 KiB the blocks begin that may hold a subject. It is
//
//	buckets | directory
//
// A key is the high bits of a subject's hash, and the number of a stretch. The highest of those bits pick the bucket. A bucket
// is a string of bits, the lowest first. For each key in order it has the step from the previous hash, or from the bucket's
// lowest, in a Rice code, and then the stretch. A Rice code is a 0 for each 2^riceBits, a 1, and the rest in riceBits.
//
// The directory has for each bucket its offset u64, size u32, count of keys u32 and checksum u32, and then a checksum u32
// of those and of its number. So a lookup checks all that it reads, and keeps nothing in memory.
// See journal/subject-index.md.
const (
	stretchShift = 14
	// A key has so many bits for its stretch until the run's size is known. Past 256 GiB, several stretches share a number.
	maxStretchBits = 24
	// About one run in 2^riceBits sends a lookup to a block in vain.
	riceBits = 9
	// A bucket has up to 2^bucketKeyBits keys on average.
	bucketKeyBits = 9
	bucketRefSize = 24
)

// Trimmed and lost events have no subject any more. They are listed under these hashes, so that a reader can be told of them.
const trimmedHash, lostHash = 0, 1 << 63

// subjectKey is the high bits of a hash, and a stretch in the rest.
type subjectKey = uint64

// isKeyed reports whether an event has a subject, or stands for a lost one. No grant has the token 0.
func isKeyed(e *Event) bool { return e.SubjectLen > 0 || e.Token == 0 }

func hashOfEvent(e *Event) uint64 {
	if e.Token == 0 {
		return lostHash
	}
	return wire.SubjectHash(e.Subject())
}

func hashOfMark(s Span) uint64 {
	if s.Gap {
		return lostHash
	}
	return trimmedHash
}

// keyer makes the keys for a run's groups, which it is given in order. It leaves out most repeats.
type keyer struct {
	emit   func(subjectKey)
	recent [256]subjectKey // their complements, so that 0 is unused
	kinds  Kinds
}

func (k *keyer) add(hash uint64, groupOffset int64) {
	key := hash>>maxStretchBits<<maxStretchBits | uint64(groupOffset)>>stretchShift%(1<<maxStretchBits)
	if slot := &k.recent[hash>>56]; *slot != ^key || *slot == 0 {
		*slot = ^key
		switch hash {
		case trimmedHash:
			k.kinds.Trimmed = true
		case lostHash:
			k.kinds.Lost = true
		default:
			k.kinds.Subjects = true
		}
		k.emit(key)
	}
}

// shape has the widths of one run's keys.
type shape struct{ hashBits, bucketBits, stretchBits int }

func shapeOf(keys uint64, blockBytes int64) shape {
	keyBits := min(bits.Len64(keys), 64-maxStretchBits-riceBits)
	return shape{keyBits + riceBits, max(keyBits-bucketKeyBits, 0), min(bits.Len64(uint64(blockBytes)>>stretchShift), maxStretchBits)}
}

func (r *Reader) shape() shape { return shapeOf(r.summary.Keys, r.footer.IndexOffset) }

func (s shape) split(k subjectKey) (hash, stretch uint64) {
	return k >> (64 - s.hashBits), k % (1 << maxStretchBits)
}

func (s shape) bucketOf(hash uint64) uint64   { return hash >> (s.hashBits - s.bucketBits) }
func (s shape) lowestIn(bucket uint64) uint64 { return bucket << (s.hashBits - s.bucketBits) }

// refSum returns the checksum that ends a bucket's entry in the directory, given the rest of that.
func refSum(number uint64, ref []byte) uint32 { return crc32.Update(uint32(number), castagnoli, ref) }

type bitWriter struct {
	bytes   []byte
	pending uint64
	count   int // of the pending bits, below 32
}

// put takes up to 32 bits.
func (w *bitWriter) put(value uint64, width int) {
	if w.pending, w.count = w.pending|value<<w.count, w.count+width; w.count >= 32 {
		w.bytes, w.pending, w.count = le.AppendUint32(w.bytes, uint32(w.pending)), w.pending>>32, w.count-32
	}
}

func (w *bitWriter) putRice(value uint64) {
	for zeros := value >> riceBits; zeros > 0; zeros -= min(zeros, 32) {
		w.put(0, int(min(zeros, 32)))
	}
	w.put(value%(1<<riceBits)<<1|1, riceBits+1)
}

// take returns the bytes, which are valid until the next put, and begins again.
func (w *bitWriter) take() []byte {
	b := le.AppendUint32(w.bytes, uint32(w.pending))[:len(w.bytes)+(w.count+7)/8]
	*w = bitWriter{bytes: b[:0]}
	return b
}

// bitReader gives zeros past the end.
type bitReader struct {
	bytes []byte
	at    int // in bits
}

func (r *bitReader) overran() bool { return r.at > 8*len(r.bytes) }

func (r *bitReader) peek() uint32 {
	var word [8]byte
	rest := r.bytes[min(r.at/8, len(r.bytes)):]
	if len(rest) < len(word) {
		copy(word[:], rest)
		rest = word[:]
	}
	return uint32(le.Uint64(rest) >> (r.at % 8))
}

func (r *bitReader) get(width int) uint64 {
	value := uint64(r.peek()) & (1<<width - 1)
	r.at += width
	return value
}

func (r *bitReader) getRice() uint64 {
	start := r.at
	for zeros := 32; zeros == 32 && !r.overran(); r.at += zeros {
		zeros = bits.TrailingZeros32(r.peek())
	}
	high := uint64(r.at-start) << riceBits
	return high | r.get(riceBits+1)>>1
}
