package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
)

// No backup may pass for whole while it lacks events that its state has.
func TestNoBackupHidesEventsThatALostTrimFreed(t *testing.T) {
	v := newVault(t)
	v.check(v.client.Admin().DrainSet(v.Context(), 0))
	for range 3 {
		v.check(v.writeKept())
	}
	v.check(v.client.Admin().Erase(v.Context())) // which seals
	saved := t.TempDir()
	for _, n := range v.Servers {
		n.Kill()
	}
	v.check(os.CopyFS(filepath.Join(saved, "records"), os.DirFS(v.RecordDir())))
	for _, n := range v.Servers {
		v.check(os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(n.Dir)))
		v.launch(n)
	}
	v.healthy()
	v.ok("trim", "kept/0", "--before", "3")
	v.check(v.client.Admin().Erase(v.Context()))
	for _, n := range v.Servers {
		n.Kill()
	}
	v.check(os.RemoveAll(v.RecordDir()))
	v.check(os.CopyFS(v.RecordDir(), os.DirFS(filepath.Join(saved, "records"))))
	for _, n := range v.Servers { // with no witness and an old record, this cannot be told from a reboot
		v.check(os.RemoveAll(n.Dir))
		v.check(os.RemoveAll(n.WitnessDir))
		v.check(os.CopyFS(n.Dir, os.DirFS(filepath.Join(saved, n.Name))))
		v.launch(n)
	}
	eventually(t, "the cluster halts", func() bool {
		status, err := v.client.Admin().Status(v.Context())
		return err == nil && status.Leader == 0 && slices.ContainsFunc(status.Reasons, func(why string) bool { return strings.Contains(why, "has seen a commit") })
	})
	file, repository := filepath.Join(saved, "backup"), filepath.Join(saved, "backups")
	toFile, toRepository, toPipe := v.start("backup", file, "--new-folder"), v.start("backup", "--to", repository, "--new-folder"), v.start("backup", "-")
	var posting sync.WaitGroup
	for _, n := range v.Servers {
		posting.Go(func() {
			if _, err := postBackup(n.Door); err == nil {
				t.Errorf("POST /backup to %s gave a backup", n.Name)
			}
		})
	}
	posting.Wait()
	toFile.exits(1)
	toRepository.exits(1)
	toPipe.exits(1)

	for _, id := range []string{"1", "2"} {
		eventually(t, "a vouch", func() bool {
			return v.succeeds("member", "vouch", id, "--accept-risk", "--above", "1", "--longest-lease", "0s")
		})
	}
	v.healthy()
	if first := must(v.client.Describe(v.Context(), "kept/0")).First; first != 3 {
		t.Errorf("the stream begins at %d, and the lost trim was before 3", first)
	}
	v.ok("backup", file)
	v.ok("restore", "--check", file)
	v.ok("backup", "-")
	v.ok("backup", "--to", repository)
	v.ok("restore", "--check", repository)
	taken := must(backup.Open(t.Context(), bytes.NewReader(must(postBackup(v.Servers[0].Door)))))
	v.check(taken.Whole())
	id, _ := taken.State.Lookup("kept/0")
	if first, _ := taken.State.Bounds(id); first != 3 {
		t.Errorf("in the backup the stream begins at %d", first)
	}
}

// postBackup takes a backup as curl would, with no look at the trailers.
func postBackup(door string) ([]byte, error) {
	resp, err := http.Post("http://"+door+backup.Path, "", nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", resp.Status, data)
	}
	return data, err
}
