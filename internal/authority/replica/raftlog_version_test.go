package replica

import (
	"bytes"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/version"
)

func TestASnapshotOfAnEarlierVersionNeverReplacesTheLog(t *testing.T) {
	r := startAs(t, version.This(), version.Newest, 1, true).serving("")
	rescue := func(v uint8) error {
		m := state.New(nil)
		m.BeginAt(v)
		var all, chunk []byte
		for snapshot, done := m.BeginSnapshot(), false; !done; {
			chunk, done = snapshot.Next(chunk)
			all = append(all, chunk...)
		}
		return app{r.Replica}.Rescue(r.ctx, bytes.NewReader(all))
	}
	if err := rescue(version.First); err == nil || !strings.Contains(err.Error(), "given up") {
		t.Errorf("a snapshot of version %d gave %v", version.First, err)
	}
	if err := rescue(version.Newest); err != nil {
		t.Error(err)
	}
}
