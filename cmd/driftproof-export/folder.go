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
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// temporaries is the folder, beside a file, in which it is written.
	temporaries = ".tmp"
	// A call may take callTime, and a second more for each slowestWrite bytes.
	callTime, slowestWrite = 20 * time.Second, 1 << 20
)

// calls bounds those that are under way, since each that hangs keeps a thread.
var calls = make(chan struct{}, 4096)

// inTime leaves a call behind that does not return, as on a share that hangs, so that another copy can be tried.
func inTime(ctx context.Context, size int64, call func() error) error {
	limited, cancel := clock.WithTimeout(ctx, system, callTime+time.Duration(size/slowestWrite)*time.Second)
	defer cancel()
	done := make(chan error, 1)
	for room := calls; ; room = nil {
		select {
		case room <- struct{}{}:
			go func() {
				done <- call()
				<-calls
			}()
		case err := <-done:
			return err
		case <-limited.Done():
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return errors.New("the folder does not answer: check its mount")
		}
	}
}

// folder makes its files as the umask says, since other programs are to read them. It holds the folder open for one grant,
// so that all of a series goes to one volume, and none to a bare mount point.
type folder struct{ root *os.Root }

func openFolder(ctx context.Context, location string) (store, error) {
	var root *os.Root
	if err := inTime(ctx, 0, func() (err error) {
		if err = archive.CheckMounted(location); err == nil {
			root, err = os.OpenRoot(location)
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("%w: create or mount the folder first", err)
	}
	return folder{root}, nil
}

func (f folder) reopen(ctx context.Context) (store, error) { return openFolder(ctx, f.root.Name()) }

// close does not wait, since the mount may hang. Each write has been synced.
func (f folder) close() { go f.root.Close() }

// call counts an outcome only if the path still leads to the open folder. One that was unmounted or renamed may go on taking files.
func (f folder) call(ctx context.Context, size int64, do func() error) error {
	return inTime(ctx, size, func() error {
		outcome := do()
		held, errHeld := f.root.Stat(".")
		atPath, errAtPath := os.Stat(f.root.Name())
		if err := errors.Join(errHeld, errAtPath); err != nil {
			return fmt.Errorf("the folder is gone: check its mount: %s", err.Error()) // not wrapped, since it must not pass for a missing file
		} else if !os.SameFile(held, atPath) {
			return errors.New("another folder is at the path now, as after a mount, so the share begins again from what that one has")
		}
		return outcome
	})
}

func (f folder) create(ctx context.Context, name string, data *io.SectionReader) error {
	return f.write(ctx, name, data, func(temporary string) error {
		err := f.root.Link(temporary, name)
		if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) { // see swap
			return errTaken
		}
		return err
	})
}

// swap makes its temporary file, deletes all others, and only then compares. Of two writers at least one therefore deletes the other's
// file, or finds its text. That also clears away what a killed copy has left.
func (f folder) swap(ctx context.Context, name string, old, text []byte) error {
	return f.write(ctx, name, sectionOf(text), func(temporary string) error {
		dir, own := path.Split(temporary)
		others, err := fs.ReadDir(f.root.FS(), path.Clean(dir))
		if err != nil {
			return err
		}
		for _, other := range others {
			if other.Name() == own || path.Ext(other.Name()) != temporaries { // NFS renames a file that is deleted while it is open
				continue
			} else if err := f.root.Remove(dir + other.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if now, err := f.root.ReadFile(name); err != nil {
			return err
		} else if !bytes.Equal(now, old) {
			return errTaken
		}
		if err = f.root.Rename(temporary, name); errors.Is(err, fs.ErrNotExist) {
			return errTaken
		}
		return err
	})
}

func (f folder) write(ctx context.Context, name string, data *io.SectionReader, publish func(temporary string) error) error {
	return f.call(ctx, data.Size(), func() error {
		dir := path.Dir(name)
		temporary := path.Join(dir, temporaries, rand.Text()+temporaries)
		if err := f.root.MkdirAll(path.Dir(temporary), 0o777); err != nil {
			return err
		}
		file, err := f.root.Create(temporary)
		if err != nil {
			return err
		}
		defer func() { _ = f.root.Remove(temporary) }() // it may have been renamed
		_, err = io.Copy(file, data)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		} else if err := publish(temporary); err != nil {
			return err
		}
		return errors.Join(f.sync(dir), f.sync("."))
	})
}

func (f folder) sync(dir string) error {
	file, err := f.root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f folder) read(ctx context.Context, name string, use func(*io.SectionReader) error) error {
	return f.call(ctx, 0, func() error {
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
	})
}

func (f folder) remove(ctx context.Context, name string) error {
	return f.call(ctx, 0, func() error { return f.root.RemoveAll(name) })
}
