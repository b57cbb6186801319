package operations

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// copyOver does what `cp -r from/. to` does.
func copyOver(t *testing.T, from, to string) {
	t.Helper()
	check(t, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(to, name), 0o700))
		}
		data, err := os.ReadFile(filepath.Join(from, name))
		return errors.Join(err, os.WriteFile(filepath.Join(to, name), data, 0o600))
	}))
}

func TestARestoredFolderRunsOnlyAsTheRestoreMadeIt(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1})
	put(t, old.client(), "s", 5)
	file, made := old.backup(), filepath.Join(t.TempDir(), "new")
	put(t, old.client(), "s", 3)
	old.backup() // seals a run that the first backup lacks
	check(t, old.Close())
	succeeds(t, command(nil, "restore", file, made, "--member", keptMember, "--above", "1", "--beside-old", "--longest-lease", "0s"))
	restored := filepath.Join(made, "data", "server-1")
	oldLabel, newLabel := filepath.Base(only(t, old.Servers[0].Dir, "driftproof.*")), filepath.Base(only(t, restored, "driftproof.*"))
	refused := func(dir, label, why string) {
		t.Helper()
		cmd := command(nil, "server", "--dir", dir, "--cluster", strings.Split(label, ".")[2], "--id", "1", "--member", keptMember, "--witness-dir", t.TempDir())
		defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
		fails(t, cmd, why)
	}

	mixed := old.Servers[0].Dir
	copyOver(t, restored, mixed)
	refused(mixed, newLabel, "one folder was copied over another")
	refused(mixed, oldLabel, "one folder was copied over another")
	check(t, os.Remove(filepath.Join(mixed, oldLabel)))
	refused(mixed, newLabel, "which the restore did not write")

	dir := t.TempDir()
	copyOver(t, restored, dir)
	check(t, errors.Join(os.Remove(filepath.Join(dir, "restored.json")), os.Remove(only(t, dir, "runs/*.run"))))
	refused(dir, newLabel, "not a whole copy")

	copyOver(t, restored, dir)
	check(t, os.Truncate(only(t, dir, "runs/*.run"), 10))
	refused(dir, newLabel, "not a whole copy")

	copyOver(t, restored, dir)
	for _, next := range []driftproof.Seq{7, 8} {
		cmd, config := serveFolder(t, dir)
		server, err := local.Spawn(cmd)
		check(t, err)
		t.Cleanup(server.Kill)
		client := dial(t, config)
		put(t, client, "s", 1)
		if info := readAll(t, client, "s"); info.Next != next {
			t.Errorf("the stream is %+v, and should end before %d", info, next)
		}
		check(t, client.Close())
		server.Kill()
	}
	copyOver(t, restored, dir)
	refused(dir, newLabel, "after that had been used")
}

// sealedEvents counts the events in a data folder's runs.
func sealedEvents(t *testing.T, dir string) (events uint64) {
	t.Helper()
	files, err := filepath.Glob(filepath.Join(dir, "runs", "*.run"))
	check(t, err)
	for _, file := range files {
		info, _ := run.ParseName(strings.TrimSuffix(filepath.Base(file), ".run"))
		events += info.Events
	}
	return events
}

func TestBackupHoldsNoTrimmedEvent(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	client := c.client()
	// Random bytes are not compressed, so they can be looked for. Too few are trimmed for the server to rewrite a run.
	events := map[string][][]byte{}
	for round := range 2 {
		for _, shard := range []string{"all", "some", "none"} {
			lease, err := client.Acquire(deadline(t), shard)
			check(t, err)
			for range 4 {
				event := make([]byte, map[string]int{"all": 64, "some": 64, "none": 200 << 10}[shard])
				_, _ = rand.Read(event)
				events[shard] = append(events[shard], event)
				check(t, lease.Send(deadline(t), nil, event))
			}
			check(t, lease.Release(deadline(t)))
		}
		if round == 0 {
			c.backup() // so that some are in a run, and some only in the log
		}
	}
	first := map[string]driftproof.Seq{"all": 9, "some": 7, "none": 1}
	for shard, before := range first {
		_, err := client.Admin().Trim(deadline(t), shard, before)
		check(t, err)
	}
	file := c.backup()
	data, err := os.ReadFile(file)
	check(t, err)
	restored := restore(t, file, freePort(t), nil)
	for shard, all := range events {
		for i, event := range all[:first[shard]-1] {
			if bytes.Contains(data, event[8:40]) {
				t.Errorf("the backup holds event %d of %s, which was trimmed", i+1, shard)
			}
		}
		var kept [][]byte
		for e, err := range restored.client().Read(deadline(t), shard, driftproof.ReadOptions{}) {
			check(t, err)
			kept = append(kept, bytes.Clone(e.Data))
		}
		if want := all[first[shard]-1:]; len(kept) != len(want) || !bytes.Equal(bytes.Join(kept, nil), bytes.Join(want, nil)) {
			t.Errorf("%s has %d events, which are not the %d that were kept", shard, len(kept), len(want))
		}
	}
	succeeds(t, restored.command("verify"))
}

// Each backup is of 40 events, of which 4 were trimmed. The one of version 1 holds those too.
func TestKeptBackupsGiveEachServerItsOwnFilesWithNoTrimmedEvent(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"v1.backup", "v2.backup"} {
		data, err := os.ReadFile(filepath.Join("testdata", name))
		file := filepath.Join(t.TempDir(), name)
		check(t, errors.Join(err, os.WriteFile(file, data, 0o600)))
		c := restore(t, file, freePort(t), nil, "--retention", "keep", "--above", "1") // this machine's clock may be behind the backup's date
		if info := readAll(t, c.client(), "kept"); info.First != 5 || info.Next != 41 {
			t.Errorf("%s: the stream is %+v", name, info)
		}
		var seen []os.FileInfo
		for _, n := range c.Servers {
			if events := sealedEvents(t, n.Dir); events != 36 {
				t.Errorf("%s: %s has %d events on its disk", name, n.Name, events)
			}
			info, err := os.Stat(only(t, n.Dir, "runs/*.run"))
			check(t, err)
			for _, other := range seen {
				if os.SameFile(info, other) {
					t.Errorf("%s: %s shares a run's file with another server", name, n.Name)
				}
			}
			seen = append(seen, info)
		}
	}
}

func TestRestoreRevivesNoKey(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Secure: true, Servers: 1})
	admin := old.client().Admin()
	put(t, old.client(), "s", 1)
	secrets := map[uint64]string{1: old.Key}
	for id := uint64(2); id <= 4; id++ {
		secrets[id] = old.newKey(driftproof.RoleRead, "")
	}
	check(t, admin.RevokeKey(deadline(t), 4))
	file := old.backup()
	check(t, admin.RevokeKey(deadline(t), 3))
	check(t, contains(succeeds(t, command(nil, "restore", "--check", file)), "read", "revoked", "--keep-keys"))
	fails(t, command(nil, "restore", "--check", file, "--keep-keys", "2,4"), `not "4"`)

	for keep, want := range map[string]string{"": "[]", "2": "[2]", "all": "[1 2 3]"} {
		dir := filepath.Join(t.TempDir(), "new")
		succeeds(t, command(nil, "restore", file, dir, "--port", fmt.Sprint(freePort(t)), "--keep-keys="+keep, "--longest-lease", "10s"))
		c := open(t, local.Config{Dir: dir})
		if c.Key = old.Key; keep != "all" {
			secret, err := os.ReadFile(filepath.Join(dir, "admin.key"))
			check(t, err)
			c.Key = strings.TrimSpace(string(secret))
		}
		check(t, c.Start(deadline(t)))
		c.healthy()
		var valid []uint64
		for id := uint64(0); id <= 4; id++ { // 0 is no key at all
			out, err := command(append(c.env(), "DRIFTPROOF_KEY="+secrets[id]), "read", "s").CombinedOutput()
			if err == nil {
				valid = append(valid, id)
			} else {
				check(t, contains(string(out), "needs an API key"))
			}
		}
		if fmt.Sprint(valid) != want {
			t.Errorf("with --keep-keys=%s the valid keys are %v, not %s", keep, valid, want)
		}
		check(t, c.Close())
	}
}
