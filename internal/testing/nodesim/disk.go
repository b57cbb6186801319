package nodesim

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A drive is a disk.Mem that takes time. Its fields are guarded by world.mu.
type drive struct {
	*disk.Mem
	// Until these times its syncs hang, its reads are slow, it is nearly full, and it fails every call.
	hungUntil, slowUntil, tightUntil, brokenUntil time.Duration
	// Until failingUntil, this share of its reads fails.
	failingUntil time.Duration
	failing      float64
	// refuses, if set, fails every call for a file whose name begins with it.
	refuses string
	// stalls, if set, hangs every sync of such a file.
	stalls string
	// hung has every call wait. It is set by the call that springs the trap, if there is one.
	hung bool
	trap *trap
	// logEnd is where the last write to a server's log began. Until stallUntil, a replay of the log waits when it reaches stallAt.
	logEnd, stallAt logPlace
	stallUntil      time.Duration
	stallReads      int
	// syncDelay is added to every sync, and freeDelay to the taking away of every run.
	syncDelay, freeDelay time.Duration
	// sound says that it holds all that a node of a cluster with its true history wrote, and nothing else.
	sound bool
}

type logPlace struct {
	file   string
	offset int64
}

// A trap lets a number of accesses of one kind to one folder pass, and hangs the disk at the next.
type trap struct {
	access access
	folder string
	passes int
}

func newDrive(d dice) *drive { return &drive{Mem: disk.NewMem(d.Rand), sound: true} }

// mount is a drive as one process sees it.
type mount struct {
	p     *process
	drive *drive
	// beforeChange, if set, is called with world.mu held. It may kill the process.
	beforeChange func()
}

type access int

const (
	reading access = iota
	changing
	syncing
)

// enter waits for as long as an access takes.
func (m mount) enter(a access, name string) error {
	w, d := m.p.w, m.drive
	w.mu.Lock()
	defer w.mu.Unlock()
	var delay time.Duration
	if a == syncing {
		delay = max(d.syncDelay+m.p.dice.upTo(w.setup.Sync), d.hungUntil-w.now())
	} else if a == reading && w.now() < d.slowUntil {
		delay = m.p.dice.upTo(5*time.Millisecond, 100*time.Millisecond, 600*time.Millisecond)
	} else if a == reading && w.setup.Read > 0 && !w.readingBack && m.p.dice.chance(0.3) {
		delay = m.p.dice.upTo(w.setup.Read)
	}
	if t := d.trap; t != nil && t.access == a && strings.Contains(name, t.folder) {
		d.hung = t.passes <= 0
		t.passes--
	}
	stalled := func() bool { return d.hung || a == syncing && d.stalls != "" && strings.HasPrefix(name, d.stalls) }
	for ; delay > 0 || stalled() && !m.p.dead; delay = 0 {
		w.mu.Unlock()
		w.sleep(cmp.Or(delay, time.Second))
		w.mu.Lock()
	}
	if m.p.awake(); a != reading && m.beforeChange != nil {
		m.beforeChange()
		m.p.awake()
	}
	if w.now() < d.brokenUntil || d.refuses != "" && strings.HasPrefix(name, d.refuses) ||
		a == reading && w.now() < d.failingUntil && m.p.dice.chance(d.failing) {
		return syscall.EIO
	}
	return nil
}

func (m mount) do(a access, name string, call func() error) error {
	if err := m.enter(a, name); err != nil {
		return err
	}
	return call()
}

func (m mount) open(a access, open func(string) (disk.File, error), name string) (disk.File, error) {
	if err := m.enter(a, name); err != nil {
		return nil, err
	}
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return file{f, m, name}, nil
}

func (m mount) Create(name string) (disk.File, error) { return m.open(changing, m.drive.Create, name) }
func (m mount) Open(name string) (disk.File, error)   { return m.open(reading, m.drive.Open, name) }

func (m mount) Remove(name string) error {
	return m.do(changing, name, func() error {
		if m.holdsNothing(name) {
			return m.drive.Remove(name)
		}
		return m.checkKept(name, m.drive.Remove(name))
	})
}

func (m mount) Rename(from, to string) error {
	return m.do(changing, to, func() error { return m.checkKept(from, m.drive.Rename(from, to)) })
}

func isRunFile(name string) bool {
	_, isRun := catalog.ParseFile(path.Base(name))
	return isRun && path.Base(path.Dir(name)) == catalog.Dir
}

// checkKept follows an attempt to take a file away. A run leaves a sound disk only once another file there covers it.
// An index may also leave for whole runs that hold exactly its stretch of the same history, and a whole run for such indexes.
func (m mount) checkKept(name string, failure error) error {
	if failure != nil || !isRunFile(name) {
		return failure
	}
	gone, _ := catalog.ParseFile(path.Base(name))
	covers := func(other string) bool {
		r, ok := catalog.ParseFile(other)
		return ok && r.Covers(gone.Extent)
	}
	var delay time.Duration
	if m.p.w.locked(func() { delay = m.drive.freeDelay }); delay > 0 {
		defer m.p.w.sleep(delay)
	}
	left, _ := m.drive.List(path.Dir(name))
	place, _ := slices.BinarySearch(left, path.Base(name)) // names sort by where they start, so a cover is close by
	if slices.ContainsFunc(left[max(place-4, 0):min(place+4, len(left))], covers) || slices.ContainsFunc(left, covers) || holdParts(left, gone) {
		return nil
	}
	emptied := !slices.ContainsFunc(m.drive.Files(), isRunFile)
	m.p.w.locked(func() {
		stray := slices.Contains(m.p.w.cancelled, path.Dir(name)) && path.Dir(name) != m.p.host.keeps
		left := m.p.host.leaving || m.p.host.learning && m.p.host.emptying
		m.p.host.emptying = m.p.host.emptying && !emptied // what it copies in its next turn must stay
		if m.drive.sound && !left && !stray {
			m.p.w.failf("%v took away %s, though its disk is sound and has no other copy", m.p.host, name)
		}
	})
	return nil
}

// holdParts reports whether some of the files lead from a run's start to its end, digest by digest. They are whole runs if it is an index,
// and otherwise indexes.
func holdParts(names []string, gone catalog.Run) bool {
	reached := map[[2]uint64]bool{{gone.After, gone.AfterDigest}: true}
	for _, name := range names { // they sort by where they start
		if r, ok := catalog.ParseFile(name); ok && r.Archived != gone.Archived && reached[[2]uint64{r.After, r.AfterDigest}] {
			reached[[2]uint64{r.Through, r.Digest}] = true
		}
	}
	return reached[[2]uint64{gone.Through, gone.Digest}]
}

func (m mount) MkdirAll(dir string) error {
	return m.do(changing, dir, func() error { return m.drive.MkdirAll(dir) })
}

func (m mount) SyncDir(dir string) error {
	return m.do(syncing, dir, func() error { return m.drive.SyncDir(dir) })
}

func (m mount) List(dir string) ([]string, error) {
	if err := m.enter(reading, dir); err != nil {
		return nil, err
	}
	return m.drive.List(dir)
}

func (m mount) Free() (uint64, error) {
	m.p.w.mu.Lock()
	defer m.p.w.mu.Unlock()
	free, err := m.drive.Free()
	if m.p.w.now() < m.drive.tightUntil {
		free = min(free, 16<<20)
	}
	return free, err
}

type file struct {
	disk.File
	mount mount
	name  string
}

func (f file) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.mount.enter(reading, f.name); err != nil {
		return 0, err
	}
	var stall time.Duration
	f.mount.p.w.locked(func() {
		if d := f.mount.drive; f.name == d.stallAt.file && offset <= d.stallAt.offset && d.stallAt.offset < offset+int64(len(b)) {
			if d.stallReads++; d.stallReads > 1 { // the first only checks the log
				stall = d.stallUntil - f.mount.p.w.now()
			}
		}
	})
	if stall > 0 {
		f.mount.p.w.notef("%v stalls in its log", f.mount.p.host)
		f.mount.p.w.sleep(stall)
		f.mount.p.w.locked(f.mount.p.awake)
	}
	return f.File.ReadAt(b, offset)
}

func (f file) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.mount.enter(changing, f.name); err != nil {
		return 0, err
	}
	if strings.HasPrefix(f.name, logFolder) {
		f.mount.p.w.locked(func() { f.mount.drive.logEnd = logPlace{f.name, offset} })
	}
	return f.File.WriteAt(b, offset)
}

func (f file) Truncate(size int64) error {
	return f.mount.do(changing, f.name, func() error { return f.File.Truncate(size) })
}

func (f file) Sync() error { return f.mount.do(syncing, f.name, f.File.Sync) }
