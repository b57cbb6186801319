package storage

import (
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestHistoryReadsBackThroughSealingMergingAndRestarts(t *testing.T) {
	t.Parallel()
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
			n.shut()
			fs.Crash()
			n.open()
			n.apply()
			n.check()
		}
	}
	n.settle()
	if runs := n.catalog.Runs(); runs[0].Level != topLevel || len(runFiles(fs)) != len(runs) {
		t.Errorf("the runs are %v, and the files %v", runs, fs.Files())
	}
}

func TestLargestAndSmallestEvents(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 3)
	big := make([]byte, wire.MaxEventBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(big)
	h.windowWeight = 12 << 20
	n := newNode(t, h, newMem(1), Options{FanIn: 2})
	for range 4 {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return 0, [][]byte{big, big, big, big} })
		h.bundle(2, func() (wire.ShardID, [][]byte) { return 2, make([][]byte, wire.MaxAppendEvents) })
	}
	n.settle()
	n.check()
}

func TestReadsAreRightWhileRunsComeAndGo(t *testing.T) {
	t.Parallel()
	h := newHistory(4, 50)
	h.grow(50)
	n := newNode(t, h, newMem(1), small)
	n.apply()
	var readers sync.WaitGroup
	var done atomic.Bool
	for range 3 {
		readers.Go(func() {
			for !done.Load() {
				visible, id := n.applied.Load(), wire.ShardID(rand.IntN(50))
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
			if _, err := c.page(n); err != nil {
				t.Error(err)
			}
		}
	})
	for range 100 {
		h.grow(20)
		n.apply()
		must(t, n.tryReclaim(false))
	}
	n.settle()
	done.Store(true)
	readers.Wait()
	c.drain(n)
	c.checkDone(t)
	if problem := n.problem(); problem != "" {
		t.Error(problem)
	}
}

// countingFS counts the bytes written to runs.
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
	if path.Dir(name) != catalog.Dir {
		return f, err
	}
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
	if r, ok := catalog.ParseFile(path.Base(to)); ok {
		n.installed <- r
	}
	return n.FS.Rename(from, to)
}

func TestEachEventIsWrittenAtMostThreeTimes(t *testing.T) {
	t.Parallel()
	installed := make(chan catalog.Run, 1000)
	h, fs := newHistory(8, 50), countingFS{namingFS{newMem(1), installed}, new(atomic.Int64)}
	h.windowWeight = 64 << 10
	n := newNode(t, h, fs, Options{FanIn: 2})
	h.grow(4000)
	n.settle()
	must(t, n.tryReclaim(true))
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
	t.Parallel()
	h, fs := newHistory(1, 2), openingFS{newMem(1), new(atomic.Int64)}
	h.windowWeight = 4 << 10
	n := newNode(t, h, fs, Options{FanIn: 2})
	for i := range 1000 {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return wire.ShardID(min(i, 1)), [][]byte{make([]byte, 200)} })
	}
	n.settle()
	n.shut()
	n.open()
	fs.opened.Store(0)
	must(t, n.call().Read(t.Context(), n.latest(), 0, 1, 2, h.lastAppend(0), func(Event) bool { return true }))
	if runs := len(n.catalog.Runs()); runs < 10 || fs.opened.Load() != 1 {
		t.Errorf("the read opened %d of %d runs", fs.opened.Load(), runs)
	}
}
func TestAPlaceIsGoodOnNodesThatHaveMergedDifferently(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 200)
	h.windowWeight = 1500 << 10
	nodes := []*node{
		newNode(t, h, newMem(1), Options{FanIn: 2}),
		newNode(t, h, newMem(2), Options{FanIn: 1000}), // has merged nothing
		newNode(t, h, newMem(3), Options{}),            // keeps every window
	}
	nodes[2].frozen = true
	all, odd := newConsumer(h), newConsumer(h)
	odd.match = func(id wire.ShardID) bool { return id%2 == 1 }
	for round := range 40 {
		h.growFat(5 + 200*(1-min(round%10, 1)))
		for _, n := range nodes {
			n.apply()
			must(t, n.tryReclaim(false))
		}
		for _, c := range []*consumer{all, odd} {
			_, err := c.page(nodes[h.rand.IntN(len(nodes))])
			must(t, err)
		}
	}
	for _, c := range []*consumer{all, odd} {
		c.drain(nodes[0])
		c.checkDone(t)
	}
}
