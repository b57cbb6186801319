package storage

import (
	"path"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// takesNoRuns is a disk that takes bundles, and no run.
type takesNoRuns struct{ disk.FS }

func (d takesNoRuns) Create(name string) (disk.File, error) {
	if path.Base(path.Dir(name)) == catalog.Dir {
		return nil, syscall.EIO
	}
	return d.FS.Create(name)
}

// The state keeps only so many windows for a node, so the node must not ask it to.
func TestANodeThatStoresNoRunsKeepsItsBundlesVerdictsItself(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 20)
	v := &voter{t: t, history: h, id: 1, sealed: catalog.Origin, epochs: []*pb.Epoch{{Id: 1}}}
	v.applied.Store(catalog.Origin)
	behind := v.add(takesNoRuns{newMem(1)}, small)
	v.add(newMem(2), small)
	v.add(newMem(3), small)
	h.grow(400)
	v.send()
	windows, cut := h.cutsThrough(h.last())
	v.until("the node asks for no verdict of a sealed window", func() bool {
		needs := behind.report().GetOnlyInBundles()
		return v.sealed == cut && len(needs) == 2 && needs[0] == cut
	})
	behind.shut()
	behind.open()
	v.poll()
	noted := map[uint64]uint64{}
	must(t, behind.node.SurveyVerdicts(t.Context(), v.id, func(w *pb.NotedWindow) { noted[w.GetAfter()] = w.GetVerdicts()[len(w.GetVerdicts())-1].GetIndex() }))
	at := uint64(catalog.Origin)
	for noted[at] != 0 {
		at = noted[at]
	}
	if at != cut || uint64(len(noted)) != windows {
		t.Errorf("of %d windows through %d, it has the verdicts of %v", windows, cut, noted)
	}
}
