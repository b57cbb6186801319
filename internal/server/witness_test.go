package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestAServerKeepsOnlyItsOwnWitness(t *testing.T) {
	for _, next := range []struct {
		name, cluster              string
		id                         uint64
		unowned, restored, ignored bool
	}{
		{name: "a restart", cluster: "a", id: 1},
		{name: "a restored folder that is copied in again", cluster: "a", id: 1, restored: true},
		{name: "an upgrade", cluster: "a", id: 1, unowned: true},
		{name: "another cluster", cluster: "b", id: 1, ignored: true},
		{name: "another server", cluster: "a", id: 2, ignored: true},
		{name: "a restore of a cluster of an earlier release", cluster: "b", id: 1, unowned: true, restored: true, ignored: true},
	} {
		t.Run(next.name, func(t *testing.T) {
			dir := t.TempDir()
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			run := func(cluster string, id uint64, restored bool) {
				var undo teardown
				c := Config{Node: Node{Cluster: cluster, Logger: slog.New(slog.DiscardHandler)}, ID: id, WitnessDir: dir}
				_, err := c.witness(&undo, restored)
				check(err)
				check(undo.run())
			}
			run("a", 1, false)
			witness := filepath.Join(dir, "witness")
			check(os.WriteFile(witness, []byte("its last write"), 0o600))
			if next.unowned {
				check(os.Remove(filepath.Join(dir, ownerFile)))
			}
			run(next.cluster, next.id, next.restored)
			if _, err := os.Stat(witness); os.IsNotExist(err) != next.ignored {
				t.Errorf("looking for the witness gave %v", err)
			}
		})
	}
}
