//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// backUp takes backups, spread over the time of the faults. One that a fault spoils is tried again. Of several, the
// last is the newest of a chain of incremental ones.
func (c *cluster) backUp(ctx context.Context, count int, within time.Duration) error {
	const increments = 3
	files, began := count, int64(0)
	if count > 1 {
		files--
	}
	for step := 1; step <= count*increments && sleep(ctx, within/time.Duration((count+1)*increments)); step++ {
		var err error
		if number := step / increments; step%increments == 0 && number <= files {
			err = c.takeBackup(number)
		} else if count > 1 {
			began, err = c.addToFolder(c.path(backupFolder), 2)
		}
		if err != nil {
			return err
		}
	}
	if began != 0 {
		c.rec.add(entry{Kind: kindBackup, Began: began, Note: backupFolder})
	}
	return nil
}

func (c *cluster) takeBackup(number int) error {
	name := fmt.Sprintf("%03d.backup", number)
	markForBackups(c.path())
	return retry(func() error {
		began := now()
		_, err := c.driftproof("backup", c.path(name))
		if err == nil {
			c.rec.add(entry{Kind: kindBackup, Began: began, Note: name})
			return nil
		}
		c.rec.probe("backup-failed", errors.Is(os.Remove(c.path(name)), os.ErrNotExist), "a file was left by %v", err)
		return err
	})
}

// damageBackup flips bits in a sound backup, one at a time, and then cuts it ever shorter. Each time, the check must
// fail, and a restore must fail and write nothing. The file is of no use afterward.
func (c *cluster) damageBackup(name string, rng *rand.Rand) {
	_, err := c.driftproof("restore", "--check", name)
	c.rec.probe("damaged-backup", err == nil, "a sound backup was refused: %v", err)
	if filepath.Base(name) == backupFolder {
		c.damageFolder(name, rng)
		return
	}
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	must(err)
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	must(err)
	flip := func(at int64) {
		var b [1]byte
		_, readErr := file.ReadAt(b[:], at)
		_, writeErr := file.WriteAt([]byte{b[0] ^ 4}, at)
		must(errors.Join(readErr, writeErr))
	}
	for _, at := range []int64{0, rng.Int64N(64), rng.Int64N(min(size, 2048)), rng.Int64N(size), size - 1 - rng.Int64N(64)} {
		flip(at)
		c.requireRefused(name, "with a flipped bit", at)
		flip(at)
	}
	for _, at := range []int64{size - 1, rng.Int64N(size), 0} {
		must(file.Truncate(at))
		c.requireRefused(name, "cut", at)
	}
}

func (c *cluster) requireRefused(name, damage string, at int64) {
	_, checkErr := c.driftproof("restore", "--check", name)
	_, restoreErr := c.driftproof("restore", name, name+".damaged", "--above", "1", "--retention", "keep")
	left, _ := os.ReadDir(name + ".damaged")
	c.rec.probe("damaged-backup", checkErr != nil && restoreErr != nil && len(left) == 0,
		"%s, %s at %d: the check gave %v, and the restore gave %v and left %d files", name, damage, at, checkErr, restoreErr, len(left))
	must(os.RemoveAll(name + ".damaged"))
}

// restore makes a new cluster from a backup of c, which has been closed. A worker goes on with the pool there, and
// then everything is read. Both use their old keys, which are the first two after the admin's. The folder of backups
// is restored into one storage set, however many c had, and each node fetches its own events.
func (c *cluster) restore(file string) (err error) {
	n := &cluster{dir: file + ".restored", records: c.records, binary: c.binary, self: c.self}
	if n.rec, err = newRecorder(n.records, "restore", filepath.Base(file)); err != nil {
		return err
	}
	defer os.RemoveAll(n.path("data")) // it is as large as the backup, once for each server
	defer n.close()
	if err := n.plan(len(c.servers), 0); err != nil {
		return err
	}
	args := []string{"restore", file, n.path("setup"), "--server", doors(n.servers), "--keep-keys", "2,3", "--retention", "keep", "--longest-lease", "10s",
		"--beside-old", // the new cluster's proxies already listen at the old addresses
		"--above", "1"} // the lowest answer gives the restore no help, so its tokens are still put to the test
	intoSet := filepath.Base(file) == backupFolder
	if intoSet {
		if err := n.planStores(1); err != nil {
			return err
		}
		args = append(args, "--storage-set", doors(n.stores[:setSize]), "--defer-events")
	}
	if _, err = n.driftproof(args...); err != nil {
		return err
	}
	env, err := os.ReadFile(n.path("setup", "admin.env"))
	if err != nil {
		return err
	}
	_, n.restoredID, _ = strings.Cut(strings.TrimSpace(string(env)), "DRIFTPROOF_EXPECT_CLUSTER=")
	must(os.Rename(n.path("setup", "data"), n.path("data")))
	if intoSet {
		if err := n.fetchEvents(file); err != nil {
			return err
		}
	}
	for _, key := range []string{"read.key", "write.key"} {
		must(os.Link(c.path("setup", key), n.path("setup", key)))
	}
	for _, kind := range []string{"go", "blocks"} {
		n.workers = append(n.workers, n.newProcess("heir-"+kind, n.client("heir-"+kind, "write", "worker", "--kind", kind, "--lease=10s", "--rate=1000")...))
	}
	if err := n.boot(); err != nil {
		return err
	}
	if err := finish(n.client("prepare", "admin", "prepare")); err != nil { // an earlier release's backup has no blocks or group
		return err
	}
	_, err = n.driftproof("status", "--key-file", c.path("setup", "admin.key"), "--expect-cluster", n.restoredID)
	n.rec.probe("restored-keys", err != nil && strings.Contains(err.Error(), "revoked"), "the old admin key, which was not kept, got %v", err)
	start(n.workers...)
	n.calmDown(20)
	stop(syscall.SIGTERM, n.workers...)
	n.findLoss()
	if c.hasRelays { // the backup must have all that their readers still need
		if err := n.finishRelays(); err != nil {
			return err
		}
	}
	return n.readBack()
}
