package server

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

func TestAFoundingThatWasInterruptedCanBeRunAgain(t *testing.T) {
	for step, whole := 0, false; !whole; step++ {
		mem := disk.NewMem(rand.New(rand.NewPCG(uint64(step), 0)))
		founding := Founding{Cluster: "test", ID: 1, FS: mem, Witness: disk.Dir(t.TempDir()), Members: []*pb.Member{{Id: 1, PeerAddr: "127.0.0.1:1", DoorAddr: "127.0.0.1:2"}}}
		mem.StopAfter(step)
		whole = Found("data", founding) == nil
		mem.Crash()
		if err := Found("data", founding); err != nil && !strings.Contains(err.Error(), "already in use") || whole && err == nil {
			t.Fatalf("after %d steps, the second founding gave %v", step, err)
		}
		if f, err := openFolder("data", mem, "test", 1, version.This()); err != nil || f.empty {
			t.Fatalf("after %d steps, the folder does not open: %v", step, err)
		}
	}
}

func TestTheCopyOfARestoredFolderIsSyncedAtItsFirstStart(t *testing.T) {
	mem := disk.NewMem(rand.New(rand.NewPCG(1, 0)))
	content := bytes.Repeat([]byte("x"), 20_000)
	files := map[string][]byte{"snapshot/a": content, "sets/1/runs/b": content,
		inventoryFile: []byte(`{"version": 1, "sizes": {"snapshot/a": 20000, "sets/1/runs/b": 20000}}`),
		label{version.Newest, restoredMark, "test", "1"}.name(): nil}
	err := errors.Join(mem.MkdirAll("snapshot"), mem.MkdirAll("sets/1/runs"))
	for name, data := range files { // as cp does
		file, failed := mem.Create(name)
		if failed == nil {
			_, failed = file.WriteAt(data, 0)
		}
		err = errors.Join(err, failed)
	}
	if _, failed := openFolder("data", mem, "test", 1, version.This()); err != nil || failed != nil {
		t.Fatal(err, failed)
	}
	mem.Crash()
	for _, name := range []string{"snapshot/a", "sets/1/runs/b"} {
		if got, err := disk.ReadFile(mem, name); !bytes.Equal(got, content) {
			t.Errorf("the power cut has harmed %s (%v)", name, err)
		}
	}
}
