package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	versions "github.com/driftproof/driftproof/internal/version"
)

// freedTo30 are runs that have freed events which their state keeps, as after a trim that a vouch has lost.
var freedTo30 = []string{"(1-30)", "31-40"}

func TestANewBackupIsRefusedIfItLacksEventsThatTheClusterKeeps(t *testing.T) {
	for first, refused := range map[wire.Seq]bool{5: true, 30: true, 31: false} {
		accept := func(b *Backup) error {
			return b.NoneLost(func() (map[string]wire.Seq, error) { return map[string]wire.Seq{"kept": first}, nil })
		}
		opened, err := Open(t.Context(), withRuns(t, version, freedTo30))
		must(t, err)
		_, relayed := Relay(io.Discard, withRuns(t, version, freedTo30), nil, accept)
		for _, err := range []error{accept(opened), relayed} {
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), `"kept" below 31`) {
				t.Errorf("the cluster keeps the stream from %d on, and the check gave %v", first, err)
			}
		}
	}
}

// The cluster's group has read on since the backup's instant, so the cluster was right to trim.
func TestANewBackupIsRefusedIfItLacksEventsThatItsRulesKeepForAReader(t *testing.T) {
	for _, waitFor := range [][]string{nil, {"g"}} {
		b, err := Open(t.Context(), withRuns(t, version, freedTo30))
		must(t, err)
		b.State.BeginAt(versions.V7)
		var out state.Outcome
		must(t, b.State.Apply(b.Index+1, wire.CommandsEntry(wire.KindCommands, 0,
			&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "g", Shards: 1, Group: &pb.GroupSpec{Prefix: "kept"}}}},
			&pb.Request{Body: &pb.Request_PutRetention{PutRetention: &pb.RetentionRule{Name: "kept", MaxAgeMs: 1, WaitFor: waitFor}}}), &out))
		err = b.NoneLost(func() (map[string]wire.Seq, error) { return map[string]wire.Seq{"kept": 31}, nil })
		if (err != nil) != (waitFor != nil) || err != nil && !strings.Contains(err.Error(), `the group "g" still needed`) {
			t.Errorf("under a rule that waits for %q, the check gave %v", waitFor, err)
		}
	}
}

func TestANewBackupWithAHoleIsRefused(t *testing.T) {
	b, err := Open(t.Context(), withRuns(t, version, []string{"(1-4) 5-20", ""}))
	must(t, err)
	if err := b.NoneLost(nil); err == nil || !strings.Contains(err.Error(), `events 21 to 40 of "kept"`) {
		t.Errorf("the check gave %v", err)
	}
}

func TestARepositoryTakesNoBackupThatLacksEventsOfItsState(t *testing.T) {
	r := Repository{Objects: archive.New(archive.Folder{FS: disk.WriteOnce{Dir: disk.Dir(t.TempDir())}}, clock.System{}),
		Scratch: func() (Scratch, error) { return os.CreateTemp(t.TempDir(), "") }}
	manifest, err := Check(withRuns(t, version, freedTo30))
	must(t, err)
	_, err = r.Add(t.Context(), manifest.Cluster, false, []Source{func(_ context.Context, _ Reach, read func(io.Reader) error) error {
		return read(withRuns(t, version, freedTo30, func(m *Manifest) { m.Sets = 1 }))
	}})
	if !errors.Is(err, errLostTrim) || !strings.Contains(err.Error(), `"kept" below 31`) {
		t.Errorf("adding it gave %v", err)
	}
	if listed, err := r.List(t.Context()); err != nil || len(listed) > 0 {
		t.Errorf("the repository lists %v: %v", listed, err)
	}
}
