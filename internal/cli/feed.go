package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

type feedCmd struct {
	Prefix         string  `arg:"" optional:"" help:"Only the streams under this prefix."`
	Subject        subject `placeholder:"S" help:"Only the events with this subject."`
	Follow         bool    `short:"f" help:"Wait for new events, instead of stopping once caught up."`
	FromNow        bool    `help:"Without a saved position, start at the newest event instead of the oldest."`
	PositionFile   string  `placeholder:"FILE" help:"Resume from the position in this file, and keep it up to date."`
	PrintPositions bool    `help:"Print the position after the events, each second, and leave it to the reader to write it to the position file."`
	Share          int     `placeholder:"K" help:"Take only this share of the streams, counting from 0."`
	Shares         int     `placeholder:"N" help:"How many shares there are."`
	BlockSplit     bool    `help:"Resume, as the whole feed, the position of a share that splits the streams as the first release did. It does not go with --shares."`
	SkipTrimmed    bool    `help:"Go on, with a warning, past events that were deleted before the feed reached them."`
	Progress       bool    `help:"Report the lag on standard error each second."`
	format
}

func (feedCmd) Help() string {
	return `Prints shard, number and payload with tabs between them. Each stream comes in order, with no gap or repeat. If events were deleted before the feed reached them, it fails, unless --skip-trimmed is given.

The position is saved each second and at the end, and only after the events before it were synced to the output file. After a crash up to a second's events come again, which their numbers show. A pipe does not tell what its reader has handled, so there it is saved only at a successful end, and --follow needs --print-positions. A position is good only with the prefix, subject and share that it was saved with.

Examples:

    driftproof feed scans/ --follow --json --position-file analytics.pos
    driftproof feed scans/ --share 0 --shares 4
    driftproof feed scans/ --subject parcel-17`
}

const checkpointEvery = time.Second

func (c feedCmd) Run(a *app) error {
	position, err := c.loadPosition()
	if err != nil {
		return err
	}
	options := driftproof.FeedOptions{Prefix: c.Prefix, Subject: string(c.Subject), Position: position, FromNow: c.FromNow, Share: c.Share, Shares: c.Shares, Follow: c.Follow,
		BlockSplit: c.BlockSplit, SkipTrimmed: c.SkipTrimmed}
	out := &delivery{out: a.out}
	if c.PositionFile != "" && !c.PrintPositions {
		if err := out.watch(os.Stdout); err != nil {
			return err
		} else if out.hasReader() && c.Follow {
			return misuse(errors.New("the output is a pipe or a socket, whose reader would lose the events that it had taken if it failed: " +
				"write to a file, or add --print-positions and have the reader save them"))
		}
		if err := out.endAtLine(position != nil, c.PositionFile+".end"); err != nil {
			return err
		}
	}
	// After an interrupt, the reader has one more timeout in which to take the page that it was given.
	waiting, giveUp := context.WithCancel(context.WithoutCancel(a.ctx))
	defer giveUp()
	defer context.AfterFunc(a.ctx, func() { a.clock.AfterFunc(a.connection.Timeout, giveUp) })()

	printer := eventPrinter{out: a.out, format: c.format, labelled: true}
	checkpoint := a.clock.Now().Add(-checkpointEvery)
	var delivered []byte // the position after the last page that was handed over
	err = a.withClient(func(client *driftproof.Client) error {
		return each(a, c.Follow, func(ctx context.Context) iter.Seq2[driftproof.FeedPage, error] {
			return client.Feed(ctx, options)
		}, func(page driftproof.FeedPage) error {
			for _, m := range page.Missed {
				notef("skipped trimmed events of %s below %d", m.Shard, m.Before)
			}
			for i, e := range page.Events {
				if err := printer.print(e); err != nil {
					return err
				}
				// A reader takes far more at once than it has handled, so an empty pipe alone proves little.
				// The last event goes by itself: a reader that comes back for it is done with the others.
				if i >= len(page.Events)-2 {
					if err := out.handOver(waiting, a.clock); err != nil {
						return err
					}
				}
			}
			if err := out.endPage(); err != nil {
				return err
			}
			delivered = page.Position
			if a.clock.Now().Sub(checkpoint) < checkpointEvery {
				return nil
			}
			checkpoint = a.clock.Now()
			if c.Progress {
				notef("the feed is %v behind", page.Lag)
			}
			if out.hasReader() { // it may still have all these events in a queue
				return nil
			}
			return c.savePosition(out, delivered)
		})
	})
	if out.hasReader() && (err != nil || a.ctx.Err() != nil) {
		return err
	}
	return cmp.Or(err, c.savePosition(out, delivered))
}

func (c feedCmd) loadPosition() ([]byte, error) {
	if c.PositionFile == "" {
		return nil, nil
	}
	text, err := disk.ReadText(c.PositionFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	position, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil {
		return nil, fmt.Errorf("%s does not hold a feed position; name a file that `driftproof feed` wrote, or a new one", c.PositionFile)
	}
	return position, nil
}

func (c feedCmd) savePosition(out *delivery, position []byte) error {
	switch text := base64.StdEncoding.EncodeToString(position); {
	case position == nil:
		return nil
	case c.PrintPositions && c.JSON:
		out.out.printf("{\"position\":%q}\n", text)
		return out.out.Flush()
	case c.PrintPositions:
		out.out.printf("position %s\n", text) // an event's line has tabs
		return out.out.Flush()
	case c.PositionFile == "":
		return nil
	default:
		if err := out.sync(); err != nil {
			return err
		}
		return security.WriteFile(c.PositionFile, []byte(text+"\n"))
	}
}
