package run

import (
	"bytes"
	"io"
	"testing"
)

func openCopy(info Info, copied []byte) (*Reader, error) {
	return OpenCopy(info, bytes.NewReader(copied), func(int64) io.ReaderAt { return bytes.NewReader(copied) })
}

func TestEveryByteOfACopyOfAnIndexIsChecked(t *testing.T) {
	o := writeOpened(t, windowOf(0, scans(0, 20, 3)))
	copied, err := io.ReadAll(o.CopyOfIndex())
	if err != nil {
		t.Fatal(err)
	}
	r, err := openCopy(o.info, copied)
	if err == nil {
		err = r.Verify(t.Context(), r.After(o.blocks()))
	}
	if err != nil {
		t.Fatal(err)
	}
	for i := range copied {
		copied[i] ^= 1
		if r, err := openCopy(o.info, copied); err == nil && r.Verify(t.Context(), nil) == nil {
			t.Fatalf("a change of byte %d of %d passes", i, len(copied))
		}
		copied[i] ^= 1
	}
}

func FuzzOpenCopy(f *testing.F) {
	f.Add(make([]byte, 200), int64(200))
	f.Fuzz(func(_ *testing.T, copied []byte, size int64) { _, _ = openCopy(Info{Bytes: size}, copied) })
}
