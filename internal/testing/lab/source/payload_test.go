package source

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func TestPayloadsAreJSONOfTheRightSizes(t *testing.T) {
	s := newSource(t, "traffic.payload.max=800")
	var sizes []int
	seen := map[string]bool{}
	for n := range uint64(50000) {
		p := s.AppendPayload([]byte("x"), uint32(n%100), n/100)[1:]
		var scan struct{ Scan string }
		if len(p) >= smallestScan && (json.Unmarshal(p, &scan) != nil || len(scan.Scan) != 16 || seen[scan.Scan]) {
			t.Fatalf("not a scan with an id of its own: %s", p)
		}
		seen[scan.Scan] = true
		if !bytes.Equal(p, s.AppendPayload(nil, uint32(n%100), n/100)) {
			t.Fatalf("event %d differs the second time", n)
		}
		sizes = append(sizes, len(p))
	}
	slices.Sort(sizes)
	median, p99, most := sizes[25000], sizes[49500], sizes[49999]
	if math.Abs(float64(median-200)) > 4 || math.Abs(float64(p99-600)) > 24 || most != 800 {
		t.Errorf("median %d, p99 %d, max %d", median, p99, most)
	}
}

func TestTinyPayloads(t *testing.T) {
	for size := 1; size < 300; size++ {
		s := newSource(t)
		s.traffic.Payload, s.sigma = scenario.Payload{Median: size, P99: size, Max: size}, 0
		if p := s.AppendPayload(nil, 1, 1); len(p) != size || size >= smallestScan && !json.Valid(p) {
			t.Errorf("size %d: %s", size, p)
		}
	}
}

// appendReference appends the scan record, of 195 bytes on average, that storage was sized with.
func appendReference(b []byte, r *rand.Rand, shard uint32, i int) []byte {
	b = fmt.Appendf(b, `{"ship":"SH%d","dest":"%s","scan":"%x","ts":%d,"type":"%s","hub":"%s","device":"HH-%d","lat":%d.%d,"lon":%d.%d,"grams":%d`,
		1e8+shard, hubs[int(shard)%len(hubs)], r.Uint64(), 1799e9+i/500-r.IntN(5000), kinds[r.IntN(len(kinds))], hubs[r.IntN(len(hubs))],
		r.IntN(50000), r.IntN(120)-60, r.IntN(1e5), r.IntN(360)-180, r.IntN(1e5), r.IntN(90000))
	if r.IntN(2) == 0 {
		b = fmt.Appendf(b, `,"temp_c":%d`, r.IntN(40)-20)
	}
	if r.IntN(2) == 0 {
		b = fmt.Appendf(b, `,"operator":"u%d"`, r.IntN(20000))
	}
	return append(b, '}')
}

// Payloads that compressed too well would flatter every figure for network and disk.
func TestPayloadsCompressNoBetterThanTheReference(t *testing.T) {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	codecs := map[string]func([]byte) []byte{
		"zstd":  func(b []byte) []byte { return encoder.EncodeAll(b, nil) },
		"minlz": func(b []byte) []byte { out, _ := minlz.Encode(nil, b, minlz.LevelFastest); return out },
	}
	for codec, encode := range codecs {
		kept := func(data []byte) float64 {
			var n int
			for block := range slices.Chunk(data, 32<<10) {
				n += len(encode(block))
			}
			return float64(n) / float64(len(data))
		}
		for _, order := range []string{"arrival", "stream"} {
			r, wide := rand.New(rand.NewPCG(1, 2)), newSource(t, "shards=2000000")
			shards := make([]uint32, 20000)
			for i := range shards {
				shards[i] = wide.Pick(scenario.PickTraffic, r.Float64(), 0)
			}
			if order == "stream" {
				slices.Sort(shards)
			}
			var reference []byte
			for i, shard := range shards {
				reference = appendReference(reference, r, shard, i)
			}
			for _, payload := range []string{"{median=200,p99=600,max=4096}", "{median=1000,p99=3000,max=16384}"} {
				s := newSource(t, "traffic.payload="+payload)
				var ours []byte
				for i, shard := range shards {
					ours = s.AppendPayload(ours, shard, uint64(i))
				}
				got, want := kept(ours), kept(reference)
				t.Logf("%s, in %s order, %s: %.3f kept, reference %.3f", codec, order, payload, got, want)
				if got < want || got > 1.2*want {
					t.Errorf("%s, in %s order, %s: want from the reference to a fifth more", codec, order, payload)
				}
			}
		}
		s := newSource(t, "traffic.incompressible=true")
		var noise []byte
		for n := range uint64(2000) {
			noise = s.AppendPayload(noise, 1, n)
		}
		if kept(noise) < 1 {
			t.Errorf("%s shrinks incompressible payloads", codec)
		}
	}
}
