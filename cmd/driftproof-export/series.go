package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// A series is one share's files, which are numbered from 1. Each begins at the position in the footer of the one before, and
// the store lets only one writer create a name. So the files hold each event once, whoever wrote them and whenever that one died.
type series struct {
	store  store
	share  int
	latest bookmark
}

// A bookmark spares a new holder the search for the last file, and lets the earlier ones be taken away. It may be behind.
type bookmark struct {
	File     int    `json:"file"`
	Position []byte `json:"position"`
}

func (s *series) bookmarkName() string { return fmt.Sprintf("share=%d/_bookmark.json", s.share) }
func (s *series) nextName() string {
	return fmt.Sprintf("share=%d/%012d.parquet", s.share, s.latest.File+1)
}

// openSeries finds where a share's files end.
func openSeries(ctx context.Context, to store, share int) (*series, error) {
	s := &series{store: to, share: share}
	err := to.read(ctx, s.bookmarkName(), func(data *io.SectionReader) error { return json.NewDecoder(data).Decode(&s.latest) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", s.bookmarkName(), err)
	}
	return s, s.catchUp(ctx)
}

// catchUp passes the files that follow the latest, and moves the bookmark to the last. It then looks once more, since a holder that
// was paused before it wrote the bookmark may have replaced a later one.
func (s *series) catchUp(ctx context.Context) error {
	for marked := s.latest.File; ; {
		if err := s.passNext(ctx); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if s.latest.File == marked {
			return nil
		} else if err := s.mark(ctx); err != nil {
			return err
		}
		marked = s.latest.File
	}
}

func (s *series) passNext(ctx context.Context) error {
	var position []byte
	if err := s.store.read(ctx, s.nextName(), func(data *io.SectionReader) (err error) {
		position, err = positionAfter(data)
		return err
	}); err != nil {
		return fmt.Errorf("reading %s: %w", s.nextName(), err)
	}
	s.latest = bookmark{s.latest.File + 1, position}
	return nil
}

func (s *series) mark(ctx context.Context) error {
	text, err := json.Marshal(s.latest)
	if err != nil {
		return err
	}
	return s.store.replace(ctx, s.bookmarkName(), sectionOf(text))
}

// add stores the next file, whose events must follow those of the latest.
func (s *series) add(ctx context.Context, d *draft) error {
	name := s.nextName()
	data, err := d.finish()
	if err == nil {
		err = s.store.create(ctx, name, data)
	}
	if err != nil {
		return fmt.Errorf("writing %s: %w", name, err)
	} else if err := s.catchUp(ctx); err != nil {
		return err
	} else if !bytes.Equal(s.latest.Position, d.position) {
		return fmt.Errorf("another holder has written %s or a later file, so the share begins again after the last", name)
	}
	return nil
}
