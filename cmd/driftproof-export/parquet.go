package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

type parquetCmd struct {
	Group string `arg:"" help:"The consumer group."`
	To    string `arg:"" help:"A folder that exists, or s3://BUCKET/PREFIX?endpoint=URL&region=REGION."`

	NewFolder bool `help:"Take a folder or a bucket's prefix that has no export yet. Only the first start needs this."`

	FileMiB int64         `name:"file-mib" default:"128" help:"Close a share's file at about this size."`
	FileAge time.Duration `default:"5m" help:"Close a share's file this long after its first event."`
}

func (c parquetCmd) Run(j *job) error {
	if c.FileMiB < 1 || c.FileMiB > 1<<20 || c.FileAge <= 0 {
		return errors.New("--file-mib must be from 1 to 1048576, and --file-age above zero")
	} else if c.FileMiB > 4096 && archive.IsURL(c.To) {
		return errors.New("--file-mib can be at most 4096 for a bucket, which gets each file in one request")
	}
	to, err := openStore(j.ctx, c.To)
	if err != nil {
		return err
	}
	if err = j.dial(); err == nil {
		err = c.takePlace(j, to)
	}
	if to.close(); err != nil {
		return err
	}
	slog.Info("copying to Parquet files", "group", c.Group)
	return j.consume(c.Group, func(share *driftproof.Share) error {
		ctx, cancel := j.finishing(share)
		defer cancel()
		o, err := ownerOf(ctx, j.client, c.Group) // it may have changed
		if err != nil {
			return err
		}
		place, err := to.reopen(ctx)
		if err != nil {
			return err
		}
		defer place.close()
		files, err := openSeries(ctx, place, o, share.Index())
		if err != nil {
			return err
		}
		e := &shareExport{parquetCmd: c, progress: &j.progress, share: share, files: files}
		defer e.discard()
		return e.run(ctx)
	})
}

func (c parquetCmd) takePlace(j *job, to store) error {
	o, err := ownerOf(j.ctx, j.client, c.Group)
	if err != nil {
		return err
	}
	used, err := isUsed(j.ctx, j.client, o)
	if err != nil {
		return err
	} else if err := checkConditions(j.ctx, to); err != nil {
		return err
	}
	return claim(j.ctx, to, o, used, c.NewFolder)
}

// shareExport writes the files of one grant.
type shareExport struct {
	parquetCmd
	progress *progress
	share    *driftproof.Share
	files    *series

	open *draft          // or nil
	due  <-chan struct{} // is closed when that is old enough

	// The reader counts the events that it hands over. filed says how many of them are in files, and where those end.
	filed atomic.Pointer[filed]
}

type filed struct {
	events   int64
	position []byte
}

type pageOrError struct {
	driftproof.FeedPage
	err error
}

// pages reads in the background, since a file must close on time though no page comes.
func (e *shareExport) pages(ctx context.Context) <-chan pageOrError {
	pages, from := make(chan pageOrError), e.files.latest.Position
	e.filed.Store(new(filed))
	go func() {
		defer close(pages)
		var handed, saved int64
		durable := func(reached []byte) []byte {
			switch f := e.filed.Load(); f.events {
			case handed:
				saved = handed
				return reached
			case saved: // to save again would count as progress, and hide a share that keeps failing
				return nil
			default:
				saved = f.events
				return f.position
			}
		}
		for page, err := range e.share.PagesFrom(from, driftproof.PageOptions{Durable: durable}) {
			handed += int64(len(page.Events))
			select {
			case pages <- pageOrError{page, err}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return pages
}

func (e *shareExport) run(ctx context.Context) (err error) {
	for pages := e.pages(ctx); err == nil; {
		select {
		case <-e.due:
			err = e.store(ctx)
		case page, more := <-pages:
			if !more || page.err != nil {
				return errors.Join(page.err, e.store(ctx))
			}
			err = e.take(ctx, page.FeedPage)
		}
	}
	return err
}

// take stores the position of a share's very first page at once, since the service refuses an empty one after a seek.
func (e *shareExport) take(ctx context.Context, page driftproof.FeedPage) error {
	first := len(e.files.latest.Position) == 0
	switch err := e.add(page); {
	case err != nil:
		return err
	case e.open != nil && (first || e.open.size() >= e.FileMiB<<20):
		return e.store(ctx)
	case first:
		return e.files.beginAt(ctx, page.Position)
	}
	return nil
}

func (e *shareExport) add(page driftproof.FeedPage) (err error) {
	if warnOfMissed(page); e.open == nil {
		if len(page.Events) == 0 {
			return nil
		} else if e.open, err = newDraft(); err != nil {
			return err
		}
		due := make(chan struct{})
		e.due = due
		system.AfterFunc(e.FileAge, func() { close(due) })
	}
	return e.open.add(page)
}

func (e *shareExport) store(ctx context.Context) error {
	if e.open == nil {
		return nil
	} else if !e.share.Held() { // the next file may have been written, and taken away since
		return fmt.Errorf("%s is not held, so its next holder will write these events", e.share.Name())
	}
	defer e.discard()
	err := e.files.add(ctx, e.open)
	if err == nil {
		e.progress.exported.Add(e.open.events)
		e.filed.Store(&filed{e.filed.Load().events + e.open.events, e.files.latest.Position})
	}
	return err
}

func (e *shareExport) discard() {
	if e.open != nil {
		e.open.close()
		e.open, e.due = nil, nil
	}
}
