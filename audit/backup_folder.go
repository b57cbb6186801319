//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// backupFolder gets the incremental backups. Its name sorts after those of the single files, so it is restored last.
const backupFolder = "folder.backup"

// markForBackups does what --new-folder does, which an earlier release does not know.
func markForBackups(folder string) {
	must(errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "driftproof-backups"), nil, 0o600)))
}

// addToFolder takes an incremental backup, and returns when the attempt that succeeded began. It then prunes the
// folder, and requires the backups that stay to be whole.
func (c *cluster) addToFolder(folder string, keep int) (began int64, err error) {
	markForBackups(folder)
	err = retry(func() error {
		began = now()
		_, err := c.driftproof("backup", "--to", folder)
		return err
	})
	if err != nil {
		return 0, err
	}
	_, pruneErr := c.driftproof("backups", "prune", folder, fmt.Sprint("--keep=", keep))
	list, listErr := c.driftproof("backups", "list", folder, "--json")
	problem, count := errors.Join(pruneErr, listErr), 0
	for line := range strings.Lines(list) {
		var backup struct{ ID string }
		parseErr := json.Unmarshal([]byte(line), &backup)
		_, checkErr := c.driftproof("restore", "--check", folder, "--backup", backup.ID)
		problem, count = errors.Join(problem, parseErr, checkErr), count+1
	}
	c.rec.probe("prune", problem == nil && count >= 1 && count <= keep, "%d backups were to stay, and %d did: %v", keep, count, problem)
	return began, nil
}

// eraseFromBackups requires an erasure, a backup and a prune to leave nothing of the secret in a folder of backups.
// It uses a copy, so that what is restored is still a backup from the time of the faults.
func (c *cluster) eraseFromBackups(erase func()) {
	folder := c.path("erased-backups")
	must(os.CopyFS(folder, os.DirFS(c.path(backupFolder))))
	_, err := c.addToFolder(folder, 2)
	c.rec.probe("erasure", err == nil && len(search(c.secret.needle, folder)) > 0, "the search cannot find %s in a backup: %v", c.secret.shard, err)
	erase()
	_, err = c.addToFolder(folder, 1)
	left := search(c.secret.needle, folder)
	c.rec.probe("erasure", err == nil && len(left) == 0, "the backup gave %v, and after a prune events of %s are in %v", err, c.secret.shard, left)
}

// fetchEvents makes the first storage nodes a set, and fills the data folders that a restore has left without events.
func (c *cluster) fetchEvents(folder string) error {
	c.sets = []*storageSet{{nodes: c.stores[:setSize]}}
	for i, p := range c.setNodes() {
		id := len(c.servers) + 1 + i
		must(os.Rename(c.path("data", fmt.Sprint("storage-", id)), c.path("data", p.name)))
		c.installStore(p, id)
	}
	var group errgroup.Group
	for _, p := range slices.Concat(c.servers, c.setNodes()) {
		group.Go(func() error {
			_, err := c.driftproof("restore", folder, c.path("data", p.name), "--fetch-events")
			return err
		})
	}
	return group.Wait()
}

// damageFolder leaves one backup, which then needs every file. It takes away, cuts and flips a bit in some, one at a time.
func (c *cluster) damageFolder(folder string, rng *rand.Rand) {
	_, err := c.driftproof("backups", "prune", folder, "--keep=1")
	c.rec.probe("prune", err == nil, "%v", err)
	var files []string
	must(filepath.WalkDir(folder, func(path string, d fs.DirEntry, err error) error {
		// The record of restores and the empty marks are no part of a backup.
		if err == nil && !d.IsDir() && !strings.HasPrefix(d.Name(), "driftproof-") && !strings.Contains(d.Name(), ".oldest") {
			files = append(files, path)
		}
		return err
	}))
	rng.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, file := range files[:min(len(files), 3)] {
		data, err := os.ReadFile(file)
		must(errors.Join(err, os.Remove(file)))
		c.requireRefused(folder, "without "+file, 0)
		at := rng.IntN(len(data))
		must(os.WriteFile(file, data[:at], 0o600))
		c.requireRefused(folder, "with a cut in "+file, int64(at))
		data[at] ^= 4
		must(os.WriteFile(file, data, 0o600))
		c.requireRefused(folder, "with a flipped bit in "+file, int64(at))
		data[at] ^= 4
		must(os.WriteFile(file, data, 0o600))
	}
}
