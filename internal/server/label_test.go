package server

import (
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/version"
)

func TestALabelThatAKilledProcessMadeOutlivesAPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		fs := disk.NewMem(rand.New(rand.NewPCG(seed, 0)))
		if _, err := openFolder("data", fs, "test", 4, version.This()); err != nil {
			t.Fatal(err)
		}
		if _, err := fs.Create(label{version.First, "v1.0", "test", "4"}.name()); err != nil {
			t.Fatal(err)
		}
		fs.Restart()
		if _, err := openFolder("data", fs, "test", 4, version.This()); err != nil {
			t.Fatal(err)
		}
		if fs.Crash(); len(fs.Files()) == 0 {
			t.Fatal("the label is gone")
		}
	}
}
