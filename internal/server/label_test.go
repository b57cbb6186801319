package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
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

func TestAFolderOpensUnderEveryProgramThatKnowsItsVersion(t *testing.T) {
	program := func(release string, newest uint8) version.Program {
		return version.Program{Release: release, Oldest: max(newest-1, version.First), Newest: newest}
	}
	fs := disk.NewMem(rand.New(rand.NewPCG(1, 0)))
	founding := Founding{Cluster: "test", ID: 1, Members: []*pb.Member{{Id: 1, PeerAddr: "a:1", DoorAddr: "a:2"}}, FS: fs, Witness: disk.Dir(t.TempDir()), Program: program("v2.0.1-rc.1", 4)}
	if err := Found("data", founding); err != nil {
		t.Fatal(err)
	}
	for newest, want := range map[uint8]string{3: "run release v2.0.1-rc.1, or another that supports version 4", 4: "<nil>", 5: "<nil>", 6: "<nil>"} {
		if _, err := openFolder("data", fs, "test", 1, program("other", newest)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("a program for versions up to %d gave %v", newest, err)
		}
	}
}

func TestANodeOpensTheEmptyFolderThatItLabelled(t *testing.T) {
	fs, program := disk.NewMem(rand.New(rand.NewPCG(1, 0))), version.Program{Release: "later", Oldest: 8, Newest: 9}
	for range 2 {
		f, err := openFolder("data", fs, "test", 1, program)
		if err != nil {
			t.Fatal(err)
		}
		if tracker, err := f.track(); err != nil || tracker.Known() != version.First || tracker.Current() != program.Oldest {
			t.Fatalf("the tracker is %+v (%v)", tracker, err)
		}
	}
}
