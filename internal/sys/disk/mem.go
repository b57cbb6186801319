package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
)

// SectorSize is the unit that a disk writes whole or not at all.
const SectorSize = 512

// ErrStopped is what a Mem returns to a process that is, in the story of the test, already dead.
var ErrStopped = errors.New("disk: the process has stopped")

// Mem is an FS in memory that knows what has been synced, and so what a power cut may take.
// Folders are durable as soon as they are made. All its choices come from one source of
// randomness, so a seed replays them. It is safe for concurrent use.
type Mem struct {
	mu      sync.Mutex
	rand    *rand.Rand
	dirs    map[string]bool
	names   map[string]*inode // what a process sees
	durable map[string]*inode // what a power cut leaves at least
	pending []nameChange      // leads from durable to names

	process  int // handles of an earlier process are dead
	budget   int // changes left until the process stops; negative for no limit
	full     bool
	failSync bool
}

// nameChange is a creation (no from), a removal (no to) or a rename.
type nameChange struct {
	from, to string
	file     *inode
}

func (c nameChange) apply(names map[string]*inode) {
	if names[c.from] == c.file {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.file
	}
}

// NewMem returns an empty disk.
func NewMem(r *rand.Rand) *Mem {
	return &Mem{
		rand: r, budget: -1,
		dirs: map[string]bool{".": true}, names: map[string]*inode{}, durable: map[string]*inode{},
	}
}

// Crash cuts the power: a random part of the unsynced sectors, creations, renames and removals
// survives. Then it does as Restart.
func (m *Mem) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	keep := m.coin()
	for _, c := range m.pending {
		if keep() {
			c.apply(m.durable)
		}
	}
	m.names, m.pending = maps.Clone(m.durable), nil
	files := map[*inode]bool{}
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		f := m.names[name]
		if files[f] { // half of a chain of renames survived; the two names must not share later writes
			m.names[name] = f.clone()
			m.durable[name] = m.names[name]
			continue
		}
		files[f] = true
		f.crash(m.coin())
	}
	m.restart()
}

// coin returns a random choice with a random bias, so that "all" and "none" are common too.
func (m *Mem) coin() func() bool {
	p := []float64{0, 0.1, 0.5, 0.9, 1}[m.rand.IntN(5)]
	return func() bool { return m.rand.Float64() < p }
}

// Restart ends the process and not the machine: open files stop working, StopAfter is lifted, and
// unsynced data stays as it is.
func (m *Mem) Restart() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.restart()
}

func (m *Mem) restart() {
	m.process++
	m.budget = -1
}

// StopAfter lets n more changes (writes, syncs, renames and so on) through, and fails all later ones
// with ErrStopped until Crash or Restart. It places a crash in the middle of a call.
func (m *Mem) StopAfter(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.budget = n
}

// Stopped reports whether the changes that StopAfter allowed are used up.
func (m *Mem) Stopped() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.budget == 0
}

// SetFull makes writes that would grow a file fail with ENOSPC, after the part that fits.
func (m *Mem) SetFull(full bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.full = full
}

// FailNextSync makes the next sync of a file fail as on Linux: a random part of the data never
// reaches the disk, yet it stays readable until Crash, and later syncs succeed.
func (m *Mem) FailNextSync() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failSync = true
}

// Corrupt changes each of the n bytes at an offset in a file, as far as the file reaches.
func (m *Mem) Corrupt(name string, offset int64, n int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, err := m.find("corrupt", name)
	if err != nil {
		return err
	}
	for i := offset; i < min(offset+int64(n), int64(len(f.data))); i++ {
		f.data[i] ^= byte(1 + m.rand.IntN(255))
	}
	return nil
}

// Clone returns a copy with the same synced and unsynced data, and no faults set.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem(rand.New(rand.NewPCG(m.rand.Uint64(), 0)))
	copies := map[*inode]*inode{}
	copyOf := func(f *inode) *inode {
		if copies[f] == nil {
			copies[f] = f.clone()
		}
		return copies[f]
	}
	c.dirs = maps.Clone(m.dirs)
	for name, f := range m.names {
		c.names[name] = copyOf(f)
	}
	for name, f := range m.durable {
		c.durable[name] = copyOf(f)
	}
	for _, p := range m.pending {
		c.pending = append(c.pending, nameChange{p.from, p.to, copyOf(p.file)})
	}
	return c
}

// Files returns the full names of all files, sorted.
func (m *Mem) Files() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names))
}

// spend counts one change against StopAfter.
func (m *Mem) spend() error {
	if m.budget == 0 {
		return ErrStopped
	}
	if m.budget > 0 {
		m.budget--
	}
	return nil
}

func notExist(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist} }

func (m *Mem) find(op, name string) (*inode, error) {
	if f := m.names[path.Clean(name)]; f != nil {
		return f, nil
	}
	return nil, notExist(op, name)
}

func (m *Mem) change(op string, c nameChange) error {
	if !m.dirs[path.Dir(c.to)] {
		return notExist(op, c.to)
	}
	if err := m.spend(); err != nil {
		return err
	}
	c.apply(m.names)
	m.pending = append(m.pending, c)
	return nil
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := &inode{}
	if err := m.change("create", nameChange{to: path.Clean(name), file: f}); err != nil {
		return nil, err
	}
	return &memFile{disk: m, inode: f, process: m.process}, nil
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.dirs[path.Clean(name)] {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EISDIR}
	}
	f, err := m.find("open", name)
	if err != nil {
		return nil, err
	}
	return &memFile{disk: m, inode: f, process: m.process}, nil
}

// Remove implements FS.
func (m *Mem) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if dir := path.Clean(name); m.dirs[dir] && dir != "." { // like the making of a folder, this is durable at once
		if slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(m.dirs)), maps.Keys(m.names)), func(n string) bool { return path.Dir(n) == dir }) {
			return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
		}
		delete(m.dirs, dir)
		return nil
	}
	f, err := m.find("remove", name)
	if err != nil {
		return err
	}
	return m.change("remove", nameChange{from: path.Clean(name), file: f})
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, err := m.find("rename", from)
	if err != nil {
		return err
	}
	return m.change("rename", nameChange{path.Clean(from), path.Clean(to), f})
}

// MkdirAll implements FS.
func (m *Mem) MkdirAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for dir = path.Clean(dir); !m.dirs[dir]; dir = path.Dir(dir) {
		m.dirs[dir] = true
	}
	return nil
}

// List implements FS.
func (m *Mem) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if dir = path.Clean(dir); !m.dirs[dir] {
		return nil, notExist("list", dir)
	}
	var list []string
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(m.dirs)), maps.Keys(m.names)) {
		if name != dir && path.Dir(name) == dir {
			list = append(list, path.Base(name))
		}
	}
	slices.Sort(list)
	return list, nil
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if dir = path.Clean(dir); !m.dirs[dir] {
		return notExist("sync", dir)
	}
	if err := m.spend(); err != nil {
		return err
	}
	inDir := func(name string) bool { return name != "" && path.Dir(name) == dir }
	var rest []nameChange
	for _, c := range m.pending {
		if inDir(c.from) || inDir(c.to) {
			c.apply(m.durable)
		} else {
			rest = append(rest, c)
		}
	}
	m.pending = rest
	return nil
}

// Free implements FS.
func (m *Mem) Free() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.full {
		return 0, nil
	}
	return 1 << 40, nil
}

var errFull = &fs.PathError{Op: "write", Path: "memory", Err: syscall.ENOSPC}
