package consensus

import (
	"bytes"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A witness is believed only if it holds exactly what writing its record would give.
func FuzzWitness(f *testing.F) {
	f.Add(append([]byte{witnessVersion}, bytes.Repeat([]byte{7}, 32)...), true)
	f.Add(append([]byte{witnessVersion}, bytes.Repeat([]byte{7}, witnessSize-5)...), true)
	f.Add(make([]byte, witnessSize), false)
	f.Fuzz(func(t *testing.T, data []byte, addChecksum bool) {
		if addChecksum && len(data) == witnessSize-4 {
			data = bytes.Clone(data)
			le.PutUint32(data[firstLineSize-4:], witnessSum(data[:firstLineSize-4]))
			data = le.AppendUint32(data, witnessSum(data))
		} else if addChecksum {
			data = le.AppendUint32(bytes.Clone(data), crc32.Checksum(data, castagnoli))
		}
		folder := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
		if err := disk.Replace(folder, witnessName, func(w io.Writer) error { _, err := w.Write(data); return err }); err != nil {
			t.Fatal(err)
		}
		w, record, err := openWitness(folder)
		if err != nil {
			t.Fatal(err)
		}
		if record == nil {
			return
		}
		if err := w.record(*record); err != nil {
			t.Fatal(err)
		}
		believed := firstLineSize // all that an earlier release writes
		if record.extent != (extent{commit: position{index: record.commit.index}}) || record.term != 0 || record.founding != 0 {
			believed = witnessSize
		}
		if again, err := disk.ReadFile(folder, witnessName); err != nil || !bytes.Equal(again[:believed], data[:believed]) {
			t.Fatalf("%x was read as %+v, which is written as %x: %v", data, *record, again, err)
		}
	})
}
