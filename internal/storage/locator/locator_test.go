package locator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/varint"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const testStreams = 40

// world is a set and its archive. It implements Set and Store.
type world struct {
	t       testing.TB
	random  *rand.Rand
	drafts  *disk.Drafts
	runs    catalog.Runs
	objects map[run.Info][]byte
	next    [testStreams]wire.Seq
	// about has the runs of each subject, and holds those of each stream.
	about map[string][]run.Info
	holds [testStreams][]run.Info

	mu       sync.Mutex
	locators map[string][]byte
	// changesLeft counts down, if it is positive. Every upload and deletion fails once it is 1.
	changesLeft int
}

func newWorld(t testing.TB) *world {
	return &world{t: t, random: rand.New(rand.NewPCG(1, 2)), drafts: disk.NewDrafts(disk.NewMem(nil), "."), objects: map[run.Info][]byte{},
		about: map[string][]run.Info{}, locators: map[string][]byte{}}
}

// spans is a run.Cursor over the events that fill gives each stream in turn.
type spans struct {
	streams int
	fill    func(wire.ShardID, []run.Event) []run.Event
	next    wire.ShardID
	events  []run.Event
}

func (c *spans) Next() bool {
	for c.events = c.events[:0]; len(c.events) == 0 && int(c.next) < c.streams; c.next++ {
		c.events = c.fill(c.next, c.events)
	}
	return len(c.events) > 0
}

func (c *spans) Span() run.Span               { return run.SpanOf(c.next-1, c.events) }
func (c *spans) Events() ([]run.Event, error) { return c.events, nil }
func (*spans) Err() error                     { return nil }
func (*spans) Close()                         {}

func writeRun(t testing.TB, to io.Writer, number int, c *spans) run.Info {
	e := run.Extent{After: catalog.Origin + uint64(number), Through: catalog.Origin + uint64(number) + 1, Level: 1, AfterDigest: uint64(number), Digest: uint64(number) + 1}
	info, err := run.Write(t.Context(), to, run.Contents{Header: run.Header{Extent: e}, Spans: c, Ended: func(func(wire.Range, error) bool) {}, Version3: true})
	must(t, err)
	return info
}

// grow adds runs. The subject "busy" is in all of a run's blocks, and a parcel in a few runs.
func (w *world) grow(runs, payload int) {
	for range runs {
		subjects, streams := map[string]bool{}, []wire.ShardID{}
		var file bytes.Buffer
		info := writeRun(w.t, &file, len(w.runs), &spans{streams: testStreams, fill: func(id wire.ShardID, events []run.Event) []run.Event {
			for range w.random.IntN(1 + 80/int(id+1)) {
				subject := [...]string{"busy", fmt.Sprint("parcel-", 20*len(w.runs)+w.random.IntN(100))}[w.random.IntN(2)]
				data := append([]byte(subject), make([]byte, payload)...)
				for i := range data[len(subject):] {
					data[len(subject)+i] = byte(w.random.Uint32())
				}
				w.next[id], subjects[subject] = w.next[id]+1, true
				events = append(events, run.Event{Seq: w.next[id], Token: 1, Index: catalog.Origin + uint64(len(w.runs)) + 1, Data: data, SubjectLen: uint8(len(subject))})
			}
			if len(events) > 0 {
				streams = append(streams, id)
			}
			return events
		}})
		for subject := range subjects {
			w.about[subject] = append(w.about[subject], info)
		}
		for _, id := range streams {
			w.holds[id] = append(w.holds[id], info)
		}
		w.runs, w.objects[info] = append(slices.Clone(w.runs), catalog.Run{Info: info, Archived: true}), file.Bytes()
	}
}

func (w *world) Runs() catalog.Runs            { return w.runs }
func (*world) Leads() bool                     { return true }
func (*world) HasIndex(catalog.Run) bool       { return false }
func (*world) Enabled() bool                   { return true }
func (*world) MayIndex(run.Info) bool          { return true }
func (w *world) Scratch() (run.Scratch, error) { return catalog.ScratchAmong(w.drafts) }

func (w *world) Read(_ context.Context, r run.Info, use func(*run.Reader, io.ReaderAt) error) error {
	index, err := run.Open(r, bytes.NewReader(w.objects[r]))
	if err != nil {
		return err
	}
	return use(index, bytes.NewReader(w.objects[r]))
}

func (w *world) List(context.Context) (names, left []string, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Sorted(maps.Keys(w.locators)), nil, nil
}

type missing struct{}

func (missing) ReadAt([]byte, int64) (int, error) { return 0, fs.ErrNotExist }

func (w *world) Open(_ context.Context, name string) io.ReaderAt {
	w.mu.Lock()
	defer w.mu.Unlock()
	if object, ok := w.locators[name]; ok {
		return bytes.NewReader(object)
	}
	return missing{}
}

func (w *world) change(do func()) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changesLeft == 1 {
		return errors.New("killed")
	}
	w.changesLeft = max(w.changesLeft-1, 0)
	do()
	return nil
}

func (w *world) put(name string, data *io.SectionReader) error {
	object, err := io.ReadAll(data)
	return errors.Join(err, w.change(func() { w.locators[name] = object }))
}

func (w *world) Writer(context.Context, []run.Info) func(string, *io.SectionReader) error {
	return w.put
}

func (w *world) Delete(_ context.Context, name string) error {
	return w.change(func() { delete(w.locators, name) })
}

// start returns the keeper of a node that has just started, and has listed the archive.
func (w *world) start(c clock.Clock) *Keeper {
	k := New(Config{Set: w, Store: w, Clock: c, Logger: slog.New(slog.DiscardHandler), Options: Options{LeafRuns: 2}})
	_, err := k.list(w.t.Context())
	must(w.t, err)
	return k
}

// keepUp does rounds until nothing is left to write or to delete.
func (w *world) keepUp() (*Keeper, error) {
	c := new(clock.Manual)
	k := w.start(c)
	for idle := 0; idle < 4; idle++ {
		c.Advance(2 * defaultListEvery)
		if err := k.round(w.t.Context()); err != nil {
			return k, err
		} else if k.plan(k.viewOf(w.runs), nil) != nil {
			idle = 0
		}
	}
	return k, nil
}

// check fails if a lookup leaves out a run that has its key, or a located run has none where it points. It returns how many runs were named in vain.
func (w *world) check(k *Keeper, runs catalog.Runs) (inVain int) {
	w.t.Helper()
	ctx := w.t.Context()
	compare := func(what string, want []run.Info, found []Candidate) {
		w.t.Helper()
		want = slices.DeleteFunc(slices.Clone(want), func(r run.Info) bool { own, _ := runs.Next(r.After); return own.Info != r })
		for _, c := range found {
			if len(want) > 0 && want[0] == runs[c.At].Info {
				want = want[1:]
			} else {
				inVain++
			}
		}
		if len(want) > 0 {
			w.t.Fatalf("%s is also in %s", what, want[0].Name())
		}
	}
	for subject, want := range w.about {
		var all []Candidate
		for after := runs[0].After; after < runs[len(runs)-1].Through; {
			found, reach, err := k.Subject(ctx, runs, subject, false, after, math.MaxUint64, 7)
			if must(w.t, err); reach <= after {
				w.t.Fatalf("the lookup of %s stays at %d", subject, after)
			}
			all, after = append(all, found...), reach
		}
		compare(subject, want, all)
		for _, c := range all {
			if c.Located != nil && c.Entries[0].Page != Many {
				w.checkPlaces(subject, c)
			}
		}
	}
	for id, want := range w.holds {
		found, err := k.Stream(ctx, runs, wire.ShardID(id), 1, math.MaxUint64, len(runs))
		must(w.t, err)
		compare(fmt.Sprint("stream ", id), want, found)
	}
	return inVain
}

// checkPlaces fails unless the entries lead to all of a run's events of a subject.
func (w *world) checkPlaces(subject string, c Candidate) {
	object := bytes.NewReader(w.objects[c.Located.Info])
	count := func(spans *run.FileCursor) (n int) {
		defer spans.Close()
		for spans.NextAbout() {
			events, err := spans.Events()
			must(w.t, err)
			n += len(slices.DeleteFunc(slices.Clone(events), func(e run.Event) bool { return !e.IsAbout(subject) }))
		}
		must(w.t, spans.Err())
		return n
	}
	whole, err := run.Open(c.Located.Info, object)
	must(w.t, err)
	want := whole.Seek(object, 0, 0)
	want.LookUp(subject, false)
	var pages []uint32
	for _, e := range c.Entries {
		pages = slices.Compact(append(pages, e.Page))
	}
	excerpt, err := run.OpenPages(c.Located.Info, c.Located.Outline, object, pages)
	must(w.t, err)
	got := excerpt.Seek(object, 0, 0)
	for _, e := range c.Entries {
		got.LookAt(slices.Index(pages, e.Page), e.At)
	}
	if got, want := count(got), count(want); got != want {
		w.t.Fatalf("the entries of %s lead to %d events of %d", subject, got, want)
	}
}

func (w *world) build(runs catalog.Runs, out Output) *Locator {
	var infos []run.Info
	for _, r := range runs {
		infos = append(infos, r.Info)
	}
	out.Scratch, out.Put = w.Scratch, w.put
	l, err := Build(w.t.Context(), infos, func(r run.Info, use func(*run.Reader, io.ReaderAt) error) error { return w.Read(w.t.Context(), r, use) }, out)
	must(w.t, err)
	return l
}

func TestLocatorsOfManyPartsAndBatchesAreMergedExactly(t *testing.T) {
	w := newWorld(t)
	w.grow(9, 2000)
	first := w.build(w.runs[:5], Output{ID: 1, partBytes: 500, batchEntries: 100})
	second := w.build(w.runs[4:], Output{ID: 2, partBytes: 900, batchEntries: 37})
	if inVain := w.check(w.start(clock.System{}), w.runs); inVain > 0 || len(first.parts) < 5 {
		t.Errorf("%d parts named %d runs in vain", len(first.parts), inVain)
	}
	old := w.locators
	w.locators = map[string][]byte{}
	_, err := Merge(t.Context(), []*Locator{second, first}, func(r run.Info) bool { return r != w.runs[2].Info }, func(name string) io.ReaderAt { return bytes.NewReader(old[name]) },
		Output{ID: 3, Scratch: w.Scratch, Put: w.put, partBytes: 700})
	must(t, err)
	k := w.start(clock.System{})
	w.check(k, w.runs)
	if found, _, err := k.Subject(t.Context(), w.runs, "nobody", false, catalog.Origin, math.MaxUint64, 99); err != nil || len(found) != 1 || found[0].At != 2 {
		t.Errorf("with one run left out, a lookup must read %+v: %v", found, err)
	}
	if found, _, _ := k.Subject(t.Context(), w.runs, "busy", false, catalog.Origin, math.MaxUint64, 99); len(found[0].Entries) != 1 || found[0].Entries[0].Page != Many {
		t.Errorf("a subject that is in every block has the entries %+v", found[0].Entries)
	}
}

func TestTheLocatorsGrowWithTheLogarithmOfTheRuns(t *testing.T) {
	w := newWorld(t)
	for len(w.runs) < 130 {
		w.grow(2, 0)
		k, err := w.keepUp()
		must(t, err)
		digits := 0
		for leaves := len(w.runs) / 2; leaves > 0; leaves /= fanIn {
			digits += leaves % fanIn
		}
		if len(k.known()) != digits || len(w.locators) != 2*digits {
			t.Fatalf("%d runs have %d locators in %d objects, not %d", len(w.runs), len(k.known()), len(w.locators), digits)
		}
	}
	if inVain := w.check(w.start(clock.System{}), w.runs); inVain > 0 {
		t.Errorf("%d runs were named in vain", inVain)
	}
	w.runs = w.runs[100:] // the others have expired
	k, err := w.keepUp()
	must(t, err)
	if w.check(k, w.runs); slices.ContainsFunc(k.known(), func(l *Locator) bool { return l.runs[0].After < w.runs[0].After }) {
		t.Error("a locator still names expired runs")
	}
}

func TestAKillAtAnyStepLosesNoRunAndLeavesNothingBehind(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		w.grow(2, 0)
		_, err := w.keepUp()
		must(t, err)
	}
	w.grow(2, 0)
	before := w.locators
	for steps, killed := 1, true; killed; steps++ {
		w.locators, w.changesLeft = maps.Clone(before), steps
		_, err := w.keepUp()
		killed, w.changesLeft = err != nil, 0
		w.check(w.start(clock.System{}), w.runs)
		k, err := w.keepUp()
		if must(t, err); w.check(k, w.runs) > 0 || len(w.locators) != 2 {
			t.Fatalf("after a kill at step %d, the archive has %v", steps, slices.Sorted(maps.Keys(w.locators)))
		}
	}
}

func TestALookupNeverPassesOverAHoleOrARunWithAnotherName(t *testing.T) {
	w := newWorld(t)
	w.grow(8, 0)
	k, err := w.keepUp()
	must(t, err)
	runs := slices.Delete(slices.Clone(w.runs), 5, 6)
	runs[2].Sum++
	found, reach, err := k.Subject(t.Context(), runs, "nobody", false, catalog.Origin, math.MaxUint64, 99)
	if err != nil || reach != runs[4].Through || len(found) != 1 || found[0].At != 2 || found[0].Located != nil {
		t.Errorf("a lookup must read %+v, and so reaches %d: %v", found, reach, err)
	}
}

func TestNoWrongByteOfALocatorHidesARun(t *testing.T) {
	w := newWorld(t)
	w.grow(2, 0)
	w.build(w.runs, Output{ID: 1})
	w.about = map[string][]run.Info{"busy": w.about["busy"], "parcel-50": w.about["parcel-50"]}
	for _, object := range w.locators {
		for i := range object {
			object[i] ^= 1 << (i % 8)
			w.check(w.start(clock.System{}), w.runs)
			object[i] ^= 1 << (i % 8)
		}
	}
}

func FuzzHead(f *testing.F) {
	w := newWorld(f)
	w.grow(2, 0)
	head := w.build(w.runs, Output{ID: 1}).head()
	f.Add(head[:len(head)-4], w.locators[ID(1).partName(0)])
	f.Fuzz(func(t *testing.T, head, part []byte) {
		l, err := parseHead(1, le.AppendUint32(slices.Clone(head), crc32.Checksum(head, castagnoli)))
		if err != nil {
			return
		}
		coded := l.head()
		if again, err := parseHead(1, coded); err != nil || !bytes.Equal(again.head(), coded) {
			t.Fatalf("%+v is read back as %+v, %v", l, again, err)
		}
		newView([]*Locator{l}, w.runs)
		for table := range tables {
			_, _, _ = l.find(table, streamKey(1), func(string) io.ReaderAt { return bytes.NewReader(part) })
		}
	})
}

func FuzzBucket(f *testing.F) {
	f.Add(streams.appendEntry(nil, Entry{key: 7, run: 1, Page: 3, At: 9, Count: 2}, nil), true)
	f.Add(subjects.appendEntry(nil, Entry{key: 7, Page: Many}, nil), false)
	f.Fuzz(func(t *testing.T, bucket []byte, ofStreams bool) {
		l, in := &Locator{runs: make([]Run, 100)}, subjects
		if ofStreams {
			in = streams
		}
		var previous Entry
		for r := (varint.Reader{Rest: bucket}); len(r.Rest) > 0; {
			e, err := l.decode(in, &r, previous)
			if err != nil {
				return
			}
			if again, err := l.decode(in, &varint.Reader{Rest: in.appendEntry(nil, e, &previous)}, previous); err != nil || again != e {
				t.Fatalf("after %+v, %+v is read back as %+v, %v", previous, e, again, err)
			}
			previous = e
		}
	})
}

func FuzzName(f *testing.F) {
	f.Add(ID(1).headName(99))
	f.Fuzz(func(t *testing.T, name string) {
		if id, size, ok := parseHeadName(name); ok && (id.headName(size) != name || strings.Count(name, ".") != 1) {
			t.Fatalf("%q is taken for a head", name)
		}
	})
}
