package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A store keeps files, each of which appears whole or not at all.
type store interface {
	// create does nothing if the name is taken.
	create(ctx context.Context, name string, data *io.SectionReader) error
	replace(ctx context.Context, name string, data *io.SectionReader) error
	// read fails with fs.ErrNotExist if there is no such file.
	read(ctx context.Context, name string, use func(*io.SectionReader) error) error
}

func sectionOf(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

func openStore(ctx context.Context, location string) (s store, _ error) {
	if archive.IsURL(location) {
		b, err := archive.OpenBucket(location, "")
		if err != nil {
			return nil, err
		}
		s = bucket{archive.New(b, clock.System{})}
	} else if root, err := os.OpenRoot(location); err == nil {
		s = folder{root}
	} else {
		return nil, fmt.Errorf("%w: create or mount the folder first", err)
	}
	return s, checkKeepsFirst(ctx, s)
}

// checkKeepsFirst refuses a store that lets a second writer replace a file, as a bucket without conditional writes does.
func checkKeepsFirst(ctx context.Context, s store) error {
	const name = "_driftproof-export"
	second := rand.Text()
	for _, text := range []string{rand.Text(), second} {
		if err := s.create(ctx, name, sectionOf([]byte(text))); err != nil {
			return fmt.Errorf("writing %s: %w", name, err)
		}
	}
	return s.read(ctx, name, func(data *io.SectionReader) error {
		text, err := io.ReadAll(data)
		if string(text) == second {
			return errors.New("the store ignores If-None-Match, so a copy that was paused could replace another's file: use one that has conditional writes, or a folder")
		}
		return err
	})
}

type bucket struct{ *archive.Archive }

func (b bucket) create(ctx context.Context, name string, data *io.SectionReader) error {
	return b.PutNew(ctx, name, data)
}

func (b bucket) replace(ctx context.Context, name string, data *io.SectionReader) error {
	return b.Put(ctx, name, data)
}

func (b bucket) read(ctx context.Context, name string, use func(*io.SectionReader) error) error {
	size, err := b.Size(ctx, name)
	if err != nil {
		return err
	}
	return use(b.Reader(ctx, name, size, false))
}

// folder makes its files as the umask says, since other programs are to read them. It holds the folder open, so none goes to a bare mount point.
type folder struct{ root *os.Root }

func (f folder) create(_ context.Context, name string, data *io.SectionReader) error {
	return f.write(name, data, func(from, to string) error {
		if err := f.root.Link(from, to); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}

func (f folder) replace(_ context.Context, name string, data *io.SectionReader) error {
	return f.write(name, data, f.root.Rename)
}

func (f folder) write(name string, data *io.SectionReader, publish func(from, to string) error) error {
	dir := path.Dir(name)
	if err := f.root.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	temporary := path.Join(dir, "."+rand.Text()+".tmp")
	file, err := f.root.Create(temporary)
	if err != nil {
		return err
	}
	defer func() { _ = f.root.Remove(temporary) }() // it may have been renamed
	_, err = io.Copy(file, data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	} else if err := publish(temporary, name); err != nil {
		return err
	}
	return errors.Join(f.sync(dir), f.sync("."))
}

func (f folder) sync(dir string) error {
	file, err := f.root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f folder) read(_ context.Context, name string, use func(*io.SectionReader) error) error {
	file, err := f.root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(file, 0, info.Size()))
}
