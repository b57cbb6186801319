package storage

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An export may end after any run, and go on from another node. So each event through that run must be accounted for.
func TestAnExportAccountsForEventsThatWereTrimmedAndMergedAfterItsCut(t *testing.T) {
	t.Parallel()
	h := newHistory(13, 30)
	n := newNode(t, h, newMem(1), small)
	h.grow(170)
	h.cut()
	n.settle()
	at := n.latest()
	h.grow(400)
	h.trimAll()
	n.settle()
	n.reclaim(false)
	if r, _ := n.runs().Next(at.Index - 1); r.Through == at.Index || r.Events > 0 {
		t.Fatalf("no trimmed run reaches across entry %d: %v", at.Index, n.runs())
	}
	reach := slices.Repeat([]wire.Seq{1}, len(h.streams))
	must(t, n.call().Export(t.Context(), Tip{Index: 1}, at, func(wire.ShardID) wire.Seq { return 1 }, func(write func(io.Writer) (run.Info, error)) error {
		var file bytes.Buffer
		info, err := write(&file)
		must(t, err)
		r, err := run.Open(info, bytes.NewReader(file.Bytes()))
		must(t, err)
		for c := r.Seek(nil, 0, 0); c.Next(); {
			reach[c.Span().Shard] = max(reach[c.Span().Shard], c.Span().End)
		}
		for id, s := range h.streams {
			if int(reach[id]) <= len(s.events) && s.events[reach[id]-1].Index <= info.Through {
				t.Fatalf("the runs through %s say nothing of event %d of stream %d", info.Name(), reach[id], id)
			}
		}
		return nil
	}))
}
