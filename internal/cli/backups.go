package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

type backupsCmd struct {
	List  backupsListCmd  `cmd:"" help:"List the backups, oldest first."`
	Prune backupsPruneCmd `cmd:"" help:"Delete old backups, and free what only they needed."`
}

func (backupsCmd) Help() string {
	return `These work on the backups that 'driftproof backup --to' has taken, and need no cluster.

Examples:

    driftproof backups list /mnt/backups
    driftproof backups prune /mnt/backups --keep 7`
}

type repositoryArg struct {
	Repository string `arg:"" help:"The folder or the bucket, as for 'backup --to'."`
}

// isFolder tells a path from a bucket's URL.
func isFolder(location string) bool { return !strings.Contains(location, "://") }

// repository opens the backups in a folder, which also takes the scratch files, or in a bucket.
func (a *app) repository(location string) (backup.Repository, error) {
	var scratchDir string
	if isFolder(location) {
		if info, err := os.Stat(location); err != nil {
			return backup.Repository{}, err
		} else if !info.IsDir() {
			return backup.Repository{}, fmt.Errorf("%s is a file, and not a folder of backups", location)
		}
		scratchDir = location
	}
	bucket, err := archive.OpenBucket(location, "")
	return backup.Repository{Objects: archive.New(bucket, a.clock), Scratch: scratchIn(scratchDir)}, err
}

// scratchIn makes files with no name in a folder, or by default in $TMPDIR.
func scratchIn(dir string) func() (backup.Scratch, error) {
	return func() (backup.Scratch, error) {
		f, err := os.CreateTemp(dir, "driftproof-scratch-")
		if err != nil {
			return nil, err
		}
		return f, os.Remove(f.Name()) // so that no end of the process leaves events behind
	}
}

type backupsListCmd struct {
	repositoryArg
	format
}

func (backupsListCmd) Help() string {
	return `It notices a missing file. To read and check all of one backup, run 'driftproof restore --check'.

Example:

    driftproof backups list /mnt/backups`
}

type backupView struct {
	ID            string    `json:"id"`
	Cluster       string    `json:"cluster"`
	Time          time.Time `json:"time"`
	Events        uint64    `json:"events"`
	Bytes         int64     `json:"bytes"`
	BeforeErasure bool      `json:"before_erasure"`
	Problem       string    `json:"problem"`
}

func (v backupView) cells() []any {
	note := v.Problem
	if note == "" && v.BeforeErasure {
		note = "may hold erased events"
	}
	return []any{v.ID, v.Cluster, v.Time.Format(time.RFC3339), v.Events, v.Bytes, orDash(note)}
}

func (c backupsListCmd) Run(a *app) error {
	repository, err := a.repository(c.Repository)
	if err != nil {
		return err
	}
	all, err := repository.List(a.ctx)
	if err != nil {
		return err
	}
	if len(all) == 0 {
		notef("%q holds no backup that `backup --to` took", c.Repository)
	}
	return list(a.out, c.format, "BACKUP CLUSTER TAKEN EVENTS BYTES NOTE", all, func(b backup.Listed) backupView {
		v := backupView{b.ID.String(), b.ID.Cluster, b.Time, b.Events, b.Bytes, b.Erased, ""}
		if b.Problem != nil {
			v.Problem = b.Problem.Error()
		}
		return v
	})
}

type backupsPruneCmd struct {
	repositoryArg
	Keep int `required:"" placeholder:"N" help:"How many of the newest backups stay."`
}

func (backupsPruneCmd) Help() string {
	return `The backups that stay restore exactly what they did before. It needs no cluster, may run beside a backup, and can be interrupted at any moment.

Erased events leave with the last backup from before their erasure. To remove them at once, take a backup after 'driftproof erase', and keep only that one.

Example:

    driftproof backups prune /mnt/backups --keep 7`
}

func (c backupsPruneCmd) Validate() error {
	if c.Keep < 1 {
		return errors.New("--keep must be at least 1")
	}
	return nil
}

func (c backupsPruneCmd) Run(a *app) error {
	repository, err := a.repository(c.Repository)
	if err != nil {
		return err
	}
	pruned, err := repository.Prune(a.ctx, c.Keep)
	if err != nil && a.ctx.Err() != nil {
		return errInterrupted
	} else if err != nil {
		return fmt.Errorf("%s: %w", c.Repository, err)
	}
	a.out.printf("Backups deleted: %d. Bytes freed: %d. The oldest backup is now %v.\n", pruned.Backups, pruned.Bytes, pruned.Oldest)
	return nil
}
