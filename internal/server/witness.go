package server

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

const (
	// sharedMemory is a file system that outlives a process but not its machine.
	sharedMemory = "/dev/shm"
	// originFile is locked by the server that uses a witness folder, and says where the folder was made.
	originFile = "origin"
	// ownerFile names the cluster and the server whose witness it is. Earlier releases neither write nor read it.
	ownerFile = "owner"
)

// foundings returns where a founding leaves word for the first start. That is not the witness folder, which a founding does not know.
func foundings(given disk.FS) disk.FS {
	if given != nil {
		return given
	} else if _, err := os.Stat(sharedMemory); err != nil {
		return disk.Dir(os.TempDir())
	}
	return disk.Dir(sharedMemory)
}

// witness opens the witness folder, for this process alone until undo runs.
func (c *Config) witness(undo *teardown, justRestored bool) (disk.FS, error) {
	if c.Witness != nil {
		return c.Witness, nil
	}
	dir := c.WitnessDir
	if dir == "" {
		if _, err := os.Stat(sharedMemory); err != nil {
			c.Logger.Warn("there is no folder in memory for the witness, so after each start this server needs the others to vouch for its disk")
			return disk.NewMem(rand.New(rand.NewPCG(0, 0))), nil
		}
		dir = filepath.Join(sharedMemory, fmt.Sprintf("driftproof-%s-%d", c.Cluster, c.ID))
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot make the witness folder: %w", err)
	}
	folder, inMemory := disk.InMemory(disk.Dir(dir))
	if runtime.GOOS == "linux" && !inMemory {
		c.Logger.Warn("the witness folder is not on tmpfs, so it cannot tell if the machine's disks go back together", "dir", dir)
	}
	lock := flock.New(filepath.Join(dir, originFile))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("cannot lock the witness folder %s: %w", dir, err)
	} else if !locked {
		return nil, fmt.Errorf("the witness folder %s is in use by another process: if that is server %d too, stop one of the two; "+
			"if not, give each server its own --witness-dir", dir, c.ID)
	}
	undo.add(lock.Unlock)
	if err = c.discardIfCopied(dir); err == nil {
		err = c.discardIfForeign(dir, justRestored)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use the witness folder %s: %w", dir, err)
	}
	return disk.CopyOnWrite(folder), nil
}

// discardIfCopied drops a witness that came from another folder or another boot of a machine. Copied along
// with a data folder, it would let a clone trust its disk while the original does too.
func (c *Config) discardIfCopied(dir string) error {
	var folder unix.Stat_t
	if err := unix.Stat(dir, &folder); err != nil {
		return err
	}
	here := fmt.Appendf(nil, "device %d, inode %d, boot %s\n", folder.Dev, folder.Ino, clock.BootID())
	path := filepath.Join(dir, originFile)
	origin, err := os.ReadFile(path)
	if err != nil || bytes.Equal(origin, here) {
		return err
	}
	if len(origin) > 0 {
		c.Logger.Warn("ignoring a witness that was made in another folder, on another machine or before a reboot", "dir", dir)
		err = consensus.DiscardWitness(disk.Dir(dir))
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, here, 0o600)
}

// discardIfForeign drops the witness of another cluster or server that ran on this machine, whose entries this one would
// wait for. A witness with no owner is taken to be this server's, unless the server has only just been restored.
func (c *Config) discardIfForeign(dir string, justRestored bool) error {
	self := fmt.Appendf(nil, "server %d of %s\n", c.ID, c.Cluster)
	path := filepath.Join(dir, ownerFile)
	owner, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) || bytes.Equal(owner, self) {
		return err
	}
	if len(owner) > 0 {
		c.Logger.Info("ignoring the witness of another server", "dir", dir, "owner", string(bytes.TrimSpace(owner)))
	}
	if len(owner) > 0 || justRestored {
		if err := consensus.DiscardWitness(disk.Dir(dir)); err != nil {
			return err
		}
	}
	return os.WriteFile(path, self, 0o600)
}
