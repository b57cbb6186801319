package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A restored folder is copied to its server by hand, so it carries an inventory of its files. The first
// start compares the two, and renames the inventory. A folder with both names was copied a second time.
// A copy may stop before the inventory, so the label too says that the folder is a restored one.
const (
	inventoryFile        = "restored.json"
	checkedInventoryFile = "restored.checked.json"
	inventoryVersion     = 1
)

const copyAgain = "Move it aside, and copy the restored folder to the empty place"

type inventory struct {
	Version int `json:"version"`
	// Sizes has every file in the subfolders. Their own checksums cover their bytes.
	Sizes map[string]int64 `json:"sizes"`
	// Top has the names in the folder itself. Earlier releases left it out.
	Top []string `json:"top,omitempty"`
}

// FetchEvents completes a restored folder, at dir or else in fs, that was made without its events.
func FetchEvents(ctx context.Context, dir string, fs disk.FS, from backup.Repository) error {
	f := &folder{dir: dir, fs: fs}
	notWaiting := fmt.Errorf("%s is not a data folder that waits for its events: it has them, or `restore --defer-events` did not make it", dir)
	if fs == nil {
		// A claim would make a mistyped folder, and leave a lock file in a wrong one.
		if _, err := os.Stat(filepath.Join(dir, backup.OrderFile)); os.IsNotExist(err) {
			return notWaiting
		} else if err := f.claim(); err != nil {
			return err
		}
		defer f.close()
	}
	names, err := f.fs.List(".")
	if err != nil {
		return err
	} else if !slices.Contains(names, backup.OrderFile) {
		return notWaiting
	}
	// A fetch empties the folders of runs, so nothing in them may be another's.
	if f.label, _, err = f.findLabel(names); err != nil {
		return err
	} else if !f.isRestored() && !slices.Contains(names, inventoryFile) {
		return f.notWhole(inventoryFile)
	} else if !f.isRestored() && !slices.Contains(names, checkedInventoryFile) {
		// An earlier release restored it. Without the mark, a second try could not tell it from a folder that has run.
		f.label.release = restoredMark + f.label.release
		if err := f.writeLabel(f.label.version); err != nil {
			return err
		}
	}
	if err := f.passInventory(names); err != nil {
		return err
	}
	return from.Fetch(ctx, f.fs)
}

// sizesIn adds the files in a subfolder to sizes. A name that is no subfolder adds nothing.
func (f *folder) sizesIn(sub string, sizes map[string]int64) error {
	names, err := f.fs.List(sub)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, name := range names {
		name = path.Join(sub, name)
		file, err := f.fs.Open(name)
		if errors.Is(err, syscall.EISDIR) {
			sizes[name] = -1 // no inventory lists a folder
			continue
		} else if err != nil {
			return err
		}
		sizes[name], err = file.Size()
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return err
}

// writeInventory also marks the label, which is written next.
func (f *folder) writeInventory(setCount int) error {
	names, err := f.fs.List(".")
	if err != nil {
		return err
	}
	f.label.release = restoredMark + f.label.release
	names = slices.DeleteFunc(names, func(name string) bool { return name == lockFile || name == lostAndFound || name == unfinishedFile })
	list := inventory{Version: inventoryVersion, Sizes: map[string]int64{}, Top: slices.Clone(names)}
	for set := 1; set < setCount; set++ {
		names = append(names, storage.RunsDir(wire.SetID(set)))
	}
	for _, name := range names {
		if err := f.sizesIn(name, list.Sizes); err != nil {
			return err
		}
	}
	return disk.Replace(f.fs, inventoryFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(list) })
}

// checkInventory refuses a restored folder, at its first start, unless it is as the restore made it.
func (f *folder) checkInventory(names []string) error {
	f.justRestored = f.isRestored() || slices.Contains(names, inventoryFile)
	if err := f.passInventory(names); err != nil || !f.isRestored() {
		return err
	}
	return f.writeLabel(f.label.version)
}

func (f *folder) copiedAgain() error {
	return fmt.Errorf("a restored folder was copied over the data folder %s after that had been used, so its tokens would repeat. "+
		"Empty it, and the other servers will fill it again. To start the whole cluster over, restore again", f.dir)
}

func (f *folder) notWhole(name string) error {
	return fmt.Errorf("the data folder %s is not a whole copy of the restored one: %s is missing or has another size. %s", f.dir, name, copyAgain)
}

// passInventory compares the folder with its inventory, unless that has been done.
func (f *folder) passInventory(names []string) error {
	switch unchecked, checked := slices.Contains(names, inventoryFile), slices.Contains(names, checkedInventoryFile); {
	case unchecked && checked:
		return f.copiedAgain()
	case !unchecked && !checked && f.isRestored():
		return f.notWhole(inventoryFile)
	case !unchecked:
		return nil
	}
	text, err := disk.ReadFile(f.fs, inventoryFile)
	if err != nil {
		return err
	}
	var list inventory
	if json.Unmarshal(text, &list) != nil || list.Version != inventoryVersion {
		return fmt.Errorf("%s in the data folder %s is damaged, or not from this version of Driftproof. %s", inventoryFile, f.dir, copyAgain)
	}
	for _, name := range list.Top {
		if !slices.Contains(names, name) {
			return f.notWhole(name)
		}
	}
	// The restore may have put nothing where the runs go, and nothing may be there then.
	subs := map[string]bool{}
	for set := range wire.SetID(sets.Max) {
		subs[storage.RunsDir(set)] = true
	}
	for name := range list.Sizes {
		subs[path.Dir(name)] = true
	}
	found := map[string]int64{}
	for _, sub := range slices.Sorted(maps.Keys(subs)) {
		if err := f.sizesIn(sub, found); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(list.Sizes)) {
		if size, ok := found[name]; !ok || size != list.Sizes[name] {
			return f.notWhole(name)
		}
		delete(found, name)
	}
	if len(found) > 0 {
		return fmt.Errorf("the data folder %s holds %s, which the restore did not write, so it was copied over other data. %s",
			f.dir, slices.Min(slices.Collect(maps.Keys(found))), copyAgain)
	}
	if err := f.fs.Rename(inventoryFile, checkedInventoryFile); err != nil {
		return err
	}
	return f.fs.SyncDir(".")
}
