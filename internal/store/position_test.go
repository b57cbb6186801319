package store

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// What is accepted must survive being written and read again.
func FuzzPositionAndFileName(f *testing.F) {
	oldest := oldestPosition("test", Selection{})
	coded := oldest.encode()
	f.Add(coded[:len(coded)-crc32.Size], "000000000001-000000000009-L0-3e-100b-0000abcd.run")
	released, _ := hex.DecodeString(version1Inside)
	f.Add(released[:len(released)-crc32.Size], "")
	f.Fuzz(func(t *testing.T, body []byte, name string) {
		coded := binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.ChecksumIEEE(body))
		if p, err := parsePosition(coded, "test", Selection{}); err == nil {
			if again, err := parsePosition(p.encode(), "test", Selection{}); err != nil || again != p {
				t.Fatalf("%+v came back as %+v: %v", p, again, err)
			}
		}
		if r, ok := catalog.ParseFile(name); ok && r.File() != name {
			t.Fatalf("%q came back as %q", name, r.File())
		}
	})
}

// These were written by the release that had version 1. One is from before a feed's first event,
// and the other from inside a run.
const (
	version1Fresh  = "010c7e7fd8010000000000000000000000000000000000000000000000000000000000000000000000010100000000000000a918290c"
	version1Inside = "010c7e7fd80700000000000000d2040000000000005a000000000000000410000037000000000000000003000000000000005dfb6921"
)

func TestAPositionOfVersion1KeepsItsPlaceAndItsSplit(t *testing.T) {
	selection := Selection{Prefix: "scans/", Share: 1, Shares: 3}
	cluster := crc32.ChecksumIEEE([]byte("test"))
	for text, want := range map[string]place{
		version1Fresh:  {Version: 2, Cluster: cluster, After: 1, Began: 1},
		version1Inside: {Version: 2, Cluster: cluster, After: 7, Milli: 1234, Through: 90, Shard: 4100, Seq: 55, Began: 3},
	} {
		coded, err := hex.DecodeString(text)
		must(t, err)
		for range 2 { // as it was saved, and as it is given out again
			p, err := parsePosition(coded, "test", selection)
			if must(t, err); p.place != want {
				t.Fatalf("got %+v, want %+v", p.place, want)
			}
			for id := range wire.ShardID(20_000) {
				if p.inShare(id) != (id/4096%3 == 1) {
					t.Fatalf("stream %d has changed its share", id)
				}
			}
			coded = p.encode()
		}
		if _, err := parsePosition(coded, "test", Selection{}); pb.CodeOf(err) != pb.Code_CODE_INVALID {
			t.Errorf("once used, it was taken for another selection: %v", err)
		}
	}
}

func shareOf(t *testing.T, id wire.ShardID, shares uint32) (share uint32) {
	t.Helper()
	owners := 0
	for s := range shares {
		if b := (binding{Share: s, Shares: shares}); b.inShare(id) {
			share, owners = s, owners+1
		}
	}
	if owners != 1 {
		t.Fatalf("stream %d is in %d of %d shares", id, owners, shares)
	}
	return share
}

func TestSharesAreEven(t *testing.T) {
	for _, shares := range []uint32{2, 3, 4, 7, 16} {
		for _, step := range []wire.ShardID{1, 2, 3, 4, 7, 16, 100, 987, 4096} {
			const each = 1024
			counts := make([]int, shares)
			for i := range wire.ShardID(each * shares) {
				counts[shareOf(t, 5+i*step, shares)]++
			}
			slack := each / 8
			if step == 1 {
				slack = 1
			}
			if slices.Min(counts) < each-slack || slices.Max(counts) > each+slack {
				t.Errorf("ids at steps of %d were split into %v", step, counts)
			}
		}
	}
}

// Saved positions would skip streams if the split changed.
func TestTheSplitOfVersion2IsFixed(t *testing.T) {
	var got []byte
	for id := range wire.ShardID(30) {
		got = append(got, '0'+byte(shareOf(t, id*1001, 5)))
	}
	if want := "023013420304322301131031004322"; string(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
