package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// stateDir returns a folder for what this user's commands remember, or "" if the user has no home.
func stateDir(name string) string {
	dir := os.Getenv("XDG_STATE_HOME")
	if dir == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return ""
		}
		dir = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(dir, "driftproof", name)
}

// recordFlag says where a server records its members.
type recordFlag struct {
	RecordDir string `file:"" env:"DRIFTPROOF_RECORD_DIR" placeholder:"DIR" help:"A lasting folder on another disk than --dir, where the server records its members. The default is under ~/.local/state/driftproof."`
}

var errNoHome = errors.New("the user has no home")

func (f recordFlag) recordFolder(cluster string, node folderFlags) (string, error) {
	root := cmp.Or(f.RecordDir, stateDir("servers"))
	if root == "" {
		return "", errNoHome
	}
	return server.RecordFolder(root, cluster, node.ID, node.Dir)
}

// openRecord makes the folder. It returns nil if there can be no default one, as under the deployment files of earlier releases.
func (f recordFlag) openRecord(cluster string, node folderFlags, logger *slog.Logger) (disk.FS, error) {
	dir, err := f.recordFolder(cluster, node)
	if err == nil {
		err = disk.Dir(dir).MkdirAll(".")
	}
	switch {
	case err == nil:
		return disk.Dir(dir), nil
	case f.RecordDir != "":
		return nil, fmt.Errorf("cannot make the record's folder: %w", err)
	}
	logger.Warn("there is no folder for the record of the members, so only the config's list guards against an old disk: give --record-dir", "err", err)
	return nil, nil
}
