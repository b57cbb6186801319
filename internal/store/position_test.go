package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/driftproof/driftproof/internal/store/catalog"
)

// What is accepted must survive being written and read again.
func FuzzPositionAndFileName(f *testing.F) {
	oldest := oldestPosition("c", Selection{})
	coded := oldest.encode()
	f.Add(coded[:len(coded)-crc32.Size], "000000000001-000000000009-L0-3e-100b-0000abcd.run")
	f.Fuzz(func(t *testing.T, body []byte, name string) {
		coded := binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.ChecksumIEEE(body))
		if p, err := parsePosition(coded, "c", Selection{}); err == nil {
			if again, err := parsePosition(p.encode(), "c", Selection{}); err != nil || again != p {
				t.Fatalf("%+v came back as %+v: %v", p, again, err)
			}
		}
		if r, ok := catalog.ParseFile(name); ok && r.File() != name {
			t.Fatalf("%q came back as %q", name, r.File())
		}
	})
}
