package query

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"
	"reflect"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// These were written by the release that had version 1. One is from before a feed's first event,
// and the other from inside a run.
const (
	version1Fresh  = "010c7e7fd8010000000000000000000000000000000000000000000000000000000000000000000000010100000000000000a918290c"
	version1Inside = "010c7e7fd80700000000000000d2040000000000005a000000000000000410000037000000000000000003000000000000005dfb6921"
)

func TestAPositionOfVersion1KeepsItsPlaceAndItsSplit(t *testing.T) {
	for text, want := range map[string]struct {
		place
		began uint64
	}{
		version1Fresh:  {place{After: 1}, 1},
		version1Inside: {place{After: 7, Milli: 1234, Through: 90, Shard: 4100, Seq: 55}, 3},
	} {
		req := &pb.FeedRequest{Prefix: "scans/", Part: 1, Parts: 3, BlockSplit: true, Position: must(hex.DecodeString(text))}
		for range 2 { // as it was saved, and as it is given out again
			p := must(parsePosition("test", req))
			if p.To.Index != 0 || p.At != want.place || p.Began != want.began {
				t.Fatalf("got %+v, want %+v", p, want)
			}
			for id := range wire.ShardID(20_000) {
				if p.Share.Has(id) != (id/4096%3 == 1) {
					t.Fatalf("stream %d has changed its share", id)
				}
			}
			req.Position = p.encode()
		}
		if _, err := parsePosition("test", &pb.FeedRequest{Position: req.Position}); pb.CodeOf(err) != pb.Code_CODE_INVALID {
			t.Errorf("once used, it was taken for other streams: %v", err)
		}
	}
}

func TestAPositionOfVersion2KeepsItsPlace(t *testing.T) {
	const written = "02f239f11412000000000000004feb06dcaa912f6e00000000010000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000001200000000000000f9000000000000000000000000000000000000000000000000000000fdca5a36"
	req := &pb.FeedRequest{Prefix: "s/", Position: must(hex.DecodeString(written))}
	for range 2 { // as release 0.2.0 saved it, and as it is given out again
		p := must(parsePosition("hjrxezsiih7lhzw2", req))
		if p.At != (place{After: 18, Milli: 249}) || p.Began != 18 {
			t.Fatalf("got %+v", p)
		}
		if req.Position = p.encode(); len(req.Position) > wire.MaxCursorBytes {
			t.Fatalf("a position of %d bytes does not fit in a cursor", len(req.Position))
		}
	}
}

// What is accepted must survive being written and read again.
func FuzzPosition(f *testing.F) {
	two := newPosition("test", nil)
	two.From, two.To, two.Set, two.At = mark{Index: 1}, mark{Index: 12}, 1, place{After: 5, Through: 9}
	for _, coded := range [][]byte{two.encode(), must(hex.DecodeString(version1Inside))} {
		f.Add(coded[:len(coded)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		p, err := parsePosition("test", &pb.FeedRequest{Position: binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.ChecksumIEEE(body))})
		if err != nil {
			return
		}
		if again, err := parsePosition("test", &pb.FeedRequest{Position: p.encode()}); err != nil || !reflect.DeepEqual(again, p) {
			t.Fatalf("%+v came back as %+v: %v", p, again, err)
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAPositionHasVersion4OnlyWithALineage(t *testing.T) {
	p := newPosition("test", nil)
	p.From, p.To, p.Set, p.At = mark{Index: 1}, mark{Index: 12}, 7, place{After: 5, Through: 9}
	for version, tail := range map[byte]positionTail{3: {}, 4: {Lineage: 9, OwnPrefix: true, Caution: caution{3, 2}}} {
		p.positionTail = tail
		coded := p.encode()
		if got, err := parsePosition("test", &pb.FeedRequest{Position: coded}); err != nil || got != p || coded[0] != version || len(coded) > wire.MaxCursorBytes {
			t.Errorf("%+v came back as %+v, from %d bytes of version %d: %v", p, got, len(coded), coded[0], err)
		}
	}
}

func TestAPositionWithAnEpochKeepsEveryField(t *testing.T) {
	const high = 1<<56 - 1
	p := newPosition("test", nil)
	p.Began, p.From, p.To, p.Set = high-9, mark{high - 8, high - 7}, mark{high - 1, high - 2}, 15
	p.At, p.Pace = place{high - 6, high - 5, high - 4, math.MaxUint32, math.MaxUint64}, pace{1, 2, 3, 4}
	p.positionTail, p.Epoch = positionTail{Lineage: 9, OwnPrefix: true, Caution: caution{3, 2}}, math.MaxUint64
	coded := p.encode()
	if got, err := parsePosition("test", &pb.FeedRequest{Position: coded}); err != nil || got != p || coded[0] != 5 || len(coded) > wire.MaxCursorBytes {
		t.Errorf("%+v came back as %+v, from %d bytes of version %d: %v", p, got, len(coded), coded[0], err)
	}
}

func TestOnlyAPositionThatHasNotPassedTheForkIsCutThere(t *testing.T) {
	const fork = 20
	for _, c := range []struct {
		set  wire.SetID
		at   place
		cuts bool
	}{{0, place{After: 5, Through: 20}, true}, {0, place{After: 5, Through: 21}, false}, {0, place{After: 21}, false}, {1, place{After: 5}, false}} {
		p := position{positionHead: positionHead{Began: 25}, From: mark{Index: 1}, To: mark{Index: 30}, Set: c.set, At: c.at}
		cut := !p.hasPassed(fork)
		if p.cutAt(fork, 2); cut != c.cuts || p.highest() != fork || cut && p.At != c.at || new(position).read(p.encode()) != nil {
			t.Errorf("%+v gave %v and %+v", c, cut, p)
		}
	}
}

func TestAShareInBlocksGoesOnAsTheWholeFeedOnlyOnRequest(t *testing.T) {
	share := newPosition("test", &pb.FeedRequest{Part: 1, Parts: 2, BlockSplit: true})
	share.At.After = 7
	if _, err := parsePosition("test", &pb.FeedRequest{Position: share.encode()}); pb.CodeOf(err) != pb.Code_CODE_INVALID {
		t.Errorf("without the option it gave %v", err)
	}
	if p := must(parsePosition("test", &pb.FeedRequest{Position: share.encode(), BlockSplit: true})); p.Share.Of != 1 || p.Share.Number != 0 || p.At != share.At {
		t.Errorf("it became %+v", p)
	}
}
