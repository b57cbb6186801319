package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
	v.pipe("", "set", "accept-loss", "--accept-risk").exits(0, "kept/0", "lost events: 1.")
	v.healthy()
	v.ok("backup", file)
	v.ok("backup", "-")
	v.ok("backup", "--to", repository)
}
