package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A series is one share's files, which are numbered from 1. Each begins at the position in the footer of the one before, and
// the store lets only one writer create a name. So the files hold each event once, whoever wrote them and whenever that one died.
type series struct {
	store  store
	share  int
	latest bookmark
}

// A bookmark spares a new holder the search for the last file, and lets the earlier ones be taken away. It may be behind, and never goes back.
type bookmark struct {
	owner
	File int `json:"file"`
	// Position follows the file. Before the first, it is empty or precedes every event.
	Position []byte `json:"position"`
}

func (b bookmark) follows(other bookmark) bool {
	return b.File > other.File || b.File == other.File && len(b.Position) > 0 && len(other.Position) == 0
}

func (s *series) bookmarkName() string { return fmt.Sprintf("share=%d/_bookmark.json", s.share) }
func (s *series) nextName() string {
	return fmt.Sprintf("share=%d/%012d.parquet", s.share, s.latest.File+1)
}

// stored reads the bookmark, and refuses that of another export.
func (s *series) stored(ctx context.Context) (b bookmark, text []byte, err error) {
	if text, err = readSmall(ctx, s.store, s.bookmarkName()); err != nil {
		return b, nil, err
	} else if err := json.Unmarshal(text, &b); err != nil {
		return b, nil, fmt.Errorf("reading %s: %w", s.bookmarkName(), err)
	} else if b.owner != (owner{}) && b.owner != s.latest.owner {
		return b, nil, fmt.Errorf("the place belongs to %v, and this is %v. After a resize, resize the group back. Otherwise take a new group and a new folder", b.owner, s.latest.owner)
	}
	return b, text, nil
}

// begin gives the share a bookmark that names the owner.
func (s *series) begin(ctx context.Context) error {
	text, err := json.Marshal(s.latest)
	if err != nil {
		return err
	} else if err := s.store.create(ctx, s.bookmarkName(), sectionOf(text)); !errors.Is(err, errTaken) {
		return err
	}
	return s.mark(ctx)
}

// mark leaves the later of the two in both the bookmark and s.latest.
func (s *series) mark(ctx context.Context) error {
	const tries, longestPause = 10, 100 * time.Millisecond
	for try := 1; ; try++ {
		stored, old, err := s.stored(ctx)
		if errors.Is(err, fs.ErrNotExist) {
			return s.whyMissing(ctx)
		} else if err != nil {
			return err
		} else if stored.follows(s.latest) {
			s.latest.File, s.latest.Position = stored.File, stored.Position
		}
		if stored.owner == s.latest.owner && !s.latest.follows(stored) {
			return nil
		}
		text, err := json.Marshal(s.latest)
		if err == nil {
			err = s.store.swap(ctx, s.bookmarkName(), old, text)
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, errTaken) || try == tries || clock.Sleep(ctx, system, rand.N(longestPause)) != nil {
			return fmt.Errorf("writing %s: %w", s.bookmarkName(), err)
		}
	}
}

// whyMissing explains a missing bookmark. The first share's tells whether this share ever had one.
func (s *series) whyMissing(ctx context.Context) error {
	first := &series{store: s.store, latest: s.latest}
	if _, _, err := first.stored(ctx); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf(`%s is missing: check that the place is mounted. If that file was deleted, put it back, or write {"file": N} into it, where N+1 is the number of the share's last file`, s.bookmarkName())
}

// openSeries finds where a share's files end.
func openSeries(ctx context.Context, to store, o owner, share int) (*series, error) {
	s := &series{store: to, share: share, latest: bookmark{owner: o}}
	if err := s.mark(ctx); err != nil {
		return nil, err
	} else if err := s.catchUp(ctx); err != nil {
		return nil, err
	} else if s.latest.File > 0 && len(s.latest.Position) == 0 {
		return nil, fmt.Errorf("%s has no position, and %s is missing", s.bookmarkName(), s.nextName())
	}
	return s, nil
}

// catchUp passes the files that follow the latest, and moves the bookmark to the last.
func (s *series) catchUp(ctx context.Context) error {
	for {
		var position []byte
		if err := s.store.read(ctx, s.nextName(), func(data *io.SectionReader) (err error) {
			position, err = positionAfter(data)
			return err
		}); errors.Is(err, fs.ErrNotExist) {
			return s.mark(ctx)
		} else if err != nil {
			return fmt.Errorf("reading %s: %w", s.nextName(), err)
		}
		s.latest.File, s.latest.Position = s.latest.File+1, position
	}
}

var errOvertaken = errors.New("another holder has written that file or a later one, so the share begins again after the last")

// beginAt notes a position that precedes every event of the share.
func (s *series) beginAt(ctx context.Context, position []byte) error {
	s.latest.Position = position
	if err := s.mark(ctx); err != nil || s.latest.File == 0 {
		return err
	}
	return fmt.Errorf("before the first file: %w", errOvertaken)
}

// add stores the next file, whose events must follow those of the latest.
func (s *series) add(ctx context.Context, d *draft) error {
	name := s.nextName()
	overtaken := fmt.Errorf("writing %s: %w", name, errOvertaken)
	data, err := d.finish()
	if err != nil {
		return fmt.Errorf("writing %s: %w", name, err)
	} else if err := s.mark(ctx); err != nil {
		return err
	} else if s.nextName() != name { // that file may have been taken away since
		return overtaken
	} else if err := s.store.create(ctx, name, data); err != nil && !errors.Is(err, errTaken) {
		return fmt.Errorf("writing %s: %w", name, err)
	} else if err := s.catchUp(ctx); err != nil {
		return err
	} else if !bytes.Equal(s.latest.Position, d.position) {
		return overtaken
	}
	return nil
}
