package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
)

func TestStatusAndBackupsReportEventsThatALostTrimFreed(t *testing.T) {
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
	for _, n := range v.Servers { // with no witness, this cannot be told from a reboot
		v.check(os.RemoveAll(n.Dir))
		v.check(os.RemoveAll(n.WitnessDir))
		v.check(os.CopyFS(n.Dir, os.DirFS(filepath.Join(saved, n.Name))))
		v.launch(n)
	}
	eventually(t, "the status names the loss", func() bool {
		status, err := v.client.Admin().Status(v.Context())
		return err == nil && slices.ContainsFunc(status.Reasons, func(why string) bool { return strings.Contains(why, "accept-loss") })
	})
	file, repository := filepath.Join(saved, "backup"), filepath.Join(saved, "backups")
	v.pipe("", "backup", file).exits(1, "kept/0", "accept-loss")
	v.pipe("", "backup", "--to", repository).exits(1, "kept/0", "accept-loss")
	v.pipe("", "backup", "-").exits(1, "kept/0", "accept-loss")
	for _, n := range v.Servers {
		data, err := postBackup(t, n.Door)
		if _, incomplete := backup.Check(bytes.NewReader(data)); err == nil || incomplete == nil {
			t.Errorf("POST /backup to %s gave %v, and checking its %d bytes gave %v", n.Name, err, len(data), incomplete)
		}
	}
	v.pipe("", "set", "accept-loss", "--accept-risk").exits(0, "kept/0", "lost events: 1.")
	v.healthy()
	v.ok("backup", file)
	v.ok("backup", "-")
	v.ok("backup", "--to", repository)
	v.check(must(backup.Open(t.Context(), bytes.NewReader(must(postBackup(t, v.Servers[0].Door))))).Whole())
}

// postBackup takes a backup as curl would, with no look at the trailers.
func postBackup(t *testing.T, door string) ([]byte, error) {
	resp, err := http.Post("http://"+door+backup.Path, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", resp.Status, data)
	}
	return data, err
}
