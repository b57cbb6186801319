//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// backUp takes backups, spread over the time of the faults. One that a fault spoils is tried again.
func (c *cluster) backUp(ctx context.Context, count int, within time.Duration) error {
	for i := 1; i <= count && sleep(ctx, within/time.Duration(count+1)); i++ {
		name := fmt.Sprintf("%03d.backup", i)
		err := retry(func() error {
			began := now()
			_, err := c.driftproof("backup", c.path(name))
			if err == nil {
				c.rec.add(entry{Kind: kindBackup, Began: began, Note: name})
				return nil
			}
			c.rec.probe("backup-failed", errors.Is(os.Remove(c.path(name)), os.ErrNotExist), "a file was left by %v", err)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// restore makes a new cluster from a backup of c, which has been closed. A worker goes on with the pool there, and
// then everything is read. Both use their old keys, which are the first two after the admin's.
func (c *cluster) restore(file string) (err error) {
	n := &cluster{dir: file + ".restored", records: c.records, binary: c.binary, self: c.self}
	if n.rec, err = newRecorder(n.records, "restore", filepath.Base(file)); err != nil {
		return err
	}
	defer n.close()
	if err := n.plan(len(c.servers), 0); err != nil {
		return err
	}
	args := []string{"restore", file, n.path("setup"), "--server", strings.Join(n.doors[:len(n.servers)], ","), "--keep-keys", "2,3"}
	if _, err = n.driftproof(args...); err != nil && strings.Contains(err.Error(), "the backup is dated after") {
		// The server's clock was set ahead. The lowest answer gives the restore no help, so its tokens are still put to the test.
		_, err = n.driftproof(append(args, "--above", "1")...)
	}
	if err != nil {
		return err
	}
	must(os.Rename(n.path("setup", "data"), n.path("data")))
	for _, key := range []string{"read.key", "write.key"} {
		must(os.Link(c.path("setup", key), n.path("setup", key)))
	}
	n.workers = []*process{n.newProcess("heir", n.client("heir", "write", "worker", "--lease=10s", "--rate=1000")...)}
	if err := n.boot(); err != nil {
		return err
	}
	_, err = n.driftproof("status", "--key-file", c.path("setup", "admin.key"))
	n.rec.probe("restored-keys", err != nil && strings.Contains(err.Error(), "revoked"), "the old admin key, which was not kept, got %v", err)
	start(n.workers...)
	n.calmDown()
	stop(syscall.SIGTERM, n.workers...)
	return n.readBack()
}
