package lab

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	runs "github.com/driftproof/driftproof/internal/storage/run"
)

func TestEachByteIsCountedOnceAtEachStageOfUpkeep(t *testing.T) {
	node, watch := t.TempDir(), runWatch{}
	dir := filepath.Join(node, "sets", "1", catalog.Dir)
	file := func(after, through uint64, level uint8, bytes int64, archived bool) catalog.Run {
		return catalog.Run{Info: runs.Info{Extent: runs.Extent{After: after, Through: through, Level: level}, Bytes: bytes}, Archived: archived}
	}
	third := file(20, 30, 0, 5, false)
	for _, step := range []struct {
		name  string
		files []catalog.Run
		want  backlog
	}{
		{"two windows", []catalog.Run{file(0, 10, 0, 7, false), file(10, 20, 0, 9, false)}, backlog{Windows: 2, WindowBytes: 16, Sealed: 16}},
		{"their merge and a third", []catalog.Run{file(0, 20, 1, 14, false), third}, backlog{Windows: 1, WindowBytes: 5, MergedBytes: 14, Sealed: 5}},
		{"the move", []catalog.Run{file(0, 20, 1, 14, true), third}, backlog{Windows: 1, WindowBytes: 5, Archived: 14}},
		{"a rewrite", []catalog.Run{file(0, 20, 1, 3, true), third}, backlog{Windows: 1, WindowBytes: 5}},
		{"a wiped disk", nil, backlog{}},
	} {
		must(t, os.RemoveAll(dir))
		must(t, os.MkdirAll(dir, 0o700))
		for _, r := range step.files {
			must(t, os.WriteFile(filepath.Join(dir, r.File()), nil, 0o600))
		}
		if got := watch.look(node); got != step.want {
			t.Errorf("after %s: %+v, want %+v", step.name, got, step.want)
		}
	}
}
