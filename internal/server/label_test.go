package server

import (
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/disk"
)

func TestALabelThatAKilledProcessMadeOutlivesAPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		fs := disk.NewMem(rand.New(rand.NewPCG(seed, 0)))
		f, err := openFolder("data", fs, "test", 4)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := fs.Create(f.label); err != nil {
			t.Fatal(err)
		}
		fs.Restart()
		if _, err := openFolder("data", fs, "test", 4); err != nil {
			t.Fatal(err)
		}
		if fs.Crash(); len(fs.Files()) == 0 {
			t.Fatal("the label is gone")
		}
	}
}
