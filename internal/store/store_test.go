package store

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestHistoryReadsBackThroughSealingMergingAndRestarts(t *testing.T) {
	h, fs := newHistory(1, 300), newMem(1)
	n := newNode(t, h, fs, small)
	for round := range 12 {
		h.grow(1 + h.rand.IntN(150))
		n.apply()
		n.check()
		if round%2 == 0 {
			n.settle()
		}
		if round%3 == 0 {
			must(t, n.Close())
			fs.Crash()
			n.open()
			n.apply()
			n.check()
		}
	}
	n.settle()
	if runs := n.catalog.Runs(); runs[0].Level != topLevel || len(fs.Files()) != len(runs) {
		t.Errorf("the runs are %v, and the files %v", runs, fs.Files())
	}
}

func TestRunsDependOnTheLogAlone(t *testing.T) {
	h := newHistory(2, 100)
	steady, restarted, late := newNode(t, h, newMem(1), small), newNode(t, h, newMem(2), small), newNode(t, h, newMem(3), small)
	for round := range 10 {
		h.grow(47)
		steady.settle()
		restarted.apply()
		if round%3 == 0 {
			restarted.settle()
		}
		must(t, restarted.Close())
		restarted.open()
	}
	for _, n := range []*node{restarted, late} {
		if n.settle(); !slices.Equal(n.catalog.Runs(), steady.catalog.Runs()) {
			t.Errorf("one server has %v and another %v", n.catalog.Runs(), steady.catalog.Runs())
		}
	}
}

func TestLargestAndSmallestEvents(t *testing.T) {
	h := newHistory(3, 3)
	big := make([]byte, wire.MaxEventBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(big)
	n := newNode(t, h, newMem(1), Options{WindowBytes: 12 << 20, FanIn: 2})
	for range 4 {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return 0, [][]byte{big, big, big, big} })
		h.bundle(2, func() (wire.ShardID, [][]byte) { return 2, make([][]byte, wire.MaxAppendEvents) })
	}
	n.settle()
	n.check()
}

func TestReadsAreRightWhileRunsComeAndGo(t *testing.T) {
	h := newHistory(4, 50)
	h.grow(50)
	n := newNode(t, h, newMem(1), small)
	n.apply()
	var readers sync.WaitGroup
	var done atomic.Bool
	for range 3 {
		readers.Go(func() {
			for !done.Load() {
				visible, id := n.visible.index.Load(), wire.ShardID(rand.IntN(50))
				events := h.stream(id).events
				for len(events) > 0 && events[len(events)-1].Index > visible {
					events = events[:len(events)-1]
				}
				if err := n.read(id, wire.Seq(1+rand.IntN(len(events)+1)), wire.Seq(len(events)+1)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	c := newConsumer(h)
	readers.Go(func() {
		for !done.Load() {
			if _, err := c.page(n, 0); err != nil {
				t.Error(err)
			}
		}
	})
	for range 100 {
		h.grow(20)
		n.apply()
	}
	n.settle()
	done.Store(true)
	readers.Wait()
	c.drain(n)
	c.checkDone(t)
	if problem := n.Stats().Problem; problem != "" {
		t.Error(problem)
	}
}

func TestSeekFindsTheFirstEventOfATime(t *testing.T) {
	h := newHistory(5, 5)
	h.grow(300)
	n := newNode(t, h, newMem(1), small)
	n.settle()
	s := h.stream(1)
	for label := s.events[0].UnixMilli - 20; label < s.events[len(s.events)-1].UnixMilli+100; label += 37 {
		want := s.next()
		if i := slices.IndexFunc(s.events, func(e Event) bool { return e.UnixMilli >= label }); i >= 0 {
			want = s.events[i].Seq
		}
		if got, err := n.Seek(t.Context(), 1, 1, s.next(), label); err != nil || got != want {
			t.Fatalf("Seek(%d) = %d, %v; want %d", label, got, err, want)
		}
	}
}

func TestFollowersWakeForTheirOwnEvent(t *testing.T) {
	h := newHistory(6, 2)
	n := newNode(t, h, newMem(1), small)
	appendTo := func(id wire.ShardID) {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return id, [][]byte{[]byte("x")} })
		n.apply()
	}
	var waiting sync.WaitGroup
	for i := range 1000 {
		waiting.Go(func() {
			seq := wire.Seq(1 + i%10)
			err := n.WaitEvent(patience(t), 0, seq)
			if _, next := h.bounds(0); err != nil || next <= seq {
				t.Errorf("the wait for event %d ended with %v when the next was %d", seq, err, next)
			}
		})
	}
	for range 10 {
		appendTo(1)
		appendTo(0)
	}
	waiting.Wait()

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if n.WaitEvent(cancelled, 0, 11) == nil || n.WaitEvent(cancelled, 0, 10) != nil {
		t.Error("only the event that is stored should need no wait")
	}
	n.followers.mu.Lock()
	defer n.followers.mu.Unlock()
	if len(n.followers.streams) != 0 {
		t.Errorf("%d streams still have followers", len(n.followers.streams))
	}
}

func TestSealingWaitsOutAFullDiskAndAFailedSync(t *testing.T) {
	h, fs := newHistory(7, 50), newMem(1)
	n := newNode(t, h, fs, small)
	fs.SetFull(true)
	h.grow(30)
	n.apply()
	eventually(t, "the full disk is reported", func() bool { return strings.Contains(n.Stats().Problem, "no space") })
	n.check()
	fs.FailNextSync()
	fs.SetFull(false)
	n.settle()
	if problem := n.Stats().Problem; problem != "" {
		t.Error(problem)
	}
	must(t, n.Close())
	fs.Crash()
	n.open()
	n.apply()
	n.check()
}

// countingFS counts the bytes written.
type countingFS struct {
	disk.FS
	written *atomic.Int64
}

type countingFile struct {
	disk.File
	written *atomic.Int64
}

func (c countingFS) Create(name string) (disk.File, error) {
	f, err := c.FS.Create(name)
	return countingFile{f, c.written}, err
}

func (c countingFile) WriteAt(b []byte, offset int64) (int, error) {
	c.written.Add(int64(len(b)))
	return c.File.WriteAt(b, offset)
}

// namingFS notes each run that is installed.
type namingFS struct {
	disk.FS
	installed chan<- catalog.Run
}

func (n namingFS) Rename(from, to string) error {
	r, _ := catalog.ParseFile(path.Base(to))
	n.installed <- r
	return n.FS.Rename(from, to)
}

func TestEachEventIsWrittenAtMostThreeTimes(t *testing.T) {
	installed := make(chan catalog.Run, 1000)
	h, fs := newHistory(8, 50), countingFS{namingFS{newMem(1), installed}, new(atomic.Int64)}
	n := newNode(t, h, fs, Options{WindowBytes: 64 << 10, FanIn: 2})
	h.grow(4000)
	n.settle()
	must(t, n.Reclaim(t.Context(), true))
	close(installed)
	writes, bytes := make([]int, h.last()+1), int64(0)
	for r := range installed {
		for index := r.After + 1; index <= r.Through; index++ {
			writes[index]++
		}
		bytes += r.Bytes
	}
	if most := slices.Max(writes); most != 3 || len(n.catalog.Runs()) < 8 {
		t.Errorf("a log entry's events were written %d times, and the runs are %v", most, n.catalog.Runs())
	}
	if fs.written.Load() != bytes {
		t.Errorf("wrote %d bytes, of which %d became runs", fs.written.Load(), bytes)
	}
}

// openingFS counts the files opened.
type openingFS struct {
	disk.FS
	opened *atomic.Int64
}

func (o openingFS) Open(name string) (disk.File, error) {
	o.opened.Add(1)
	return o.FS.Open(name)
}

func TestASilentStreamIsReadWithoutTheNewerRuns(t *testing.T) {
	h, fs := newHistory(1, 2), openingFS{newMem(1), new(atomic.Int64)}
	n := newNode(t, h, fs, Options{WindowBytes: 4 << 10, FanIn: 2})
	for i := range 1000 {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return wire.ShardID(min(i, 1)), [][]byte{make([]byte, 200)} })
	}
	n.settle()
	must(t, n.Close())
	n.open()
	fs.opened.Store(0)
	must(t, n.read(0, 1, 2))
	if runs := len(n.catalog.Runs()); runs < 10 || fs.opened.Load() != 1 {
		t.Errorf("the read opened %d of %d runs", fs.opened.Load(), runs)
	}
}
