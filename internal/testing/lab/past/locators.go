package past

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// These repeat the product's rules for locators and for its cache of indexes.
const (
	leafRuns, locatorFanIn = 16, 4
	leastFileBytes         = 4 << 10
	// indexBytesPerEvent is about what a real run's index takes, if few events have subjects.
	indexBytesPerEvent = 0.25
)

func (s *Stored) archived() []storedRun {
	if i := slices.IndexFunc(s.runs, func(r storedRun) bool { return !r.Archived }); i >= 0 {
		return s.runs[:i]
	}
	return s.runs
}

// Evict leaves the nodes as many indexes as they would have of runs at full size, and returns the size of cache that keeps it so.
func (s *Stored) Evict() (cacheBytes int64) {
	events := s.history.PastRate * s.at(1).Seconds()
	archived := s.archived()
	evicted := max(len(archived)-int(min(storage.DefaultIndexCache/(indexBytesPerEvent*events), mostRuns)), 0)
	if evicted == 0 {
		return storage.DefaultIndexCache
	}
	for i := range archived {
		if i < evicted {
			archived[i].local = nil
		} else {
			cacheBytes += max(int64(len(archived[i].local)), leastFileBytes)
		}
	}
	return cacheBytes
}

// putIndexCopies writes the second copy of each index that the nodes have evicted.
func (s *Stored) putIndexCopies(put func(name string, data []byte)) error {
	for _, r := range s.archived() {
		if len(r.local) > 0 {
			continue
		}
		index, err := run.Open(r.Info, bytes.NewReader(r.object))
		if err != nil {
			return err
		}
		data, err := io.ReadAll(index.CopyOfIndex())
		if err != nil {
			return err
		}
		put(r.Name()+archiver.IndexCopyExt, data)
	}
	return nil
}

// putLocators writes those that merging has left: as few as the number of runs has digits in base 4, the largest first.
func (s *Stored) putLocators(ctx context.Context, put func(name string, data []byte)) error {
	scratch := disk.NewDrafts(disk.NewMem(nil), ".")
	for id, left := locator.ID(1), s.archived(); len(left) >= leafRuns; id++ {
		size := leafRuns
		for size*locatorFanIn <= len(left) {
			size *= locatorFanIn
		}
		var infos []run.Info
		for _, r := range left[:size] {
			infos = append(infos, r.Info)
		}
		read := func(info run.Info, use func(*run.Reader, io.ReaderAt) error) error {
			object := bytes.NewReader(left[0].object)
			left = left[1:]
			index, err := run.Open(info, object)
			if err != nil {
				return err
			}
			return use(index, object)
		}
		_, err := locator.Build(ctx, infos, read, locator.Output{ID: id << 32,
			Scratch: func() (run.Scratch, error) { return catalog.ScratchAmong(scratch) },
			Put: func(name string, data *io.SectionReader) error {
				b, err := io.ReadAll(data)
				put("index-set0-"+name, b)
				return err
			}})
		if err != nil {
			return err
		}
	}
	return nil
}
