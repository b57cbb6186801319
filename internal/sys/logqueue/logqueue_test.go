package logqueue

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestLinesThatNobodyReadsAreDroppedWholeAndCounted(t *testing.T) {
	const lines = 3000
	r, w := io.Pipe()
	var q *Queue
	q = New(w, func(n uint64) { fmt.Fprintln(q, "dropped", n) })
	filler := strings.Repeat("x", 1000)
	for i := range lines {
		fmt.Fprintln(q, i, filler)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	q.Drain(ended)

	go func() {
		q.Drain(t.Context())
		w.Close()
	}()
	var got []string
	for in := bufio.NewScanner(r); in.Scan(); {
		got = append(got, in.Text())
	}
	kept := len(got) - 1
	if most := limit/len(filler) + 2; kept > most || kept < most*9/10 {
		t.Fatalf("%d lines were kept, and about %d fit", kept, most)
	}
	if want := fmt.Sprint("dropped ", lines-kept); got[kept] != want || q.Dropped() != uint64(lines-kept) {
		t.Errorf("the last line is %.20q and the count %d, not %q", got[kept], q.Dropped(), want)
	}
	last := -1
	for _, line := range got[:kept] {
		var i int
		var rest string
		if _, err := fmt.Sscan(line, &i, &rest); err != nil || i <= last || rest != filler {
			t.Fatalf("line %d is followed by %.20q", last, line)
		}
		last = i
	}
}

func TestAClosedReaderCostsOnlyLines(t *testing.T) {
	r, w := io.Pipe()
	r.Close()
	q := New(w, func(uint64) { t.Error("the log has not resumed") })
	fmt.Fprintln(q, "a")
	fmt.Fprintln(q, "b")
	if q.Drain(t.Context()); q.Dropped() != 2 {
		t.Errorf("%d lines were dropped, not 2", q.Dropped())
	}
}
