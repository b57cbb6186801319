package run

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/radix"
)

const (
	// A window's keys are sorted at once. A merge has more, and sorts them in batches that wait in a scratch file.
	keysAtOnce = 2 << 20
	// So many of a batch are written or read at a time.
	keysPerRead = 4 << 10
)

// keySorter gathers a run's keys, and gives them back in the order of their hashes.
type keySorter struct {
	count       uint64
	keys, spare []subjectKey
	// scratch has the earlier keys, in sorted batches of keysAtOnce.
	scratch Scratch
	spilled int64
}

// ScratchBytes returns the most that the keys and the index of the run take in scratch files while it is written anew.
func (r *Reader) ScratchBytes() int64 {
	return 8*int64(r.summary.Keys) + r.info.Bytes - r.IndexOffset()
}

func (w *writer) addKey(k subjectKey) {
	s := &w.sorter
	if len(s.keys) == cap(s.keys) { // append grows in small steps, which leave four times the keys as garbage
		s.keys = slices.Grow(s.keys, len(s.keys))
	}
	if s.count, s.keys = s.count+1, append(s.keys, k); len(s.keys) < keysAtOnce || w.makeScratch == nil || w.err != nil {
		return
	}
	if s.scratch == nil {
		if s.scratch, w.err = w.makeScratch(); w.err != nil {
			return
		}
	}
	w.sortKeys()
	var coded []byte
	for keys := range slices.Chunk(s.keys, keysPerRead) {
		if coded, _ = binary.Append(coded[:0], le, keys); w.err == nil { // numbers cannot fail
			_, w.err = s.scratch.WriteAt(coded, 8*s.spilled)
		}
		s.spilled += int64(len(keys))
		w.pacer.Worked(len(coded))
	}
	s.keys = s.keys[:0]
}

func (w *writer) sortKeys() {
	s := &w.sorter
	s.keys, s.spare = radix.Sort(s.keys, slices.Grow(s.spare[:0], len(s.keys)), maxStretchBits, 64, w.pacer.Worked)
}

// sortedKeys merges the batches.
func (w *writer) sortedKeys(yield func(subjectKey) bool) {
	w.sortKeys()
	s := &w.sorter
	spilled := int(s.spilled / keysAtOnce)
	// These are by batch. The last batch is all in memory.
	left, read := append(make([][]subjectKey, spilled), s.keys), make([]int64, spilled)
	buffers, coded := make([][keysPerRead]subjectKey, spilled), make([]byte, 8*keysPerRead*min(spilled, 1))
	next := func(i int) (hash uint64, ok bool) {
		if len(left[i]) == 0 && i < spilled && read[i] < keysAtOnce && w.err == nil {
			_, w.err = io.ReadFull(io.NewSectionReader(s.scratch, 8*(int64(i)*keysAtOnce+read[i]), int64(len(coded))), coded)
			left[i], read[i] = buffers[i][:], read[i]+keysPerRead
			_, _ = binary.Decode(coded, le, left[i]) // the size is right
		}
		if len(left[i]) == 0 {
			return 0, false
		}
		return left[i][0] >> maxStretchBits, true
	}
	var batches order
	for i := range left {
		if hash, ok := next(i); ok {
			batches.add(hash, i)
		}
	}
	for len(batches) > 0 && w.err == nil && yield(left[batches.part()][0]) {
		i := batches.part()
		left[i] = left[i][1:]
		batches.move(next(i))
	}
}

// writeKeys writes the subject index, if there is any key.
func (w *writer) writeKeys() {
	if w.sorter.count == 0 {
		return
	}
	shape := shapeOf(w.sorter.count, w.footer.IndexOffset)
	var directory []byte
	var bucket bitWriter
	var number, count, previous uint64
	endBucket := func() {
		b, at := bucket.take(), len(directory)
		directory = le.AppendUint32(le.AppendUint32(le.AppendUint64(directory, uint64(w.offset)), uint32(len(b))), uint32(count))
		directory = le.AppendUint32(directory, checksum(b))
		directory = le.AppendUint32(directory, refSum(number, directory[at:]))
		w.write(b)
		w.pacer.Worked(8 * len(b))
		number, count, previous = number+1, 0, shape.lowestIn(number+1)
	}
	for k := range w.sortedKeys {
		hash, stretch := shape.split(k)
		for number < shape.bucketOf(hash) {
			endBucket()
		}
		if hash < previous {
			w.err = errors.New("the keys of a run's subjects came back from their scratch file out of order")
			return
		}
		bucket.putRice(hash - previous)
		bucket.put(stretch, shape.stretchBits)
		count, previous = count+1, hash
	}
	for number < 1<<shape.bucketBits {
		endBucket()
	}
	w.summary.Keys, w.summary.Directory, w.summary.DirectorySum = w.sorter.count, w.offset, checksum(directory)
	w.write(directory)
}
