package run

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
)

func TestHelpersChangeNoByte(t *testing.T) {
	list, ended := sample(4000)
	alone, _ := write(t, list, ended)
	var helped bytes.Buffer
	if _, err := Write(t.Context(), &helped, Contents{Header: sampleHeader, Spans: &pieces{list: list}, Ended: each(ended), Helpers: 2}); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(alone, helped.Bytes()) {
		t.Errorf("helpers made a run of %d bytes that differs from the one of %d", helped.Len(), len(alone))
	}
}

// fullDisk takes so many bytes.
type fullDisk int

func (d *fullDisk) Write(b []byte) (int, error) {
	if *d -= fullDisk(len(b)); *d < 0 {
		return 0, syscall.ENOSPC
	}
	return len(b), nil
}

func TestAWriteThatFailsBesideHelpersSpoilsNoLaterOne(t *testing.T) {
	contents := func(helpers int) Contents {
		c := windowOf(0, scans(0, 20_000, 900))
		c.Helpers = helpers
		return c
	}
	want := writeOpened(t, contents(0))
	if _, err := Write(t.Context(), new(fullDisk(300<<10)), contents(3)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it gave %v", err)
	}
	if !bytes.Equal(writeOpened(t, contents(3)).file, want.file) {
		t.Error("the next run came out otherwise")
	}
}
