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
	f.Add(make([]byte, witnessSize), false)
	f.Fuzz(func(t *testing.T, data []byte, addChecksum bool) {
		if addChecksum {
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
		if again, err := disk.ReadFile(folder, witnessName); err != nil || !bytes.Equal(again, data) {
			t.Fatalf("%x was read as %+v, which is written as %x: %v", data, *record, again, err)
		}
	})
}
