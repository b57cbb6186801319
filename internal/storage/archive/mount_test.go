package archive

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAMountPointWithNothingMountedIsRefused(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	line := "nas:/history " + dir + "/ nfs defaults 0 0\n"
	for _, c := range []struct {
		wanted, mounted string
		refused         bool
	}{{line, "", true}, {line, line, false}, {"", "", false}, {"#" + line, "", false}} {
		tables := t.TempDir()
		for name, text := range map[string]string{"fstab": c.wanted, "mounts": c.mounted} {
			if err := os.WriteFile(filepath.Join(tables, name), []byte("/dev/sda / ext4 rw 0 0\n"+text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		link := filepath.Join(tables, "link")
		if err := os.Symlink(dir, link); err != nil {
			t.Fatal(err)
		}
		for _, folder := range []string{dir, filepath.Join(dir, "not", "made"), filepath.Join(link, "not made")} {
			if err := checkTables(folder, filepath.Join(tables, "fstab"), filepath.Join(tables, "mounts")); (err != nil) != c.refused {
				t.Errorf("%+v gave %v for %s", c, err, folder)
			}
		}
	}
}

func TestOnlyANetworkFileSystemCountsAsAShare(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	nfs := func(point string) string { return "nas:/history " + point + " nfs4 rw 0 0\n" }
	local := "/dev/sdb " + dir + " ext4 rw 0 0\n"
	for mounted, want := range map[string]bool{"": false, local: false, nfs(dir): true, nfs(filepath.Dir(dir)): true, nfs(dir + "2"): false,
		nfs(filepath.Dir(dir)) + local: false, "systemd-1 " + dir + " autofs rw 0 0\n" + nfs(dir): true} {
		table := filepath.Join(t.TempDir(), "mounts")
		if err := os.WriteFile(table, []byte("/dev/sda / ext4 rw 0 0\n"+mounted), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := onNetwork(dir, table); got != want {
			t.Errorf("%q gave %v", mounted, got)
		}
	}
}
