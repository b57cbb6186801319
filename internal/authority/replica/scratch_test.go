package replica

import (
	"io"
	"testing"
)

func TestATemporaryFileLeavesTheDiskItsReserve(t *testing.T) {
	r := startAlone(t)
	r.until("the node hosts its set", func() bool { return r.backUp(io.Discard) == nil })
	f, got := must(r.storage.Scratch()), make([]byte, 5)
	defer f.Close()
	must(f.WriteAt([]byte("bytes"), 0))
	if must(f.ReadAt(got, 0)); string(got) != "bytes" {
		t.Errorf("it gave back %q", got)
	}
	r.low.Store(true)
	if _, err := f.WriteAt([]byte("more"), 5); err == nil {
		t.Error("it grew on a disk that is nearly full")
	}
}
