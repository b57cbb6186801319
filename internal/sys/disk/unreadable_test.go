package disk

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
)

// badSector is a device under a page cache that fails a folio as a whole.
type badSector struct {
	data     []byte
	at       int64
	failures int
	noDirect bool
	bypass   cacheBypass
}

func (d *badSector) reads(unit int64) readFunc {
	return func(b []byte, offset int64) (int, error) {
		if unit == SectorSize && d.noDirect {
			return 0, errors.ErrUnsupported
		} else if bad := d.at / unit * unit; offset < bad+unit && bad < offset+int64(len(b)) {
			d.failures++
			return 0, syscall.EIO
		}
		return bytes.NewReader(d.data).ReadAt(b, offset)
	}
}

func (d *badSector) ReadAt(b []byte, offset int64) (int, error) {
	return d.bypass.read(d.reads(1<<20), d.reads(SectorSize), b, offset)
}

func TestOneBadSectorCostsOnlyItselfAndAFewReads(t *testing.T) {
	d := &badSector{data: bytes.Repeat([]byte("sound"), 1<<20), at: 1<<20 + 77*SectorSize}
	got, want := make([]byte, 4<<20), slices.Clone(d.data[:4<<20])
	clear(want[d.at:][:SectorSize])
	var unread []int64
	_, err := ReadAround(d, got, 0, func(_ []byte, offset int64) { unread = append(unread, offset) })
	if err != nil || !bytes.Equal(got, want) || !slices.Equal(unread, []int64{d.at}) || d.failures > 15 {
		t.Errorf("%d sectors were unread, and %d reads failed: %v", len(unread), d.failures, err)
	}
	if _, err := d.ReadAt(got[:10], d.at-10); err != nil {
		t.Errorf("reading the bytes before it: %v", err)
	}
}

func TestAFileThatHasNoDirectReadsKeepsItsError(t *testing.T) {
	d := &badSector{data: make([]byte, 4<<20), noDirect: true}
	if _, err := d.ReadAt(make([]byte, 2<<20), 0); !errors.Is(err, syscall.EIO) {
		t.Errorf("the bad folio gave %v", err)
	}
	if _, err := d.ReadAt(make([]byte, 10), 1<<20); err != nil {
		t.Errorf("the next folio gave %v", err)
	}
}
