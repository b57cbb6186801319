package locator

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Harborline's: a run of 256 windows, and 5 billion parcels a year with 25 events each over three days.
const (
	runEvents, runPages, runsADay = 256e6, 12_000, 169
	allStreams                    = 2_000_000
	parcelsPerRun, parcelEvents   = 5e9 / 365 / runsADay, 25
)

// shareOf returns a stream's part of all events, by Zipf's law with an exponent of 0.9.
func shareOf(rank int) float64 {
	return math.Pow(float64(rank+1), -0.9) / (10 * (math.Pow(allStreams, 0.1) - 0.943))
}

// BenchmarkSizes codes the entries that locators at full size have in a 4096th of the keys.
func BenchmarkSizes(b *testing.B) {
	const sample = 4096
	for _, runs := range []int{16, 256, 4096, 16384} {
		b.Run(fmt.Sprint(runs, "-runs"), func(b *testing.B) {
			random, all := rand.New(rand.NewPCG(1, 2)), [tables]sorted{}
			for range int(math.Round(parcelsPerRun * float64(runs+3*runsADay) / sample)) {
				key, first := random.Uint64N(1<<keyBits/sample), random.IntN(runs+3*runsADay)-3*runsADay
				for range parcelEvents {
					if at := first + random.IntN(3*runsADay); at >= 0 && at < runs {
						all[subjects] = append(all[subjects], Entry{key: key, run: uint32(at), Page: random.Uint32N(runPages), At: random.Uint64N(100)})
					}
				}
			}
			for id := range wire.ShardID(allStreams) {
				e, mean := Entry{key: streamKey(id), At: 1 << 24}, runEvents*shareOf(int(id))
				for ; e.key < 1<<keyBits/sample && int(e.run) < runs; e.run, e.At = e.run+1, e.At+e.Count {
					e.Page, e.Count = uint32(int(id)*runPages/allStreams+random.IntN(8)), uint64(max(mean+random.NormFloat64()*math.Sqrt(mean), 1))
					all[streams] = append(all[streams], e)
				}
			}
			l := shaped(1, nil, [tables]uint64{}, 1)
			for t, name := range []string{"subject", "stream"} {
				slices.SortFunc(all[t], compareEntries)
				count := float64(len(all[t]))
				coded, err := l.fillBucket(nil, table(t), 0, &all[t])
				must(b, err)
				b.ReportMetric(float64(len(coded))/count, "B/"+name+"-entry")
				b.ReportMetric(float64(len(coded))*sample/1e9, name+"-GB")
			}
		})
	}
}

// countingReader counts the requests and bytes of a lookup.
type countingReader struct {
	io.ReaderAt
	requests, bytes *int
}

func (c countingReader) ReadAt(b []byte, offset int64) (int, error) {
	*c.requests, *c.bytes = *c.requests+1, *c.bytes+len(b)
	return c.ReaderAt.ReadAt(b, offset)
}

// BenchmarkBuild makes a locator of a real run of 16 windows with a 16th of the streams, so that each has as many events as at full size.
func BenchmarkBuild(b *testing.B) {
	for _, oneIn := range []int{126, 1} {
		b.Run(fmt.Sprint("subjects-1-in-", oneIn), func(b *testing.B) {
			file, err := os.CreateTemp(b.TempDir(), "")
			must(b, err)
			defer file.Close()
			random, buffered := rand.New(rand.NewPCG(1, 2)), bufio.NewWriter(file)
			var parcels []string
			info := writeRun(b, buffered, 0, &spans{streams: allStreams / 16, fill: func(id wire.ShardID, events []run.Event) []run.Event {
				for seq := range wire.Seq(runEvents * shareOf(16*int(id)+8)) {
					e := run.Event{Seq: seq + 1, Token: 1, Index: catalog.Origin + 1}
					if random.IntN(oneIn) == 0 {
						if e.Data, e.SubjectLen = fmt.Appendf(nil, "HL%010d", random.Uint64N(1e10)), 12; random.IntN(100_000/oneIn) == 0 {
							parcels = append(parcels, string(e.Data))
						}
					}
					e.Data = fmt.Appendf(e.Data, `{"scanner":"%016x","lane":%d,"grams":%d,"at":%d,"to":"%032x","status":"sorted","depot":"rotterdam","note":"%032x"}`,
						random.Uint64(), random.IntN(99), random.IntN(30000), random.Uint32(), random.Uint64(), random.Uint64())
					events = append(events, e)
				}
				return events
			}})
			must(b, buffered.Flush())
			w := newWorld(b)
			w.drafts = disk.NewDrafts(disk.Dir(b.TempDir()), ".")
			index, err := run.Open(info, file)
			must(b, err)
			var l *Locator
			for b.Loop() {
				l, err = Build(b.Context(), []run.Info{info}, func(_ run.Info, use func(*run.Reader, io.ReaderAt) error) error { return use(index, file) }, Output{Scratch: w.Scratch, Put: w.put})
				must(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(info.Events), "ns/event")
			b.ReportMetric(float64(info.Events)/1e6, "M-events")
			b.ReportMetric(float64(info.Bytes)/1e6, "run-MB")
			b.ReportMetric(float64(info.Bytes-index.IndexOffset())/1e6, "index-MB")
			b.ReportMetric(float64(info.Bytes-index.Outline().Top)/1e3, "top-KB")
			var requests, bytes, slotRequests, slotBytes int
			for _, parcel := range parcels {
				entries, _, err := l.find(subjects, subjectKey([]byte(parcel)), func(name string) io.ReaderAt {
					return countingReader{w.Open(b.Context(), name), &slotRequests, &slotBytes}
				})
				must(b, err)
				object := countingReader{file, &requests, &bytes}
				excerpt, err := run.OpenPages(info, index.Outline(), object, []uint32{entries[0].Page})
				must(b, err)
				c, found := excerpt.Seek(object, 0, 0), false
				for c.LookAt(0, entries[0].At); c.NextAbout(); {
					events, err := c.Events()
					must(b, err)
					found = found || slices.ContainsFunc(events, func(e run.Event) bool { return e.IsAbout(parcel) })
				}
				if c.Close(); !found {
					b.Fatalf("%s was not found", parcel)
				}
			}
			b.ReportMetric(float64(slotRequests)/float64(len(parcels)), "requests/locator")
			b.ReportMetric(float64(bytes)/float64(len(parcels))/1e3, "KB/event-found")
		})
	}
}
