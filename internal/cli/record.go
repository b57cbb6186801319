package cli

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"os/user"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

const stateInHome = ".local/state"

// stateDir returns a folder for what this user's commands remember, or "" if the user has no home.
func stateDir(name string) string {
	dir := os.Getenv("XDG_STATE_HOME")
	if dir == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return ""
		}
		dir = filepath.Join(home, stateInHome)
	}
	return filepath.Join(dir, "driftproof", name)
}

// recordFlag says where a server records its members. The config file wins over the variable, with which a service
// manager gives its default.
type recordFlag struct {
	RecordDir string `file:"" fileWins:"" env:"DRIFTPROOF_RECORD_DIR" placeholder:"DIR" help:"A lasting folder on another disk than --dir, where the server records its members and how far its log has come. The default is under ~/.local/state/driftproof."`
}

var errNoHome = errors.New("the user has no home")

func (f recordFlag) recordFolder(cluster string, node folderFlags) (string, error) {
	root := cmp.Or(f.RecordDir, stateDir("servers"))
	if root == "" { // a service manager may set no HOME
		u, err := user.Current()
		if err != nil || u.HomeDir == "" {
			return "", errNoHome
		}
		root = filepath.Join(u.HomeDir, stateInHome, "driftproof", "servers")
	}
	return server.RecordFolder(root, cluster, node.ID, node.Dir)
}

// findRecord returns a folder, or else what stands for one. If the operator wants none, the record ends with the process, so a
// start with no witness misses it.
func (c serverCmd) findRecord() (dir string, inMemory disk.FS, err error) {
	if c.NoRecord {
		return "", disk.NewMem(rand.New(rand.NewPCG(0, 0))), nil
	} else if dir, err = c.recordFolder(c.Cluster, c.folderFlags); err != nil {
		return "", nil, server.NoRecord(err)
	}
	return dir, nil, nil
}
