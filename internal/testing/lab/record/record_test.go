package record

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"testing"
	"time"
)

func onlyStatus(t *testing.T, dir string) Status {
	t.Helper()
	all, err := Statuses(dir)
	if err != nil || len(all) != 1 {
		t.Fatalf("statuses: %v, %v", all, err)
	}
	return all[0]
}

func TestRoundTrip(t *testing.T) {
	dir := t.TempDir()
	w, err := CreateAt(dir, Readers, 1000)
	if err != nil {
		t.Fatal(err)
	}
	w.Grant(2000, Grant{Shard: 1, Token: 2, Next: 1})
	l := w.Grant(3000, Grant{Shard: 7, Worker: 39999, Token: 1 << 50, Next: 9, Cursor: []byte("c"), Held: true})
	w.Answer(3001, Answer{Lease: l, First: 9, Events: 3})
	w.Answer(2000, Answer{Lease: l, Outcome: NotStored, Events: 1})
	w.Held(9000, l, 8123)
	w.End(9000, l, Lost)
	w.Note(9000, Note{Violation: "v"})
	w.SetStatus(9500, 1, 2, 3)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	w.End(9000, l, Lost) // dropped

	s := onlyStatus(t, dir)
	if want := (Status{s.Path, Readers, os.Getpid(), time.Unix(0, 1000), time.Unix(0, 9500), 1, 2, 3}); s != want {
		t.Errorf("got %+v, want %+v", s, want)
	}
	var got []string
	add := func(fields ...any) { got = append(got, fmt.Sprintf("%v", fields)) }
	visitor := Visitor{
		Grant:  func(at Time, g Grant) { add(at, g) },
		Answer: func(at Time, a Answer) { add(at, a) },
		Held:   func(at Time, l Lease, since Time) { add(at, l, since) },
		End:    func(at Time, l Lease, how End) { add(at, l, how) },
		Note:   func(at Time, n Note) { add(at, n.Violation) },
	}
	want := []string{
		"[2000 {1 0 2 1 [] false}]", "[3000 {7 39999 1125899906842624 9 [99] true}]", "[4000 {1 0 9 3}]", "[4000 {1 1 0 1}]",
		"[9000 1 8123]", "[9000 1 3]", "[9000 v]",
	}
	if err := Scan(s.Path, visitor); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	for size := int64(headerBytes + 40); size >= 0; size-- {
		if err := os.Truncate(s.Path, size); err != nil || Scan(s.Path, visitor) == nil {
			t.Fatalf("a record cut to %d bytes passed (%v)", size, err)
		}
	}
}

func TestEntriesSurviveSIGKILL(t *testing.T) {
	if dir := os.Getenv("RECORD_TEST_DIR"); dir != "" {
		w, err := Create(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		l := w.Grant(Now(), Grant{})
		for n := int64(1); ; n++ {
			w.Answer(Now(), Answer{Lease: l, First: uint64(n), Events: 1})
			w.SetStatus(Now(), 1, n, 0)
		}
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=30s")
	child.Env = append(os.Environ(), "RECORD_TEST_DIR="+dir)
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	for all, _ := Statuses(dir); len(all) == 0 || all[0].Confirmed < 100_000; all, _ = Statuses(dir) {
		time.Sleep(time.Millisecond)
	}
	_ = child.Process.Kill()
	_ = child.Wait()

	s, n := onlyStatus(t, dir), int64(0)
	err := Scan(s.Path, Visitor{Answer: func(_ Time, a Answer) {
		if n++; a.First != uint64(n) {
			t.Fatalf("answer %d is %+v", n, a)
		}
	}})
	if err != nil || n < s.Confirmed {
		t.Errorf("read %d of %d answers: %v", n, s.Confirmed, err)
	}
}

func TestEpoch(t *testing.T) {
	dir := t.TempDir()
	if epoch, err := Epoch(dir); epoch != 0 || err != nil {
		t.Fatal(epoch, err)
	}
	if err := SetEpoch(dir, time.Unix(5, 6)); err != nil {
		t.Fatal(err)
	}
	if epoch, err := Epoch(dir); epoch != 5e9+6 || err != nil {
		t.Fatal(epoch, err)
	}
}

func TestQuantilesRoundUpByLittle(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var part, all Histogram
	var exact []time.Duration
	for i := range 10000 {
		d := time.Duration(r.Int64N(1 << r.IntN(40)))
		exact = append(exact, d)
		if part.Add(d); i%1000 == 500 {
			all.AddAll(part.Drain(TailLag))
		}
	}
	all.Merge(&part)
	slices.Sort(exact)
	for _, q := range []float64{0.25, 0.5, 0.75, 0.875, 1} {
		want := exact[int(q*10000)-1]
		if got := all.Quantile(q); got < want || got > want+want/256+time.Microsecond {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
	if all.Count() != 10000 || new(Histogram).Quantile(0.5) != 0 {
		t.Errorf("counted %d", all.Count())
	}
}
