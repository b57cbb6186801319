package replica

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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
		if s := (&snapshots{logged: c.logged, began: time.Minute}); s.due(time.Minute+c.after, true) != c.due {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestServersTakeSnapshotsInTurns(t *testing.T) {
	members, turns := []*pb.Member{{Id: 1}, {Id: 4}, {Id: 9}}, map[uint64]int{}
	var last uint64
	lastAt := -time.Hour
	for now := time.Millisecond; now < 30*snapshotTurn; now += wire.TickCap { // the rarest ticks must not pass over a turn
		for _, m := range members {
			if !hasTurn(m.Id, members, now) {
				continue
			}
			if m.Id != last && now-lastAt <= snapshotTurn/2 {
				t.Errorf("server %d begins %v after server %d", m.Id, now-lastAt, last)
			}
			last, lastAt = m.Id, now
			turns[m.Id]++
		}
	}
	if turns[1] != 10 || turns[4] != 10 || turns[9] != 10 {
		t.Errorf("the turns are %v", turns)
	}
	if s := (&snapshots{logged: snapshotEvery}); s.due(time.Hour, false) {
		t.Error("a snapshot began out of turn")
	} else if s.logged *= snapshotStretch; !s.due(time.Hour, false) {
		t.Error("a log that is too long waits for a turn")
	}
}
