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
	PrintPositions bool    `help:"Print the position after the events, each second and at least every 500 events, and leave it to the reader to write it to the position file."`
	Share          int     `placeholder:"K" help:"Take only this share of the streams, counting from 0."`
	Shares         int     `placeholder:"N" help:"How many shares there are."`
	BlockSplit     bool    `help:"Resume, as the whole feed, the position of a share that splits the streams as the first release did. It does not go with --shares."`
	SkipTrimmed    bool    `help:"Go on, with a warning, past events that were deleted before the feed reached them."`
	Progress       bool    `help:"Report the lag on standard error each second."`
	format
}

func (feedCmd) Help() string {
	return `Prints shard, number and payload with tabs between them. Each stream comes in order, with no gap or repeat. If events were deleted before the feed reached them, it fails, unless --skip-trimmed is given.

The position is saved each second and at the end, and only after the events before it were synced to the output file. After a crash up to a second's events come again, which their numbers show. A pipe does not tell what its reader has handled, so there --position-file needs --print-positions. Without --json, that fails at a payload with a line feed, whose lines could pass for positions. A position is good only with the prefix, subject and share that it was saved with.

Examples:

    driftproof feed scans/ --follow --json --position-file analytics.pos
    driftproof feed scans/ --share 0 --shares 4
    driftproof feed scans/ --subject parcel-17`
}

const (
	checkpointEvery = time.Second
	// A pipe holds thousands of events, so time alone does not bound what a slow reader must repeat. With --print-positions,
	// a page has at most this many events, and a position follows as soon as this many have been printed.
	eventsPerPosition = 250
)

func (c feedCmd) Run(a *app) error {
	position, err := c.loadPosition()
	if err != nil {
		return err
	}
	options := driftproof.FeedOptions{Prefix: c.Prefix, Subject: string(c.Subject), Position: position, FromNow: c.FromNow, Share: c.Share, Shares: c.Shares, Follow: c.Follow,
		BlockSplit: c.BlockSplit, SkipTrimmed: c.SkipTrimmed}
	out := &delivery{out: a.out}
	if c.PrintPositions {
		options.MaxEvents = eventsPerPosition
	} else if c.PositionFile != "" {
		if err := out.watch(os.Stdout); err != nil {
			return err
		}
		if err := out.endAtLine(position != nil, c.PositionFile+".end"); err != nil {
			return err
		}
	}
	printer := eventPrinter{out: a.out, format: c.format, labelled: true}
	checkpoint, sinceCheckpoint := a.clock.Now().Add(-checkpointEvery), 0
	var delivered []byte // the position after the last page that was written out
	err = a.withClient(func(client *driftproof.Client) error {
		return each(a, c.Follow, func(ctx context.Context) iter.Seq2[driftproof.FeedPage, error] {
			return client.Feed(ctx, options)
		}, func(page driftproof.FeedPage) error {
			for _, m := range page.Missed {
				notef("skipped trimmed events of %s below %d", m.Shard, m.Before)
			}
			for _, e := range page.Events {
				if c.PrintPositions && !c.JSON && bytes.ContainsRune(e.Data, '\n') {
					return fmt.Errorf("event %d of %s has a line feed, so the reader could take a part of it for a position: add --json", e.Seq, e.Shard)
				}
				if err := printer.print(e); err != nil {
					return err
				}
			}
			if err := out.endPage(); err != nil {
				return err
			}
			delivered, sinceCheckpoint = page.Position, sinceCheckpoint+len(page.Events)
			if a.clock.Now().Sub(checkpoint) >= checkpointEvery {
				if checkpoint = a.clock.Now(); c.Progress {
					notef("the feed is %v behind", page.Lag)
				}
			} else if !c.PrintPositions || sinceCheckpoint < eventsPerPosition {
				return nil
			}
			sinceCheckpoint = 0
			return c.savePosition(out, delivered)
		})
	})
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
