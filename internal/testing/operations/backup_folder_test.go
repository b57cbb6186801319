package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
)

// marks is how many files show that a folder is the right one for backups.
const marks = 2

// backupFolder returns one that holds only those.
func backupFolder(t *testing.T) string {
	dir := t.TempDir()
	_, err := backup.Identify(dir)
	check(t, errors.Join(err, backup.Mark(dir)))
	return dir
}

// Moving the folder away, and leaving an empty one, is what unmounting looks like.
func TestABackupRefusesTheFolderUnderAnUnmountedShare(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	put(t, c.client(), "orders", 1)
	for kind, to := range map[string]func(share, name string) []string{
		"a file":                func(share, name string) []string { return []string{"backup", filepath.Join(share, name)} },
		"a repository":          func(share, _ string) []string { return []string{"backup", "--to", share} },
		"a repository below it": func(share, _ string) []string { return []string{"backup", "--to", filepath.Join(share, "backups")} },
		"a full backup":         func(share, _ string) []string { return []string{"backup", "--to", share, "--full"} },
	} {
		share := filepath.Join(t.TempDir(), "share")
		check(t, os.Mkdir(share, 0o700))
		succeeds(t, c.command(append(to(share, "first"), "--new-folder")...))
		check(t, errors.Join(os.Rename(share, share+".away"), os.Mkdir(share, 0o700), os.WriteFile(filepath.Join(share, "timer.log"), []byte("started\n"), 0o600)))
		fails(t, c.command(to(share, "second")...), "no backup was taken", "--new-folder")
		if entries, _ := os.ReadDir(share); len(entries) > 1 {
			t.Errorf("%s left %v", kind, entries)
		}
		check(t, errors.Join(os.RemoveAll(share), os.Rename(share+".away", share), os.RemoveAll(filepath.Join(share, "first"))))
		succeeds(t, c.command(to(share, "second")...))
	}
}

// Release 0.6.0 took backups anywhere, and left no mark. A later one can be told to.
func TestAStrayBackupDoesNotVouchForAMountPoint(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	put(t, c.client(), "orders", 1)
	point, here := filepath.Join(t.TempDir(), "backups"), t.TempDir()
	from := func(state string, flags ...string) *exec.Cmd {
		return command(append(c.env(), "XDG_STATE_HOME="+state), append([]string{"backup", "--to", point}, flags...)...)
	}
	succeeds(t, from(here, "--new-folder"))
	check(t, os.Rename(point, point+".bare"))
	succeeds(t, from(here, "--new-folder"))
	check(t, errors.Join(os.Rename(point, point+".share"), os.Rename(point+".bare", point)))
	fails(t, from(here), "no backup was taken", "not mounted")

	files, _ := filepath.Glob(filepath.Join(point, backup.FolderMark+"*"))
	for _, mark := range files {
		check(t, os.Remove(mark))
	}
	fails(t, from(t.TempDir()), "no backup was taken", "not mounted")
	check(t, errors.Join(os.RemoveAll(point), os.Rename(point+".share", point)))
	succeeds(t, from(t.TempDir()))
	succeeds(t, from(here))
}

func TestARestoreForProductionNeedsATokenAndAnOldClusterThatIsSilent(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Servers: 1}) // which has no TLS
	put(t, old.client(), "orders", 1)
	file, dir := old.backup(), filepath.Join(t.TempDir(), "new")
	for _, target := range [][]string{{"--member", keptMember}, {"--server", "127.0.0.1:1"}} {
		args := append([]string{"restore", file, dir}, target...)
		fails(t, command(nil, append(args, "--above", "1")...), "still runs at "+old.Servers[0].Peer)
		fails(t, command(nil, append(args, "--beside-old")...), "Give --above")
	}
	old.Servers[0].Kill()
	succeeds(t, command(nil, "restore", file, dir, "--member", keptMember, "--above", "1"))
}

// ageFiles makes a folder's files a day older, and returns them.
func ageFiles(t *testing.T, dir string) map[string]time.Time {
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	times := map[string]time.Time{}
	for _, file := range files {
		info, err := os.Stat(file)
		check(t, err)
		times[file] = info.ModTime().Add(-24 * time.Hour)
		check(t, os.Chtimes(file, times[file], times[file]))
	}
	return times
}

func TestACleanUpByAgeSparesAFoldersMarks(t *testing.T) {
	t.Parallel()
	c, dir := start(t, local.Config{Servers: 1}), t.TempDir()
	put(t, c.client(), "orders", 1)
	succeeds(t, c.command("backup", filepath.Join(dir, "first"), "--new-folder"))
	limit := ageFiles(t, dir)[filepath.Join(dir, "first")].Add(-12 * time.Hour)
	for day := range 3 {
		succeeds(t, c.command("backup", filepath.Join(dir, fmt.Sprint(day))))
		for file, changed := range ageFiles(t, dir) {
			if changed.Before(limit) {
				check(t, os.Remove(file))
			}
		}
	}
	if left, _ := os.ReadDir(dir); len(left) != 1+marks {
		t.Errorf("the clean-up has left %v", left)
	}
}

func TestAFoldersMarksAreOlderThanItsNewestBackup(t *testing.T) {
	t.Parallel()
	c, dir := start(t, local.Config{Servers: 1}), t.TempDir()
	put(t, c.client(), "orders", 1)
	succeeds(t, c.command("backup", filepath.Join(dir, "first"), "--new-folder"))
	newest := filepath.Join(dir, "second")
	succeeds(t, c.command("backup", newest))
	fails(t, c.command("backup", filepath.Join(dir, "third"), "--server", "9"), "no server 9")
	times := ageFiles(t, dir)
	for file, changed := range times {
		if file != newest && !changed.Before(times[newest]) {
			t.Errorf("a rotation by count would keep %s in place of the backup", file)
		}
	}
}

func TestAMarkThatRelease07PutBesideAStrayBackupShowsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	put(t, c.client(), "orders", 1)
	for _, to := range []func(dir, name string) []string{
		func(dir, name string) []string { return []string{"backup", filepath.Join(dir, name)} },
		func(dir, _ string) []string { return []string{"backup", "--to", dir} },
	} {
		for _, stray := range []bool{false, true} {
			dir := t.TempDir()
			take := func(name string, flags ...string) *exec.Cmd {
				return command(append(c.env(), "XDG_STATE_HOME="+t.TempDir()), append(to(dir, name), flags...)...)
			}
			succeeds(t, take("first", "--new-folder"))
			files, _ := filepath.Glob(filepath.Join(dir, backup.FolderMark+"*"))
			for _, file := range files {
				check(t, os.Remove(file))
			}
			ageFiles(t, dir)
			if check(t, backup.Mark(dir)); stray {
				fails(t, take("second"), "no backup was taken", "not mounted")
				succeeds(t, take("second", "--new-folder"))
			} else {
				check(t, os.Chtimes(filepath.Join(dir, backup.FolderMark), time.Unix(1e9, 0), time.Unix(1e9, 0)))
			}
			succeeds(t, take("third"))
		}
	}
}
