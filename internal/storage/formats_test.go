package storage

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// takeRunsBack restarts the node with its runs in format 2, as release 0.4.0 wrote them.
func (n *node) takeRunsBack() {
	fileOf := func(r catalog.Run) string { return path.Join(catalog.Dir, r.File()) }
	runs, files := slices.Clone(n.runs()), map[string][]byte{}
	for _, r := range runs {
		f, err := n.fs.Open(fileOf(r))
		must(n.t, err)
		must(n.t, n.withIndex(n.t.Context(), r, func(h *catalog.Handle) (err error) {
			var earlier bytes.Buffer
			spans := h.Seek(f, 0, 0)
			defer spans.Close()
			r.Info, err = run.Write(n.t.Context(), &earlier, run.Contents{Header: h.Header(), Spans: spans, Ended: h.Ended(), Cuts: h.Cuts()})
			files[fileOf(r)] = earlier.Bytes()
			return err
		}))
		must(n.t, f.Close())
	}
	n.shut()
	for _, r := range runs {
		must(n.t, n.fs.Remove(fileOf(r)))
	}
	for name, data := range files {
		f, err := n.fs.Create(name)
		must(n.t, err)
		_, err = f.WriteAt(data, 0)
		must(n.t, errors.Join(err, f.Close()))
	}
	n.open()
}

func TestRunsOfTheEarlierFormatAreMergedWithNewOnes(t *testing.T) {
	t.Parallel()
	v := newVoter(t, newHistory(1, 1))
	n := v.add(newMem(1), small)
	formats := func() (later []bool) {
		for _, r := range n.runs() {
			must(t, n.withIndex(t.Context(), r, func(h *catalog.Handle) error { later = append(later, h.Version3()); return nil }))
		}
		return later
	}
	v.poll()
	v.addWindows(4, 100)
	v.settle()
	n.takeRunsBack()
	if v.addWindows(2, 100); !slices.Equal(formats(), []bool{false, false, true, true}) {
		t.Errorf("these say which runs are of version 3: %v", formats())
	}
	if v.settle(); !slices.Equal(formats(), []bool{false, true}) {
		t.Errorf("after the merge, these say which runs are of version 3: %v", formats())
	}
	n.check()
}
