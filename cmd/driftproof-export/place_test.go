//go:build integration

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/driftproof/driftproof"
)

func parquetFiles(t *testing.T, dir string) []string {
	files, err := filepath.Glob(filepath.Join(dir, "*", "*.parquet"))
	check(t, err)
	return files
}

// awaitRows waits until a folder has all events, and checks that it has each once.
func (r *trial) awaitRows(dir string) {
	await(r.t, "all is exported", func() bool {
		found := copied{t: r.t, last: map[string]int{}}
		for _, name := range parquetFiles(r.t, dir) {
			rows, err := parquet.ReadFile[row](name)
			check(r.t, err)
			for _, e := range rows {
				found.take(e.Shard, int(e.Seq), e.Subject, e.Data)
			}
		}
		if found.repeats > 0 {
			r.t.Fatalf("%d events are in two files", found.repeats)
		}
		return found.new == r.each*streams
	})
}

func awaitPositions(t *testing.T, dir string) {
	for share := range shares {
		await(t, "the share has a position", func() bool {
			var b bookmark
			text, _ := os.ReadFile(filepath.Join(dir, (&series{share: share}).bookmarkName()))
			return json.Unmarshal(text, &b) == nil && len(b.Position) > 0
		})
	}
}

func (r *trial) wantRefusal(want string, args ...string) {
	r.t.Helper()
	cmd := r.command(args...)
	defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
		r.t.Fatalf("%v gave %v: %s", args, err, out)
	}
}

// exportAll runs a copy until it has all events, and the group has saved a position.
func (r *trial) exportAll(dir string, flags ...string) {
	copying := r.start(append([]string{"parquet", "out", dir, "--file-age=50ms"}, flags...)...)
	r.grow(3)
	r.awaitRows(dir)
	client := r.cluster.Client()
	await(r.t, "the group has been read", func() bool {
		used, err := isUsed(r.t.Context(), client, owner{Group: "out", Shares: shares})
		return err == nil && used
	})
	check(r.t, copying.Process.Signal(syscall.SIGTERM))
	check(r.t, copying.Wait())
}

func TestABareMountPointIsNotTakenForTheFolder(t *testing.T) {
	r, dir, bare := newTrial(t), t.TempDir(), t.TempDir()
	r.wantRefusal("start once with --new-folder", "parquet", "out", bare)
	r.exportAll(dir, "--new-folder")
	r.wantRefusal("that it is mounted", "parquet", "out", bare)
	r.wantRefusal("has been read before", "parquet", "out", bare, "--new-folder")
	check(t, r.cluster.Client().Admin().Seek(t.Context(), "out", driftproof.SeekOptions{Start: true}))
	r.wantRefusal("has been read before, or moved", "parquet", "out", bare, "--new-folder")
	if left, err := filepath.Glob(filepath.Join(bare, "[^.]*")); err != nil || len(left) > 0 {
		t.Errorf("the mount point has %v: %v", left, err)
	}
	r.exportAll(dir)
}

func TestAnotherGroupOrClusterIsRefusedTheFolder(t *testing.T) {
	r, dir := newTrial(t), t.TempDir()
	r.exportAll(dir, "--new-folder")
	check(t, r.cluster.Client().Admin().PutGroup(t.Context(), driftproof.Group{Name: "wider", Prefix: "scans/", Shares: 2 * shares}))
	r.wantRefusal(`belongs to the group "out"`, "parquet", "wider", dir, "--new-folder")
	to, err := openStore(t.Context(), dir)
	check(t, err)
	restored := owner{"another", "out", "scans/", shares}
	_, atGrant := openSeries(t.Context(), to, restored, 1)
	for _, err := range []error{claim(t.Context(), to, restored, true, true), atGrant} {
		if !strings.Contains(fmt.Sprint(err), "the place belongs to") {
			t.Errorf("another cluster got %v", err)
		}
	}
}

func TestAShareThatAResizeHasAddedIsToldToResizeBack(t *testing.T) {
	_, to := newFolder(t)
	check(t, claim(t.Context(), to, ours, false, true))
	wider := ours
	wider.Shares++
	if _, err := openSeries(t.Context(), to, wider, 1); !strings.Contains(fmt.Sprint(err), "resize the group back") {
		t.Errorf("it got %v", err)
	}
}

// The copy of the folder is older than its last files, as that of a volume is which was copied while the export ran.
func TestARunningExportFollowsItsPathToAnotherFolder(t *testing.T) {
	r, parent := newTrial(t), t.TempDir()
	dir, older := filepath.Join(parent, "place"), filepath.Join(parent, "copy")
	check(t, os.Mkdir(dir, 0o700))
	r.exportAll(dir, "--new-folder")
	check(t, os.CopyFS(older, os.DirFS(dir)))
	r.start("parquet", "out", dir, "--file-age=50ms")
	r.grow(3)
	r.awaitRows(dir)
	check(t, os.Rename(dir, filepath.Join(parent, "detached")))
	check(t, os.Rename(older, dir))
	r.grow(3)
	r.awaitRows(dir)
}

func TestAFolderOfRelease7GoesOnOnceTheOperatorHasSaidSo(t *testing.T) {
	r, dir := newTrial(t), t.TempDir()
	r.exportAll(dir, "--new-folder")
	check(t, os.WriteFile(filepath.Join(dir, oldMark), []byte("RANDOM"), 0o600))
	for share := range shares {
		name := filepath.Join(dir, (&series{share: share}).bookmarkName())
		var b bookmark
		text, err := os.ReadFile(name)
		check(t, err)
		check(t, json.Unmarshal(text, &b))
		text, err = json.Marshal(map[string]any{"file": b.File, "position": b.Position})
		check(t, err)
		if check(t, os.WriteFile(name, text, 0o600)); share == 1 { // as after a kill between the first file and its bookmark
			check(t, os.Remove(name))
		}
	}
	check(t, r.cluster.Client().Admin().PutGroup(t.Context(), driftproof.Group{Name: "wider", Prefix: "scans/", Shares: 2 * shares}))
	r.wantRefusal("give a new group a new folder", "parquet", "wider", dir, "--new-folder")
	r.wantRefusal("release 0.7.0 has written", "parquet", "out", dir)
	r.exportAll(dir, "--new-folder")
	r.exportAll(dir)
}

func TestASeekStopsNoShareThatHasClosedNoFile(t *testing.T) {
	for _, events := range []int{0, 5} {
		t.Run(fmt.Sprint(events), func(t *testing.T) {
			r, dir := newTrial(t), t.TempDir()
			if events > 0 {
				r.grow(events)
			}
			copying := r.start("parquet", "out", dir, "--new-folder", "--file-age=1h")
			awaitPositions(t, dir)
			check(t, copying.Process.Kill())
			check(t, r.cluster.Client().Admin().Seek(t.Context(), "out", driftproof.SeekOptions{Since: time.Now().Add(-time.Hour)}))
			r.exportAll(dir)
		})
	}
}

func TestNewFolderIsSpentBeforeTheFirstEvent(t *testing.T) {
	r := newTrial(t)
	first := r.start("parquet", "out", t.TempDir(), "--new-folder")
	client := r.cluster.Client()
	await(t, "the group has a position", func() bool {
		used, err := isUsed(t.Context(), client, owner{Group: "out", Shares: shares})
		return err == nil && used
	})
	check(t, first.Process.Kill())
	r.wantRefusal("has been read before", "parquet", "out", t.TempDir(), "--new-folder")
}
