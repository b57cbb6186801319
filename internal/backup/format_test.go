package backup

import (
	"bytes"
	"crypto/sha256"
	"os"
	"testing"
)

// The checksum is put right after each mutation, so that the state and the runs behind it are reached.
func FuzzBackup(f *testing.F) {
	kept, err := os.ReadFile("../testing/operations/testdata/v1.backup")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(kept[:len(kept)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		sum := sha256.Sum256(data)
		data = append(bytes.Clone(data), sum[:]...)
		_, err := Open(t.Context(), bytes.NewReader(data))
		if bytes.Equal(data, kept) && err != nil {
			t.Fatal(err)
		}
		if _, err := Check(bytes.NewReader(data[:len(data)-1])); err == nil {
			t.Fatal("a backup that lacks its last byte passed")
		}
	})
}
