package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A store keeps files, each of which appears whole or not at all. Every write has a condition, so one that comes late does no harm.
type store interface {
	// create fails with errTaken if the name exists.
	create(ctx context.Context, name string, data *io.SectionReader) error
	// swap replaces a small file. It fails with errTaken unless that still has the old text.
	swap(ctx context.Context, name string, old, text []byte) error
	// read fails with fs.ErrNotExist if there is no such file.
	read(ctx context.Context, name string, use func(*io.SectionReader) error) error
	remove(ctx context.Context, name string) error
	// reopen returns the store that is at the same address now. It may follow close.
	reopen(ctx context.Context) (store, error)
	close()
}

var errTaken = archive.ErrCondition

func sectionOf(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

// readSmall returns the text of a file that swap can replace.
func readSmall(ctx context.Context, s store, name string) ([]byte, error) {
	var text []byte
	if err := s.read(ctx, name, func(data *io.SectionReader) (err error) {
		text, err = io.ReadAll(io.LimitReader(data, archive.MaxHead))
		return err
	}); err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	return text, nil
}

func openStore(ctx context.Context, location string) (store, error) {
	if !archive.IsURL(location) {
		return openFolder(ctx, location)
	}
	b, err := archive.OpenBucket(location, "")
	if err != nil {
		return nil, err
	}
	return bucket{archive.New(b, system)}, nil
}

// checkConditions refuses a store that lets a late write replace a file. It uses a name of its own, since other copies may be starting too.
func checkConditions(ctx context.Context, s store) error {
	dir := "_check." + rand.Text()
	name := dir + "/file"
	defer func() { _, _ = s.remove(ctx, name), s.remove(ctx, dir) }() // readers ignore what is left
	unsafe := func(header string) error {
		return fmt.Errorf("the store does not obey %s, so a copy that was paused could replace another's file: use one that has conditional writes, or a folder", header)
	}
	if both, err := createTwice(ctx, s, name); err != nil {
		return fmt.Errorf("trying a conditional write: %w", err)
	} else if both {
		return unsafe("If-None-Match")
	}
	b, isBucket := s.(bucket)
	if !isBucket {
		return nil
	}
	first, err := b.Stat(ctx, name)
	if err != nil {
		return err
	} else if err := b.PutIf(ctx, name, first.Tag, sectionOf([]byte("second"))); err != nil && !errors.Is(err, errTaken) {
		return fmt.Errorf("trying a conditional write: %w", err)
	} else if err := b.PutIf(ctx, name, first.Tag, sectionOf([]byte("late"))); err != nil && !errors.Is(err, errTaken) {
		return fmt.Errorf("trying a conditional write: %w", err)
	}
	text, err := readSmall(ctx, s, name)
	if err == nil && string(text) != "second" {
		return unsafe("If-Match")
	}
	return err
}

// createTwice has a second writer create a name while the first is paused in the middle of its request, and reports whether both have succeeded.
// So it also finds a store that tests the condition only as a request begins.
func createTwice(ctx context.Context, s store, name string) (both bool, _ error) {
	const size, headStart, longestPause = 256 << 10, 100 * time.Millisecond, time.Second
	pause, resume := context.WithCancel(ctx)
	defer resume()
	sent := make(chan struct{})
	begun := sync.OnceFunc(func() { close(sent) })
	first := make(chan error, 1)
	go func() {
		defer begun()
		data := io.NewSectionReader(pausedZeros{size, sent, pause}, 0, size)
		first <- s.create(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: begun}), name, data)
	}()
	<-sent
	if err := clock.Sleep(ctx, system, headStart); err != nil {
		return false, err
	}
	defer system.AfterFunc(longestPause, resume).Stop() // some stores have the second wait for the first
	outcomes := []error{s.create(ctx, name, sectionOf([]byte("first")))}
	resume()
	outcomes = append(outcomes, <-first)
	for _, err := range outcomes {
		if err != nil && !errors.Is(err, errTaken) {
			return false, err
		}
	}
	return errors.Join(outcomes...) == nil, nil
}

// pausedZeros holds back its end once its request is on the way.
type pausedZeros struct {
	size  int64
	sent  <-chan struct{}
	pause context.Context
}

func (z pausedZeros) ReadAt(b []byte, offset int64) (int, error) {
	select {
	case <-z.sent:
		if offset+int64(len(b)) >= z.size {
			<-z.pause.Done()
		}
	default:
	}
	clear(b)
	return len(b), nil
}

type bucket struct{ *archive.Archive }

func (b bucket) create(ctx context.Context, name string, data *io.SectionReader) error {
	return b.PutIf(ctx, name, "", data)
}

func (b bucket) swap(ctx context.Context, name string, old, text []byte) error {
	info, err := b.Stat(ctx, name)
	if err != nil {
		return err
	} else if !bytes.Equal(info.Head, old) {
		return errTaken
	}
	return b.PutIf(ctx, name, info.Tag, sectionOf(text))
}

func (b bucket) read(ctx context.Context, name string, use func(*io.SectionReader) error) error {
	info, err := b.Stat(ctx, name)
	if err != nil {
		return err
	} else if int64(len(info.Head)) == info.Size {
		return use(sectionOf(info.Head))
	}
	return use(b.Reader(ctx, name, info.Size, false))
}

func (b bucket) remove(ctx context.Context, name string) error { return b.Delete(ctx, name) }

// A bucket holds nothing open, since each request goes by its address.
func (b bucket) reopen(context.Context) (store, error) { return b, nil }
func (bucket) close()                                  {}
