package operations

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const nextRelease = "v9.9.9"

// nextVersion is the change that a later release might make. At version 4 its leaders write ticks in another layout,
// its doors write entries of that version, and its snapshots have a new format with a count of those ticks.
// Each edit replaces a text that the product's source has once, and adds declarations to the same file.
var nextVersion = []struct{ old, new, added string }{
	{old: "\tNewest = 3\n", new: "\tNewest = 4\n"},
	{old: "Kind{3: KindHeads}", new: "Kind{3: KindHeads, 4: KindHeads}"},
	{old: "return l.lanes.Next(now, l.dealing.Load())", new: "return a.withNewTicks(l.lanes.Next(now, l.dealing.Load()))", added: `
func (r *Replica) withNewTicks(entries [][]byte) [][]byte {
	for i, data := range entries {
		if e, _ := wire.ParseEntry(data); e.Kind == wire.KindTick && r.version.Load() >= 4 {
			entries[i] = append(append(append([]byte{4}, data[1:wire.EntryHeader]...), "tick"...), e.Body...)
		}
	}
	return entries
}`},
	{old: "func (u *Upstream) Submit(number uint64, entry []byte, b Bundle) {",
		new: "func (u *Upstream) Submit(number uint64, entry []byte, b Bundle) {\nentry[0] = u.cfg.Net.Versions().Current()"},
	{old: "wire.ParseTick(e.Body); err == nil {\n\t\t\tm.", new: "wire.ParseTick(m.tickOf(e)); err == nil {\n\t\t\tm.", added: `
func (m *Machine) tickOf(e wire.Entry) []byte {
	if e.Version < 4 {
		return e.Body
	}
	m.newTicks++
	return e.Body[len("tick"):]
}`},
	{old: "type Machine struct {", new: "type Machine struct {\nnewTicks uint64"},
	{old: "snapshotVersion = 3", new: "snapshotVersion = 4"},
	{old: "\tOnShard func(", new: "\tformat uint8\nOnShard func("},
	{old: "snapshotMagic...), snapshotVersion)", new: "snapshotMagic...), s.format)"},
	{old: "head: m.appendHead(nil)", new: "format: max(m.version, 3), head: m.appendNewTicks(m.appendHead(nil))", added: `
func (m *Machine) appendNewTicks(b []byte) []byte {
	if m.version < 4 {
		return b
	}
	return binary.AppendUvarint(b, m.newTicks)
}`},
	{old: "n := m.readHead(d)", new: "n := m.readHead(d)\nif d.version >= 4 {\nm.newTicks = d.count()\n}"},
}

// buildNextRelease returns the path of a program that has nextVersion.
func buildNextRelease(t *testing.T) string {
	root, err := filepath.Abs("../../..")
	check(t, err)
	sources := map[string]string{}
	check(t, filepath.WalkDir(filepath.Join(root, "internal"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		sources[path] = string(text)
		return err
	}))
	dir, replaced := t.TempDir(), map[string]string{}
	for i, edit := range nextVersion {
		found := 0
		for path, text := range sources {
			if strings.Contains(text, edit.old) {
				found += strings.Count(text, edit.old)
				sources[path], replaced[path] = strings.Replace(text, edit.old, edit.new, 1)+edit.added, filepath.Join(dir, fmt.Sprint(i, ".go"))
				check(t, os.WriteFile(replaced[path], []byte(sources[path]), 0o600))
			}
		}
		if found != 1 {
			t.Fatalf("the source has %q %d times: bring nextVersion up to date", edit.old, found)
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	check(t, err)
	program, overlayFile := filepath.Join(dir, "driftproof"), filepath.Join(dir, "overlay.json")
	check(t, os.WriteFile(overlayFile, overlay, 0o600))
	succeeds(t, exec.Command("go", "build", "-C", root, "-overlay", overlayFile, "-buildvcs=false", "-o", program,
		"-ldflags", "-X github.com/driftproof/driftproof/internal/version.release="+nextRelease, "./cmd/driftproof"))
	return program
}
