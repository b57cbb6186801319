package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
)

func TestAFetchDeletesNoRunOfTheOldCluster(t *testing.T) {
	old := startSets(t, local.Config{Servers: 1, StorageSets: 1})
	old.addSet(old.Sets[0])
	for _, shard := range spreadShards(t, old.client(), 2) {
		put(t, old.client(), shard, 5)
	}
	repository, made := filepath.Join(t.TempDir(), "backups"), filepath.Join(t.TempDir(), "new")
	old.backupTo(repository)
	eventually(t, func() error { return contains(fmt.Sprint(sealedRuns(old.Storage[0])), ".run") })
	check(t, old.Close())
	succeeds(t, command(nil, "restore", repository, made, "--server", "127.0.0.1:1", "--storage-set", "127.0.0.1:2,127.0.0.1:3,127.0.0.1:4", "--defer-events", "--above", "1"))
	restored := filepath.Join(made, "data", "storage-2")

	for why, gone := range map[string][]string{
		"one folder was copied over another": nil,
		"which the restore did not write":    {only(t, old.Storage[0].Dir, "driftproof.*")},
		"not a whole copy":                   {only(t, restored, "driftproof.*"), "restored.json"},
	} {
		mixed := t.TempDir()
		copyOver(t, old.Storage[0].Dir, mixed)
		copyOver(t, restored, mixed)
		for _, name := range gone {
			check(t, os.Remove(filepath.Join(mixed, filepath.Base(name))))
		}
		runs := filepath.Join(mixed, "sets", "1", "runs")
		check(t, os.WriteFile(filepath.Join(runs, "later.run"), []byte("events from after the backup"), 0o600))
		size := folderBytes(t, runs)
		if fails(t, command(nil, "restore", repository, mixed, "--fetch-events"), why); folderBytes(t, runs) != size {
			t.Errorf("the fetch changed the old runs, and said %q", why)
		}
	}

	// A copy that lacks only the order must not start with no events.
	check(t, os.Remove(filepath.Join(restored, "fetch-events.json")))
	cmd := command(nil, "storage", "--config", filepath.Join(made, "storage-2", "driftproof.toml"), "--dir", restored)
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	fails(t, cmd, "not a whole copy")
}

func TestAFailedFetchCanBeRepeatedOnAFolderThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1})
	put(t, old.client(), "orders", 5)
	repository, made := filepath.Join(t.TempDir(), "backups"), filepath.Join(t.TempDir(), "new")
	old.backupTo(repository)
	succeeds(t, command(nil, "restore", repository, made, "--server", "127.0.0.1:1", "--defer-events", "--above", "1", "--beside-old"))
	dir := filepath.Join(made, "data", "server-1")
	label := filepath.Join(dir, filepath.Base(only(t, dir, "driftproof.*")))
	check(t, os.Rename(label, strings.Replace(label, "restored+", "", 1)))
	fails(t, command(nil, "restore", t.TempDir(), dir, "--fetch-events"))
	succeeds(t, command(nil, "restore", repository, dir, "--fetch-events"))
}

func TestARestoreRevivesNoRetentionRuleUnasked(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1})
	put(t, old.client(), "orders", 5)
	succeeds(t, old.command("retention", "set", "orders", "--max-age", "1h"))
	file, dir := old.backup(), filepath.Join(t.TempDir(), "new")
	fails(t, command(nil, "restore", file, dir, "--member", keptMember, "--above", "1"), "--retention keep")
	if _, err := os.Stat(dir); !os.IsNotExist(err) {
		t.Errorf("the refused restore made its folder: %v", err)
	}
	check(t, contains(succeeds(t, command(nil, "restore", "--check", file)), `"orders"`, "1h", "--retention"))
	for choice, want := range map[string]int{"keep": 1, "drop": 0} {
		c := restore(t, file, freePort(t), nil, "--retention", choice, "--above", "1")
		if rules, err := c.client().Admin().Retention(deadline(t)); err != nil || len(rules) != want {
			t.Errorf("with --retention %s, the rules are %v: %v", choice, rules, err)
		}
	}
}

func TestARestoreSaysThatItDropsThePreferredZones(t *testing.T) {
	t.Parallel()
	old := open(t, local.Config{Servers: 1})
	n := old.Servers[0]
	s, err := server.Start(server.Config{Node: server.Node{Cluster: old.ID, Members: []*pb.Member{n.Member()}, Zone: "north"}, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir})
	check(t, err)
	t.Cleanup(func() { _ = s.Stop() })
	put(t, old.client(), "orders", 1)
	if said := succeeds(t, command(nil, "restore", "--check", old.backup())); strings.Contains(said, "leader prefer") {
		t.Errorf("with no preferred zone, it said %s", said)
	}
	eventually(t, func() error { return old.client().Admin().PreferZones(deadline(t), "north") })
	file := old.backup()
	for _, args := range [][]string{{"restore", "--check", file}, {"restore", file, filepath.Join(t.TempDir(), "new"), "--member", keptMember, "--above", "1", "--beside-old"}} {
		check(t, contains(succeeds(t, command(nil, args...)), "north", "driftproof leader prefer"))
	}
}
