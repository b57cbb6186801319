package replica

import (
	"testing"
	"time"
)

func TestAFastLogHasFewerSnapshotsForItsBytes(t *testing.T) {
	for _, c := range []struct {
		logged int64
		after  time.Duration
		due    bool
	}{
		{snapshotEvery - 1, time.Hour, false},
		{snapshotEvery, snapshotGap, true},
		{snapshotStretch*snapshotEvery - 1, snapshotGap - 1, false},
		{snapshotStretch * snapshotEvery, 0, true},
	} {
		if s := (&snapshots{logged: c.logged, began: time.Minute}); s.due(time.Minute+c.after) != c.due {
			t.Errorf("%+v does not hold", c)
		}
	}
}
