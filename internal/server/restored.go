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
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A restored folder is copied to its server by hand, so it carries an inventory of its files. The first
// start compares the two, and renames the inventory. A folder with both names was copied a second time.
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
	if err := f.checkInventory(names); err != nil {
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

func (f *folder) writeInventory(sets int) error {
	names, err := f.fs.List(".")
	if err != nil {
		return err
	}
	for set := 1; set < sets; set++ {
		names = append(names, storage.RunsDir(wire.SetID(set)))
	}
	list := inventory{Version: inventoryVersion, Sizes: map[string]int64{}}
	for _, name := range names {
		if name != lostAndFound {
			if err := f.sizesIn(name, list.Sizes); err != nil {
				return err
			}
		}
	}
	return disk.Replace(f.fs, inventoryFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(list) })
}

// checkInventory refuses a restored folder, at its first start, unless it is as the restore made it.
func (f *folder) checkInventory(names []string) error {
	if !slices.Contains(names, inventoryFile) {
		return nil
	}
	if slices.Contains(names, checkedInventoryFile) {
		return fmt.Errorf("a restored folder was copied over the data folder %s after that had been used, so its tokens would repeat. "+
			"Empty it, and the other servers will fill it again. To start the whole cluster over, restore again", f.dir)
	}
	text, err := disk.ReadFile(f.fs, inventoryFile)
	if err != nil {
		return err
	}
	var list inventory
	if json.Unmarshal(text, &list) != nil || list.Version != inventoryVersion {
		return fmt.Errorf("%s in the data folder %s is damaged, or not from this version of Driftproof. %s", inventoryFile, f.dir, copyAgain)
	}
	found, listed := map[string]int64{}, map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(list.Sizes)) {
		if sub := path.Dir(name); !listed[sub] {
			listed[sub] = true
			if err := f.sizesIn(sub, found); err != nil {
				return err
			}
		}
		if size, ok := found[name]; !ok || size != list.Sizes[name] {
			return fmt.Errorf("the data folder %s is not a whole copy of the restored one: %s is missing or has another size. %s", f.dir, name, copyAgain)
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
