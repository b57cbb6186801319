package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestABackupDoesNotReplaceOneThatEndedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	late := writeWhole(path, func(*os.File) error {
		return writeWhole(path, func(f *os.File) error { _, err := f.WriteString("first"); return err })
	})
	text, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); !errors.Is(late, fs.ErrExist) || string(text) != "first" || len(files) != 1 {
		t.Errorf("the later backup gave %v, the file holds %q, and the folder %v", late, text, files)
	}
}

func TestABackupWaitsForALeader(t *testing.T) {
	t.Parallel()
	cluster := driftprooftest.New(t, driftprooftest.Options{})
	stopped := []string{cluster.Leader()}
	others := slices.DeleteFunc(cluster.Servers(), func(addr string) bool { return addr == stopped[0] })
	stopped = append(stopped, others[0])
	cluster.Stop(stopped[1])
	cluster.Stop(stopped[0])
	a := &app{ctx: t.Context(), clock: clock.System{}, connection: connection{Addr: others[1], Timeout: 2 * time.Minute}}
	leads := func(s driftproof.Status, err error) bool { return err != nil || s.Leader != 0 }
	if s, err := a.statusWhile(time.Minute, leads); leads(s, err) {
		t.Fatalf("the last server still names leader %d: %v", s.Leader, err)
	}
	taken := make(chan error, 1)
	go func() { taken <- backupCmd{File: filepath.Join(t.TempDir(), "backup"), NewFolder: true}.Run(a) }()
	select {
	case err := <-taken:
		t.Fatalf("with no leader, the backup ended at once: %v", err)
	case <-time.After(4 * electionTimeout):
	}
	cluster.Start(stopped[0])
	cluster.Start(stopped[1])
	if err := <-taken; err != nil {
		t.Error(err)
	}
}
