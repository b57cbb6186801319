package run

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// opened is a run in memory.
type opened struct {
	*Reader
	file []byte
}

func (o opened) blocks() *bytes.Reader { return bytes.NewReader(o.file) }

func openFile(t testing.TB, file []byte) opened {
	t.Helper()
	info, _ := Identify(file)
	r, err := Open(info, bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	return opened{r, file}
}

func writeOpened(t testing.TB, c Contents) opened {
	t.Helper()
	var file bytes.Buffer
	if _, err := Write(t.Context(), &file, c); err != nil {
		t.Fatal(err)
	}
	return openFile(t, file.Bytes())
}

// scans makes up the window with some number, the same each time. Stream 1 has `hot` events, and the others two each.
func scans(window uint64, streams wire.ShardID, hot wire.Seq) (list []piece) {
	random := rand.New(rand.NewPCG(window, 3))
	for shard := range streams {
		count := wire.Seq(2)
		if shard == 1 {
			count = hot
		}
		for i := range count {
			subject := fmt.Sprint("parcel-", random.Uint64()%uint64(streams))
			e := Event{Seq: wire.Seq(window)*count + i + 1, Token: 1, Index: window + 2, UnixMilli: 7, SubjectLen: uint8(len(subject)),
				Data: fmt.Appendf(nil, "%s%0200x", subject, random.Uint64()), Batch: wire.Fingerprint{Sum: 2 + random.Uint32()>>5}}
			list = append(list, piece{SpanOf(shard, []Event{e}), []Event{e}})
		}
	}
	return list
}

func windowOf(window uint64, list []piece) Contents {
	return Contents{Header: Header{Extent: Extent{After: window + 1, Through: window + 2, AfterDigest: window, Digest: window + 1}},
		Spans: &pieces{list: list}, Ended: each(nil), Version3: true}
}

func mergedFrom(parts ...opened) Contents {
	var readers []*Reader
	var cursors []Cursor
	for _, p := range parts {
		readers, cursors = append(readers, p.Reader), append(cursors, p.Seek(p.blocks(), 0, 0))
	}
	return Merged(readers, cursors, 1)
}

// about lists the trimmed spans and a subject's events, by the index or by reading all.
func (o opened) about(subject string, indexed bool) (found []key, _ error) {
	c := o.Seek(o.blocks(), 0, 0)
	defer c.Close()
	next := c.Next
	if indexed {
		c.LookUp(subject, true)
		next = c.NextAbout
	}
	for next() {
		if c.Span().Trimmed {
			found = append(found, key{c.Span().Shard, 0})
			continue
		}
		events, err := c.Events()
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			if e.IsAbout(subject) {
				found = append(found, key{c.Span().Shard, uint64(e.Seq)})
			}
		}
	}
	return found, c.Err()
}

func (o opened) checkLookUps(t *testing.T) {
	t.Helper()
	total := 0
	for parcel := range 20 {
		subject := fmt.Sprint("parcel-", parcel)
		want, _ := o.about(subject, false)
		_, lacks, failed := LacksSubject(o.info, o.blocks(), subject, true)
		if got, err := o.about(subject, true); err != nil || failed != nil || !slices.Equal(got, want) || lacks && len(want) > 0 {
			t.Fatalf("the index finds %d of the %d events of %s, and says that it lacks them: %v: %v, %v", len(got), len(want), subject, lacks, err, failed)
		}
		total += len(want)
	}
	if total == 0 {
		t.Error("the run has none of the subjects")
	}
}

func TestTheSubjectIndexFollowsMergesTrimsAndParts(t *testing.T) {
	parts := []opened{writeOpened(t, windowOf(0, scans(0, 4000, 900))), writeOpened(t, windowOf(1, scans(1, 4000, 900)))}
	parts[0].checkLookUps(t)
	merged := writeOpened(t, mergedFrom(parts...))
	merged.checkLookUps(t)
	if err := merged.Check(t.Context(), merged.blocks(), mergedFrom(parts...)); err != nil || merged.summary.EventSum != mergedFrom(parts...).EventSum {
		t.Fatalf("the merged run has the sum %d: %v", merged.summary.EventSum, err)
	}
	writeOpened(t, merged.Part(merged.blocks(), parts[1].Header(), nil)).checkLookUps(t)
	// So many streams in a row lose everything that their marks fill several pages.
	first := func(id wire.ShardID) wire.Seq {
		if id == 1 || id > 1000 && id < 3500 {
			return 500
		}
		return 1
	}
	var file bytes.Buffer
	if _, err := merged.WriteKept(t.Context(), &file, merged.blocks(), first, nil); err != nil {
		t.Fatal(err)
	}
	kept, want := openFile(t, file.Bytes()), mergedFrom(merged)
	kept.checkLookUps(t)
	want.First = first
	if err := kept.Check(t.Context(), kept.blocks(), want); err != nil {
		t.Error(err)
	}
}

func TestAChecksSumMissesNoChangeToAnEvent(t *testing.T) {
	part := writeOpened(t, windowOf(0, scans(0, 5, 9)))
	for name, change := range map[string]func(e, next *Event){
		"nothing":      func(_, _ *Event) {},
		"payload":      func(e, _ *Event) { e.Data[99] ^= 1 },
		"subject size": func(e, _ *Event) { e.SubjectLen-- },
		"token":        func(e, _ *Event) { e.Token++ },
		"index":        func(e, _ *Event) { e.Index-- },
		"label":        func(e, _ *Event) { e.UnixMilli++ },
		"service time": func(e, _ *Event) { e.ServiceMilli++ },
		"save":         func(e, _ *Event) { e.Batch.Save++ },
		"fingerprint":  func(e, _ *Event) { e.Batch.Sum++ },
		"order":        func(e, next *Event) { *e, *next = *next, *e; e.Seq, next.Seq = next.Seq, e.Seq },
	} {
		list := scans(0, 5, 9)
		change(&list[4].events[0], &list[5].events[0])
		got := writeOpened(t, windowOf(0, list))
		// The part's blocks are not there to be read.
		err := got.Check(t.Context(), got.blocks(), Merged([]*Reader{part.Reader}, []Cursor{part.Seek(nil, 0, 0)}, 0))
		if name == "nothing" && err != nil || name != "nothing" && !errors.Is(err, ErrSumDiffers) {
			t.Errorf("a change of %s gave %v", name, err)
		}
	}
}

func TestACheckNoticesAnIndexOfOtherSubjects(t *testing.T) {
	list := scans(0, 5, 9)
	list[4].events[0].Data[0] ^= 1
	sound, other := writeOpened(t, windowOf(0, scans(0, 5, 9))), writeOpened(t, windowOf(0, list))
	a := sound.Audit(sound.blocks())
	for a.Next() {
		continue
	}
	if err := a.CheckIndex(t.Context()); err != nil {
		t.Fatal(err)
	}
	if a.r = other.Reader; !errors.Is(a.CheckIndex(t.Context()), ErrDiffers) {
		t.Error("it passed an index that lacks a subject")
	}
}

func TestNoChangedByteHidesASubject(t *testing.T) {
	o := writeOpened(t, windowOf(0, scans(0, 4, 9)))
	subject := string(scans(0, 4, 9)[0].events[0].Subject())
	want, _ := o.about(subject, false)
	for i := range o.file {
		o.file[i] ^= 0x10
		if _, lacks, _ := LacksSubject(o.info, o.blocks(), subject, false); lacks {
			t.Fatalf("after a change at offset %d of %d, the run lacks the subject", i, len(o.file))
		}
		if r, err := Open(o.info, o.blocks()); err == nil {
			if got, err := (opened{r, o.file}).about(subject, true); err == nil && !slices.Equal(got, want) {
				t.Fatalf("after a change at offset %d of %d, it finds %v", i, len(o.file), got)
			} else if err := r.Verify(t.Context(), o.blocks()); !errors.Is(err, ErrDamaged) {
				t.Fatalf("a change at offset %d of %d gave %v", i, len(o.file), err)
			}
		}
		o.file[i] ^= 0x10
	}
}

func TestManyKeysWaitInAScratchFile(t *testing.T) {
	w := &writer{pacer: priority.PacerOf(t.Context()), makeScratch: func() (Scratch, error) { return os.Create(filepath.Join(t.TempDir(), "keys")) }}
	var want, got keySum
	for random := rand.NewPCG(1, 2); want.count < 2*keysAtOnce+5; {
		k := random.Uint64()
		want.add(k, 0)
		w.addKey(k)
	}
	defer w.sorter.scratch.Close()
	var last subjectKey
	for k := range w.sortedKeys {
		if got.add(k, 0); k>>maxStretchBits < last>>maxStretchBits {
			t.Fatalf("key %d is out of order", got.count)
		}
		last = k
	}
	if got != want || w.err != nil || len(w.sorter.keys) != 5 {
		t.Errorf("%d of %d keys came back, or other ones, and %d were in memory: %v", got.count, want.count, len(w.sorter.keys), w.err)
	}
}

func TestOnlyASubjectOrAskingMakesARunOfVersion3(t *testing.T) {
	for _, subjects := range []bool{false, true} {
		list := scans(0, 5, 9)
		for _, p := range list {
			if !subjects {
				p.events[0].SubjectLen = 0
			}
		}
		c := windowOf(0, list)
		c.Version3 = false
		if o := writeOpened(t, c); o.Version3() != subjects || isQuick(o.file[0]&^withColumn) != subjects || writeOpened(t, mergedFrom(o)).Version3() != subjects {
			t.Errorf("with subjects %v, version 3 is %v and the codec %d", subjects, o.Version3(), o.file[0])
		}
	}
}

func TestARunOfVersion3StillReads(t *testing.T) {
	const name = "testdata/v3.run"
	if _, err := os.Stat(name); err != nil && *update {
		_ = os.WriteFile(name, writeOpened(t, windowOf(0, scans(0, 200, 400))).file, 0o644)
	}
	file, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	o := openFile(t, file)
	o.checkLookUps(t)
	for _, sum := range []uint64{0, o.summary.EventSum} {
		want := windowOf(0, scans(0, 200, 400))
		if want.EventSum = sum; o.Check(t.Context(), o.blocks(), want) != nil {
			t.Errorf("with the sum %d, it does not hold what it was made from", sum)
		}
	}
}

// FuzzSubjectIndex gives a run's one bucket the given bytes, with every checksum right.
func FuzzSubjectIndex(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 9}, uint32(2), uint64(3))
	f.Fuzz(func(t *testing.T, bucket []byte, count uint32, keys uint64) {
		ref := le.AppendUint32(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, 0), uint32(len(bucket))), count), checksum(bucket))
		r := &Reader{index: bytes.NewReader(slices.Concat(bucket, le.AppendUint32(ref, refSum(0, ref)))), summary: summary{Keys: keys, Directory: int64(len(bucket))}}
		if err := r.eachKey(t.Context(), new(keySum).add); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		r.Seek(nil, 0, 0).LookUp("a parcel", true)
	})
}
