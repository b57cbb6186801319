package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

	"github.com/driftproof/driftproof"
)

type groupSeekCmd struct {
	groupName
	Share *uint  `placeholder:"K" help:"Move only this share."`
	Start bool   `xor:"to" required:"" help:"To the oldest kept event."`
	Since string `xor:"to" required:"" placeholder:"TIME" help:"To this time label: RFC 3339, or a duration ago such as 15m."`
	Now   bool   `xor:"to" required:"" help:"Past all events so far."`
}

func (groupSeekCmd) Help() string {
	return `Consumers can keep running. Each share is revoked, and its next holder begins at the new position. A consumer that keeps its position in its own database is not moved. After --since or --now it is refused if it has no position, until the whole group is moved with --start.

Examples:

    driftproof group seek billing --since 2h
    driftproof group seek billing --share 3 --start`
}

func (c groupSeekCmd) Run(a *app) (err error) {
	to := driftproof.SeekOptions{Start: c.Start, Now: c.Now}
	if c.Since != "" {
		if to.Since, err = parseSince(c.Since, a.clock.Wall()); err != nil {
			return &exitError{exitUsage, err}
		}
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		info, err := c.describe(ctx, client)
		if err != nil {
			return err
		}
		name := c.Group
		if c.Share != nil {
			if name = fmt.Sprint(name, "/", *c.Share); *c.Share >= uint(info.Shards) {
				return fmt.Errorf("the group %q has the shares 0 to %d", c.Group, info.Shards-1)
			}
		}
		if err = client.Admin().Seek(ctx, name, to); err == nil {
			a.out.printf("Moved %s. Its consumers go on from there, unless they keep their own positions.\n", name)
		}
		return err
	})
}

type groupSkipCmd struct {
	groupName
	Stream  string `placeholder:"SHARD" help:"The stream of the event to leave out."`
	Seq     uint64 `placeholder:"N" help:"That event's number."`
	Trimmed bool   `help:"Go on past the events that have been trimmed so far."`
	Always  bool   `help:"With --trimmed: go on past later trims too, until --trimmed is given alone."`
}

func (groupSkipCmd) Help() string {
	return `The consumers need no change, and their pages list what was skipped. A skipped event stays in its stream.

Examples:

    driftproof group skip billing --stream scans/13 --seq 2041
    driftproof group skip billing --trimmed`
}

func (c groupSkipCmd) Run(a *app) error {
	if c.Trimmed == (c.Stream != "") || c.Trimmed == (c.Seq != 0) || c.Always && !c.Trimmed {
		return &exitError{exitUsage, errors.New("give either --stream and --seq, or --trimmed and perhaps --always")}
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) (err error) {
		what := "the events that have been trimmed so far"
		if c.Always {
			what = "all trimmed events, from now on"
		}
		if c.Trimmed {
			err = client.Admin().SkipTrimmed(ctx, c.Group, c.Always)
		} else {
			what, err = fmt.Sprintf("event %d of %s", c.Seq, c.Stream), client.Admin().SkipEvent(ctx, c.Group, c.Stream, driftproof.Seq(c.Seq))
		}
		if err == nil {
			a.out.printf("%s skips %s.\n", c.Group, what)
		}
		return err
	})
}

type poolSeekCmd struct {
	Name         string `arg:"" help:"A block, such as scans/block/3, or a shard that has its own cursor."`
	Start        bool   `xor:"to" required:"" help:"Clear the cursor, so that the worker begins at the start of its source."`
	Cursor       string `xor:"to" required:"" placeholder:"TEXT" help:"The new cursor, in the form that the worker uses."`
	CursorBase64 string `xor:"to" required:"" name:"cursor-base64" placeholder:"BASE64" help:"The same, for a cursor that is not text."`
	Force        bool   `help:"Move a block past the end of its inbox's partition, or back with a cursor N+."`
}

func (poolSeekCmd) Help() string {
	return `A cursor is a position in the worker's source, so ask the source which position a time or an item has. The holder is revoked, and the next one begins at the new cursor. Items that it reads again are stored again.

Example:

    driftproof pool seek scans/block/3 --cursor 18250`
}

func (c poolSeekCmd) Run(a *app) error {
	cursor, err := base64.StdEncoding.AppendDecode([]byte(c.Cursor), []byte(c.CursorBase64))
	if err != nil {
		return &exitError{exitUsage, fmt.Errorf("--cursor-base64 is not base64: %w", err)}
	} else if len(cursor) == 0 && !c.Start {
		return &exitError{exitUsage, errors.New("the cursor is empty: to clear it, use --start")}
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		admin := client.Admin() // from before any recovery that the lookups wait for
		if info, err := admin.Pool(ctx, c.Name); info.Group != nil {
			return fmt.Errorf("%q is a consumer group: see `driftproof group seek`", c.Name)
		} else if err != nil && !errors.Is(err, driftproof.ErrNotFound) {
			return err
		}
		old, err := client.Describe(ctx, c.Name)
		if err != nil {
			return err
		}
		if c.Force {
			admin = admin.Forced()
		}
		if err = admin.Seek(ctx, c.Name, driftproof.SeekOptions{Start: c.Start, Cursor: cursor}); err == nil {
			a.out.printf("Moved the cursor of %s from %s to %s.\n", c.Name, strconv.Quote(string(old.Cursor)), strconv.Quote(string(cursor)))
		}
		return err
	})
}
