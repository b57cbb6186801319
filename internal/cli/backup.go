package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/door/web"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// backupTimeout is how long a server may send nothing. It covers the sealing of the newest events.
const backupTimeout = 90 * time.Second

type backupCmd struct {
	File      string `arg:"" optional:"" help:"A new file, or - for standard output."`
	To        string `placeholder:"REPOSITORY" help:"In place of a file: a folder, or s3://BUCKET/PREFIX?endpoint=URL&region=REGION. Only what it lacks is copied."`
	Full      bool   `help:"With --to, copy everything again, and share nothing with the earlier backups."`
	NewOnly   bool   `help:"With --to, read back only the new files. Missing old files are still noticed, but damaged ones only by restore --check."`
	NewFolder bool   `help:"Confirm that a folder is the right one, though it is new or is not the one that was at its path last time, with any share mounted. Give it once, and never from a timer."`
	Server    uint64 `placeholder:"ID" help:"The server to copy from. The default is a follower that is healthy."`
}

func (backupCmd) Help() string {
	return `The backup holds every append that was confirmed before the command began, and all else that a new cluster needs, history in object storage too. Appends go on meanwhile. It takes an admin key with no prefix. To list or prune backups, see 'driftproof backups'.

A folder's first backup is refused until you have checked that its share is mounted, and add --new-folder.

Examples:

    driftproof backup --to /mnt/backups
    driftproof backup --to 's3://backups/harborline?region=eu-west-1'
    driftproof backup /mnt/backups/monday.backup
    driftproof backup - | age -r "$RECIPIENT" > monday.backup.age`
}

func (c backupCmd) Validate() error {
	switch {
	case (c.File == "") == (c.To == ""):
		return errors.New("name a new file, or else a folder or a bucket with --to")
	case !isFolder(c.File):
		return errors.New("a bucket goes after --to")
	case c.File == "list" || c.File == "prune":
		return fmt.Errorf("did you mean `driftproof backups %s`? For a file of that name, write ./%[1]s", c.File)
	case c.Full && c.To == "":
		return errors.New("--full goes with --to: a file always holds everything")
	case c.NewOnly && c.To == "":
		return errors.New("--new-only goes with --to: a file has no old part")
	}
	return nil
}

func (c backupCmd) Run(a *app) error {
	if info, err := os.Lstat(c.File); err == nil && info.IsDir() {
		return fmt.Errorf("%s exists, and is a folder: to add a backup to it, use --to", c.File)
	} else if c.File != "-" && !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists, and a backup replaces nothing: name a new file", c.File))
	}
	dir := c.folder()
	if dir == "" {
		return c.take(a)
	}
	id, err := c.claimFolder(dir)
	if err != nil {
		return fmt.Errorf("no backup was taken: %w", err)
	} else if err := c.take(a); err != nil {
		return err
	} else if same, err := backup.HasFile(dir, id); !same {
		return errors.Join(fmt.Errorf("%s has lost its file %s meanwhile, as when a share is unmounted, so take the backup again", dir, id), err)
	}
	backup.Renew(dir, id, cmp.Or(c.File, dir))
	return nil
}

// folder returns the one that takes the backup, if any.
func (c backupCmd) folder() string {
	switch {
	case c.File == "-", !isFolder(c.To):
		return ""
	case c.To == "":
		return filepath.Dir(c.File)
	}
	return c.To
}

// claimFolder fails unless the folder shows that it is the right one, or the operator says so. It returns the name of the file with its id.
func (c backupCmd) claimFolder(dir string) (id string, _ error) {
	if err := archive.CheckMounted(dir); err != nil {
		return "", err
	}
	known, unknown := backup.KnownFolders{Dir: stateDir("backup-folders")}, errNoHome
	if known.Dir != "" {
		id, unknown = known.At(dir)
	}
	sign := cmp.Or(id, backup.FolderMark)
	switch has, err := backup.HasFile(dir, sign); {
	case err != nil || has && id != "":
		return id, err
	case !has && !c.NewFolder:
		return "", fmt.Errorf("the folder %q lacks the file %s, as when its share is not mounted. "+
			"If it is the right one, and has yet to take a backup from here, add --new-folder this once", dir, sign)
	case !c.NewFolder && backup.MarkedUnasked(dir):
		return "", fmt.Errorf("the folder %q has backups that are older than its file %s, so they may have gone there while its share was not mounted. "+
			"If it is the right one, add --new-folder this once", dir, sign)
	}
	if c.To != "" { // but not those above it, which may be of a share that is not mounted
		if err := os.Mkdir(dir, 0o700); err == nil {
			_ = disk.Dir(dir).SyncDir("..") // the one above may not be readable
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	if err := backup.Mark(dir); err != nil {
		return "", err
	}
	id, err := backup.Identify(dir)
	if err == nil && unknown == nil {
		unknown = known.Remember(dir, id)
	}
	if err == nil && unknown != nil {
		notef("cannot remember which folder is at %q (%v), so a later backup would take any with the file %s: set XDG_STATE_HOME to a folder that lasts", dir, unknown, backup.FolderMark)
	}
	return id, err
}

func (c backupCmd) take(a *app) error {
	status, err := a.statusWhile(a.connection.Timeout, func(s driftproof.Status, err error) bool { return err == nil && s.Leader == 0 })
	if err != nil {
		return err
	}
	doors, err := c.sources(a, status)
	if err != nil {
		return err
	}
	if c.To != "" {
		return c.toRepository(a, status.Cluster, doors)
	}
	return c.toFile(a, doors)
}

func (c backupCmd) toRepository(a *app, cluster string, doors []string) error {
	repository, err := a.repository(c.To)
	if err != nil {
		return err
	}
	var sources []backup.Source
	var from string
	for _, door := range doors {
		sources = append(sources, func(_ context.Context, has backup.Reach, read func(io.Reader) error) error {
			from = door
			return a.download(door, has, read)
		})
	}
	repository.NewOnly = c.NewOnly
	added, err := repository.Add(a.ctx, cluster, c.Full, sources)
	if err != nil && a.ctx.Err() != nil {
		return errInterrupted
	} else if errors.Is(err, backup.ErrUnchecked) {
		return fmt.Errorf("%s: %w. If that lasts, add --full", c.To, err)
	} else if err != nil {
		return fmt.Errorf("no backup was added to %s: %w", c.To, err)
	}
	if added.First { // which shows a mistyped path
		notef("%q held no backup, so this one is a full backup", c.To)
	} else if added.Damage != nil {
		notef("the last chain of backups is damaged, so this one is a full backup: %v", added.Damage)
	} else if added.Diverged {
		notef("the cluster's history does not go on from the last backup, as can happen after a vouch or a loss, so this one is a full backup")
	}
	a.out.printf("Added backup %v, by copying %d bytes from %s: %s.\n", added.ID, added.Bytes, from, describeBackup(added.Manifest))
	return nil
}

func (c backupCmd) toFile(a *app, doors []string) (err error) {
	var manifest backup.Manifest
	var from string
	var began bool
	take := func(relay func(io.Reader) (backup.Manifest, error)) error {
		err := a.download(from, nil, func(stream io.Reader) (err error) {
			began = true
			manifest, err = relay(stream)
			return err
		})
		if err != nil && a.ctx.Err() != nil {
			return errInterrupted
		} else if err != nil {
			return fmt.Errorf("no backup was taken from %s: %w", from, err)
		}
		return nil
	}
	for _, from = range doors {
		// A file can be begun again from the next server. What went to standard output cannot be taken back.
		if c.File != "-" {
			err = writeWhole(c.File, func(f *os.File) error {
				if err := take(func(stream io.Reader) (backup.Manifest, error) { return backup.Check(io.TeeReader(stream, f)) }); err != nil {
					return err
				}
				return a.checkRestorable(f, from)
			})
		} else if err = privateStdout(); err == nil {
			err = take(func(stream io.Reader) (backup.Manifest, error) {
				return backup.Relay(os.Stdout, stream, scratchIn(""), a.checkNoneLost)
			})
		}
		if err == nil || began && c.File == "-" || errors.Is(err, fs.ErrExist) || a.ctx.Err() != nil {
			break
		}
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "Copied from %s: %s.\n", from, describeBackup(manifest))
	}
	return err
}

// checkRestorable reads a new backup as a restore would.
func (a *app) checkRestorable(file io.ReaderAt, from string) error {
	b, err := backup.Open(a.ctx, file)
	if err != nil {
		return fmt.Errorf("the backup from %s would not restore: %w", from, err)
	} else if err := a.checkNoneLost(b); err != nil {
		return fmt.Errorf("no backup was taken from %s: %w", from, err)
	}
	return nil
}

// checkNoneLost fails if a new backup lacks events that the cluster has not trimmed.
func (a *app) checkNoneLost(b *backup.Backup) error {
	return b.NoneLost(func() (map[string]wire.Seq, error) {
		firsts := map[string]wire.Seq{}
		return firsts, a.withClient(func(c *driftproof.Client) error {
			for info, err := range c.Shards(a.ctx, "") {
				if err != nil {
					return err
				} else if _, freed := b.Freed[info.Shard]; freed {
					firsts[info.Shard] = wire.Seq(info.First)
				}
			}
			return nil
		})
	})
}

func describeBackup(m backup.Manifest) string {
	return fmt.Sprintf("cluster %s at %s (log index %d), with %s and %s ever stored",
		m.Cluster, m.Time.Format(time.RFC3339), m.Index, counted(uint64(m.Shards), "shard"), counted(m.Events, "event"))
}

// sources returns the doors to try: followers before the leader, whose network is the busiest.
func (c backupCmd) sources(a *app, status driftproof.Status) (doors []string, _ error) {
	switch {
	case status.Leader == 0:
		return nil, fmt.Errorf("a backup needs a leader: %s", strings.Join(status.Reasons, "; "))
	case a.connection.NoDiscovery && c.Server == 0:
		config, err := a.connection.config()
		return config.Addrs, err
	}
	cost := func(m driftproof.MemberStatus) int {
		switch {
		case m.Problem != "":
			return 2
		case m.ID == status.Leader:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(status.Members, func(x, y driftproof.MemberStatus) int { return cost(x) - cost(y) })
	for _, m := range status.Members {
		if m.ID == c.Server || c.Server == 0 && m.Role != "unreachable" {
			doors = append(doors, m.DoorAddr)
		}
	}
	if len(doors) == 0 {
		return nil, fmt.Errorf("there is no server %d: see `driftproof status`", c.Server)
	}
	return doors, nil
}

// download asks a server's door for a backup, and gives its stream to read.
func (a *app) download(door string, has backup.Reach, read func(io.Reader) error) error {
	config, err := a.connection.config()
	if err != nil {
		return err
	}
	via, err := a.transport(config) // which adds any TLS
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(a.ctx)
	defer cancel(nil)
	silence := a.clock.AfterFunc(backupTimeout, func() { cancel(fmt.Errorf("it sent nothing for %v", backupTimeout)) })
	defer silence.Stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+door+has.Target(), nil)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+config.Key)
	req.Header.Set(web.ClusterHeader, config.Cluster)
	resp, err := via.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return backup.ReadAnswer(resp, watched{resp.Body, silence}, read)
}

// watched runs a timer only while it waits for its source.
type watched struct {
	src     io.Reader
	silence clock.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.silence.Reset(backupTimeout)
	defer w.silence.Stop()
	return w.src.Read(p)
}

// writeWhole makes a file that only its owner can read, and that appears only once it is whole and synced. It replaces none.
func writeWhole(path string, write func(*os.File) error) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	whole := disk.Candidate(filepath.Base(path))
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), filepath.Join(dir, whole))
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	} else if err := disk.RenameNew(disk.WriteOnce{Dir: disk.Dir(dir)}, whole, filepath.Base(path)); err != nil {
		return fmt.Errorf("%s was not written: %w", path, err)
	}
	return disk.Dir(dir).SyncDir(".")
}
