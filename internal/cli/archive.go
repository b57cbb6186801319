package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// archiveFlags set up a server's object storage.
type archiveFlags struct {
	Archive      string    `env:"DRIFTPROOF_ARCHIVE" file:"or URL" placeholder:"URL" help:"Attach this archive if the cluster has none: s3://BUCKET/PREFIX?endpoint=URL&region=REGION, or a folder that all nodes share. The same on every server and storage node. See 'driftproof archive'."`
	ArchiveAfter age       `env:"DRIFTPROOF_ARCHIVE_AFTER" default:"1h" placeholder:"AGE" help:"Keep history on the local disk for this long, such as 6h or 2d. The default is 1h."`
	IndexCache   cacheSize `env:"DRIFTPROOF_INDEX_CACHE" default:"50GB" placeholder:"SIZE" help:"Keep this much of the archived runs' indexes on the local disk. The rest is read from the archive. The default is 50GB."`
}

// cacheSize is a byteSize that needs a unit where bytes cannot be meant. With 0 or 1, nothing is kept.
type cacheSize byteSize

func (s *cacheSize) UnmarshalText(text []byte) error {
	if n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil && n > 1 && n < 1e6 {
		return fmt.Errorf("%d would be bytes: give a unit, such as %dGB", n, n)
	}
	return (*byteSize)(s).UnmarshalText(text)
}

func (f archiveFlags) storageOptions(cluster string) (o storage.Options, err error) {
	o.KeepLocal, o.IndexCache = time.Duration(f.ArchiveAfter), max(int64(min(f.IndexCache, math.MaxInt64)), 1)
	o.OpenBucket = func(address string, folder uint32) (archive.Bucket, error) {
		return archive.OpenBucket(address, archive.FolderName(cluster, folder))
	}
	if o.Archive = f.Archive; o.Archive == "" {
		return o, nil
	} else if !archive.IsURL(o.Archive) {
		o.Archive, err = filepath.Abs(o.Archive)
	}
	if err == nil {
		o.Bucket, err = o.OpenBucket(o.Archive, 0)
	}
	return o, err
}

type archiveCmd struct {
	Status archiveStatusCmd `cmd:"" help:"Show where the archive is, and how far a move has come."`
	Attach archiveAttachCmd `cmd:"" help:"Give the cluster an archive for its old runs."`
	Move   archiveMoveCmd   `cmd:"" help:"Move the archive to another address, and empty the old one."`
	Forget archiveForgetCmd `cmd:"" help:"Give up an old address that a move can no longer reach."`
}

func (archiveCmd) Help() string {
	return `The cluster records where its archive is, and every node goes by that. Only 'driftproof archive move' changes it.

Example:

    driftproof archive attach /mnt/history
    driftproof archive status`
}

// archiveAddress is an address as the nodes are to use it.
type archiveAddress struct {
	Address string `arg:"" help:"s3://BUCKET/PREFIX?endpoint=URL&region=REGION, or the absolute path of a folder that all nodes share."`
}

func (c archiveAddress) checked() (string, error) {
	if archive.IsURL(c.Address) {
		return c.Address, archive.CheckURL(c.Address)
	} else if !filepath.IsAbs(c.Address) {
		return "", fmt.Errorf("%q is neither an s3:// URL nor an absolute path: the nodes open it, and not this command", c.Address)
	}
	return filepath.Clean(c.Address), nil
}

// change runs one of the commands that take an address, and then show.
func (c archiveAddress) change(a *app, takes time.Duration, command func(driftproof.Admin, context.Context, string) (driftproof.Archive, error), show func(driftproof.Admin, driftproof.Archive) error) error {
	address, err := c.checked()
	if err != nil {
		return err
	}
	return a.withClient(func(client *driftproof.Client) error {
		a.connection.Timeout += takes
		var now driftproof.Archive
		if err := a.within(func(ctx context.Context) (err error) {
			now, err = command(client.Admin(), ctx, address)
			return err
		}); err != nil {
			return err
		}
		return show(client.Admin(), now)
	})
}

type archiveView struct {
	Address     string   `json:"address"`
	Aliases     []string `json:"aliases"`
	Left        []string `json:"left"`
	ObjectsLeft int      `json:"objects_left"`
	Problem     string   `json:"problem"`
}

func (f format) showArchive(a *app, s driftproof.Archive) error {
	if f.JSON {
		return a.out.json(archiveView{s.Address, append([]string{}, s.Aliases...), append([]string{}, s.Left...), s.ObjectsLeft, s.Problem})
	}
	if s.Address == "" {
		a.out.printf("The cluster has no archive.\n")
	} else {
		a.out.printf("The archive is %q.\n", s.Address)
	}
	for _, alias := range s.Aliases {
		a.out.printf("Some nodes reach it as %q.\n", alias)
	}
	for _, left := range s.Left {
		a.out.printf("It is being moved away from %q.\n", left)
	}
	if line := describeMove(s); line != "" {
		a.out.printf("%s\n", line)
	}
	return nil
}

func describeMove(s driftproof.Archive) string {
	if s.Problem != "" {
		return "The leader keeps trying: " + strings.Join(strings.Fields(s.Problem), " ")
	} else if s.ObjectsLeft > 0 {
		return fmt.Sprintf("Objects left to move: %d.", s.ObjectsLeft)
	}
	return ""
}

type archiveStatusCmd struct{ format }

func (c archiveStatusCmd) Run(a *app) error {
	return a.withClient(func(client *driftproof.Client) error {
		return a.within(func(ctx context.Context) error {
			s, err := client.Admin().Archive(ctx)
			if err != nil {
				return err
			}
			return c.showArchive(a, s)
		})
	})
}

type archiveAttachCmd struct {
	format
	archiveAddress
}

func (archiveAttachCmd) Help() string {
	return `The bucket or the folder must exist, and a majority of every set must reach it. Each node takes its S3 keys from its own environment. Nodes that were all started with --archive attach that address by themselves.

Example:

    driftproof archive attach 's3://history/driftproof?region=eu-west-1'`
}

func (c archiveAttachCmd) Run(a *app) error {
	return c.change(a, 0, driftproof.Admin.AttachArchive, func(_ driftproof.Admin, s driftproof.Archive) error { return c.showArchive(a, s) })
}

type archiveMoveCmd struct {
	format
	archiveAddress
	NoWait bool `help:"Return at once. The move goes on."`
}

func (archiveMoveCmd) Help() string {
	return `New runs go to the new address at once. The leader copies each object there, reads it back, and then deletes it at the old one. Appends and reads go on, and erasures wait. The command waits until the old address is empty, whatever --timeout says. The move goes on if you interrupt it, and you can run it again.

Example:

    driftproof archive move /mnt/new-history`
}

const movePoll = 500 * time.Millisecond

func (c archiveMoveCmd) Run(a *app) error {
	return c.change(a, 0, driftproof.Admin.MoveArchive, func(admin driftproof.Admin, s driftproof.Archive) (err error) {
		for shown := ""; len(s.Left) > 0 && !c.NoWait; {
			if line := describeMove(s); line != shown && line != "" && !c.JSON {
				shown = line
				a.out.printf("%s\n", line)
				_ = a.out.Flush() // the last line fails too
			}
			if err = clock.Sleep(a.ctx, clock.System{}, movePoll); err == nil {
				s, err = admin.Archive(a.ctx)
			}
			if err != nil {
				return a.explain(a.ctx, err)
			}
		}
		return c.showArchive(a, s)
	})
}

// forgetTakes is added to the timeout of `archive forget`, since the leader waits that long for an address that is silent.
const forgetTakes = time.Minute

type archiveForgetCmd struct {
	format
	archiveAddress
	AcceptRisk bool `help:"Required. Objects that are only at that address count as lost, and no erasure covers what it still holds."`
}

func (c archiveForgetCmd) Run(a *app) error {
	if !c.AcceptRisk {
		return errors.New("the objects that are only at that address would count as lost, and no erasure would cover it: if it is gone for good, add --accept-risk")
	}
	return c.change(a, forgetTakes, driftproof.Admin.ForgetArchive, func(_ driftproof.Admin, s driftproof.Archive) error { return c.showArchive(a, s) })
}
