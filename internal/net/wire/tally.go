package wire

import "math/bits"

// Tally sums up events, and is the same in any order. A door makes a bundle's while the events are at hand,
// so that the node that checks a run need not unpack the bundle.
type Tally struct{ Events, Sum uint64 }

const tallySize = 16

// Add counts one event.
func (t *Tally) Add(shard ShardID, token Token, seq Seq, data []byte, subjectLen uint8) {
	t.Events++
	t.Sum += Mix(Mix(Mix(EventSum(data, subjectLen), uint64(shard)), uint64(token)), uint64(seq))
}

// Mix hashes a number into a hash. With either one fixed, no two values of the other give the same.
func Mix(hash, n uint64) uint64 {
	return bits.RotateLeft64((hash^n)*0x9e3779b97f4a7c15, 29) * 0xbf58476d1ce4e5b9
}

// Unmix returns the number that Mix has hashed into a hash. Its factors are the inverses of those of Mix.
func Unmix(hash, mixed uint64) uint64 {
	return bits.RotateLeft64(mixed*0x96de1b173f119089, -29)*0xf1de83e19937733d ^ hash
}

// tallied is what a Tally needs of an append's head.
type tallied struct {
	token Token
	seq   Seq
	shard ShardID
	size  uint32
}

// appendTallied appends a body with some parts, and then its hints and its tally.
func (b *BundleBuilder) appendTallied(dst []byte, parts byte) []byte {
	var t Tally
	start := len(dst)
	dst = b.appendBody(dst, parts|layoutTally)
	rest, hints := b.events, len(dst)
	for _, a := range b.tallied {
		for data, subjectLen, coded, ok := NextEvent(rest[:a.size]); ok; data, subjectLen, coded, ok = NextEvent(coded) {
			t.Add(a.shard, a.token, a.seq, data, subjectLen)
			if a.seq++; subjectLen > 0 {
				hint := HintOf(data[:subjectLen])
				dst = append(dst, hint[:]...)
			}
		}
		rest = rest[a.size:]
	}
	if len(dst) > hints {
		dst[start+layoutAt] |= layoutHints
		dst = le.AppendUint32(dst, uint32(len(dst)-hints))
	}
	return le.AppendUint64(le.AppendUint64(dst, t.Events), t.Sum)
}

// TallyOf returns the tally of all the events in a body from AppendStored or Finish. It is right for appends, and not for a block's saves.
func TallyOf(body []byte) (_ Tally, ok bool) {
	if len(body) < bundleHeader+tallySize || body[layoutAt]&(layoutCompact|layoutTally) != layoutCompact|layoutTally {
		return Tally{}, false
	}
	end := body[len(body)-tallySize:]
	return Tally{le.Uint64(end), le.Uint64(end[8:])}, true
}
