package run

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func scratchIn(t testing.TB) func() (Scratch, error) {
	dir := t.TempDir()
	return func() (Scratch, error) { return os.CreateTemp(dir, "") }
}

type countedBytes struct {
	io.ReaderAt
	bytes int
}

func (c *countedBytes) ReadAt(b []byte, offset int64) (int, error) {
	c.bytes += len(b)
	return c.ReaderAt.ReadAt(b, offset)
}

func firstsOf(trims map[wire.ShardID]wire.Seq) func(wire.ShardID) wire.Seq {
	return func(id wire.ShardID) wire.Seq { return max(trims[id], 1) }
}

// patched checks a patch in every way, the last of which is as any rewrite is checked.
func (o opened) patched(t *testing.T, first func(wire.ShardID) wire.Seq) (opened, error) {
	t.Helper()
	p, err := o.Patch(t.Context(), o.blocks(), first, scratchIn(t))
	if err != nil {
		return o, err
	}
	defer p.Close()
	file, err := io.ReadAll(p.Over(o.blocks()))
	if err := errors.Join(err, p.Check(t.Context(), o.Reader, o.blocks(), first)); err != nil {
		t.Fatal(err)
	} else if checksum(file) != p.Checksum {
		t.Fatalf("its checksum is %x, and not %x", checksum(file), p.Checksum)
	}
	for at := int64(0); at < p.Bytes; at += 1000 {
		if p.Unchanged(at, 1000) && !bytes.Equal(file[at:at+1000], o.file[at:at+1000]) {
			t.Fatalf("the bytes from %d on have changed", at)
		}
	}
	made := openFile(t, file)
	for _, sum := range []uint64{0, o.summary.EventSum} {
		want := Contents{Header: o.Header(), Spans: o.Seek(o.blocks(), 0, 0), Ended: o.Ended(), Cuts: o.cuts, First: first, EventSum: sum}
		if err := errors.Join(made.Verify(t.Context(), made.blocks()), made.Check(t.Context(), made.blocks(), want)); err != nil {
			t.Fatal(err)
		}
	}
	if has, err := made.HoldsTrimmed(first); has || err != nil {
		t.Fatalf("it still has a trimmed event: %v", err)
	}
	// Given the patch's own sum, a check adds up its events.
	if err := made.Check(t.Context(), made.blocks(), Contents{Header: o.Header(), Spans: made.Seek(made.blocks(), 0, 0), Ended: o.Ended(), Cuts: o.cuts,
		EventSum: made.summary.EventSum}); err != nil || made.summary.EventSum == 0 {
		t.Fatalf("its events do not have the sum %d: %v", made.summary.EventSum, err)
	}
	return made, nil
}

func withoutSubjects(list []piece, but int) []piece {
	for i, p := range list {
		if but == 0 || i%but != 0 {
			p.events[0].SubjectLen = 0
		}
	}
	return list
}

func TestPatchesOfPatchesHoldWhatRewritesWould(t *testing.T) {
	const streams = 3000
	for _, subjectEvery := range []int{0, 1, 50} {
		random := rand.New(rand.NewPCG(uint64(subjectEvery), 1))
		window := func(n uint64) opened {
			return writeOpened(t, windowOf(n, withoutSubjects(scans(n, streams, 900), subjectEvery)))
		}
		r, trims, made := writeOpened(t, mergedFrom(window(0), window(1))), map[wire.ShardID]wire.Seq{}, 0
		for round := range 12 {
			for range 1 + round%3 {
				id := wire.ShardID(random.IntN(streams))
				trims[id] += wire.Seq(2 + random.IntN(4))
			}
			trims[1] += wire.Seq(round % 4 / 3 * 500) // whole blocks
			var err error
			if r, err = r.patched(t, firstsOf(trims)); err == nil {
				made++
			} else if !errors.Is(err, ErrNoPatch) {
				t.Fatal(err)
			}
		}
		if made < 10 {
			t.Errorf("only %d of 12 patches could be made", made)
		}
		if subjectEvery == 1 {
			r.checkLookUps(t)
		}
		var file bytes.Buffer
		if _, err := r.WriteKept(t.Context(), &file, r.blocks(), firstsOf(trims), nil); err != nil {
			t.Fatal(err)
		}
		rewritten := openFile(t, file.Bytes())
		if err := rewritten.Check(t.Context(), rewritten.blocks(), Contents{Header: r.Header(), Spans: r.Seek(r.blocks(), 0, 0), Ended: r.Ended(), Cuts: r.cuts,
			First: firstsOf(trims)}); err != nil || rewritten.IndexOffset() >= r.IndexOffset() {
			t.Errorf("a rewrite has %d of the patch's %d bytes: %v", rewritten.IndexOffset(), r.IndexOffset(), err)
		}
	}
}

func TestAPatchReadsFewBlocksAndDropsTheSubject(t *testing.T) {
	list := scans(0, 4000, 2)
	erased := &list[len(list)/2].events[0]
	copy(erased.Data, "secret-")
	r, first := writeOpened(t, mergedFrom(writeOpened(t, windowOf(0, list)), writeOpened(t, windowOf(1, nil)))), firstsOf(map[wire.ShardID]wire.Seq{list[len(list)/2].Shard: 3})
	blocks := &countedBytes{ReaderAt: r.blocks()}
	p, err := r.Patch(t.Context(), blocks, first, scratchIn(t))
	if err != nil || blocks.bytes > 2<<stretchShift {
		t.Fatalf("it read %d of %d bytes: %v", blocks.bytes, r.IndexOffset(), err)
	}
	p.Close()
	made, _ := r.patched(t, first)
	for run, want := range map[*opened]bool{&r: false, &made: true} {
		if _, lacks, err := LacksSubject(run.info, run.blocks(), string(erased.Subject()), false); lacks != want || err != nil {
			t.Errorf("the index lacks the subject: %v, where %v was expected: %v", lacks, want, err)
		}
	}
}

func TestARunThatLosesMuchIsNotPatched(t *testing.T) {
	fewLarge := scans(0, 20, 4)
	for _, p := range fewLarge[2:6] {
		p.events[0].Data = append(p.events[0].Data, make([]byte, blockTarget)...)
		_, _ = rand.NewChaCha8([32]byte{}).Read(p.events[0].Data[20:])
	}
	for lost, list := range map[string][]piece{"events": scans(0, 10, 100), "bytes": fewLarge} {
		r := writeOpened(t, windowOf(0, list))
		if _, err := r.Patch(t.Context(), r.blocks(), firstsOf(map[wire.ShardID]wire.Seq{1: 90}), scratchIn(t)); !errors.Is(err, ErrNoPatch) {
			t.Errorf("with most of its %s lost, it gives %v", lost, err)
		}
	}
}

// Each of these runs stands for what a fault in memory may have had the patch made from.
func TestACheckFindsAPatchOfOtherEvents(t *testing.T) {
	first := firstsOf(map[wire.ShardID]wire.Seq{2000: 3})
	write := func(change func([]piece)) opened {
		list := scans(0, 4000, 2)
		change(list)
		return writeOpened(t, windowOf(0, list))
	}
	r := write(func([]piece) {})
	for name, change := range map[string]func([]piece){
		"a payload beside the erased events": func(list []piece) { list[4003].events[0].Data[30] ^= 1 },
		"a payload elsewhere":                func(list []piece) { slices.Reverse(list[10].events[0].Data[220-17:]) },
	} {
		other := write(change)
		p, err := other.Patch(t.Context(), other.blocks(), first, scratchIn(t))
		if err != nil {
			t.Fatal(err)
		} else if err := p.Check(t.Context(), r.Reader, r.blocks(), first); !errors.Is(err, ErrDiffers) {
			t.Errorf("with another %s, the check gives %v", name, err)
		}
		p.Close()
	}
	p, err := r.Patch(t.Context(), r.blocks(), firstsOf(map[wire.ShardID]wire.Seq{2000: 3, 2001: 2}), scratchIn(t))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	if err := p.Check(t.Context(), r.Reader, r.blocks(), first); !errors.Is(err, ErrDiffers) {
		t.Errorf("without a kept event, the check gives %v", err)
	}
}

// BenchmarkPatch makes and checks the patch of a run with a million streams and 2 million subjects. Its index is about a third of Harborline's.
func BenchmarkPatch(b *testing.B) {
	r := writeOpened(b, mergedFrom(writeOpened(b, windowOf(0, scans(0, 1_000_000, 2))), writeOpened(b, windowOf(1, nil))))
	id, refused, scratch := wire.ShardID(0), 0, scratchIn(b)
	for b.Loop() {
		id = (id + 7919) % 1_000_000
		first := firstsOf(map[wire.ShardID]wire.Seq{id: 3})
		p, err := r.Patch(b.Context(), r.blocks(), first, scratch)
		if errors.Is(err, ErrNoPatch) {
			refused++
			continue
		} else if err != nil || p.Check(b.Context(), r.Reader, r.blocks(), first) != nil {
			b.Fatal("the patch fails:", err)
		}
		p.Close()
	}
	b.ReportMetric(float64(refused), "refused")
	b.ReportMetric(float64(r.info.Bytes-r.IndexOffset())/1e6, "MB-of-index")
}
