package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// issuedDir, in a set-up folder, has an empty file for each node that was ever made there. A node's own
// folder cannot be that record, since it is moved to its machine, or deleted once the node is gone.
const issuedDir = "issued"

// claimName records a node's name, such as "server-6", and fails if it has been given out before.
func claimName(setup, name string) error {
	dir := disk.Dir(setup)
	if err := dir.MkdirAll(issuedDir); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(setup, issuedDir, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("another command has just given out the name %s: run this one again", name)
	} else if err != nil {
		return err
	}
	return errors.Join(file.Close(), dir.SyncDir(issuedDir), dir.SyncDir("."))
}

// highest returns the largest number among the names of a kind, such as "server", or 0.
func highest(kind string, names []string) (highest uint64) {
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, kind+"-"); ok {
			n, _ := strconv.ParseUint(number, 10, 32)
			highest = max(highest, n)
		}
	}
	return highest
}

// nextNumber returns one above any that the folder has a trace of. A set-up folder from before there was
// an issuedDir has only the nodes' folders, and the members that their config files list.
func (s setupDir) nextNumber(kinds ...string) (uint64, error) {
	var names []string
	for _, dir := range []string{s.Dir, filepath.Join(s.Dir, issuedDir)} {
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, err
		}
		for _, e := range entries {
			names = append(names, e.Name())
		}
	}
	for _, node := range s.nodes() {
		var config nodeConfig
		_ = configFile(filepath.Join(s.Dir, node, nodeConfigFile)).decode(&config) // its folder still counts
		for _, member := range config.Member {
			id, _, _ := strings.Cut(member, "=")
			names = append(names, "server-"+id)
		}
	}
	var last uint64
	for _, kind := range kinds {
		last = max(last, highest(kind, names))
	}
	return last + 1, nil
}
