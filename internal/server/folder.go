package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

const (
	lockFile     = "lock"
	lostAndFound = "lost+found"
)

// folder is a data folder that this process has to itself.
type folder struct {
	dir   string // its name in messages
	fs    disk.FS
	lock  *flock.Flock // nil unless it is in the machine's own file system
	empty bool
	// justRestored says that a restore made it, and that this is its first start.
	justRestored bool

	program   version.Program
	label     label // its version is 0 while it has none
	labelFile string
}

// openFolder opens the folder at dir, or else fs if that is not nil.
func openFolder(dir string, fs disk.FS, cluster string, id uint64, p version.Program) (*folder, error) {
	f := &folder{dir: dir, fs: fs, program: p, label: label{release: p.Release, cluster: cluster, id: strconv.FormatUint(id, 10)}}
	if fs == nil {
		if err := f.claim(); err != nil {
			return nil, err
		}
	}
	if err := f.check(); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// claim makes the folder in the machine's file system, and locks it.
func (f *folder) claim() error {
	f.fs, f.lock = disk.Dir(f.dir), flock.New(filepath.Join(f.dir, lockFile))
	if err := f.fs.MkdirAll("."); err != nil {
		return fmt.Errorf("cannot make the data folder: %w", err)
	}
	if locked, err := f.lock.TryLock(); err != nil {
		return fmt.Errorf("cannot lock the data folder %s: %w", f.dir, err)
	} else if !locked {
		return fmt.Errorf("the data folder %s is in use by another process: stop that one, or choose another folder", f.dir)
	}
	return nil
}

func (f *folder) check() error {
	names, err := f.fs.List(".")
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == lockFile || name == lostAndFound })
	if f.empty = len(names) == 0; f.empty {
		return nil
	}
	if err := f.checkLabel(names); err != nil {
		return err
	}
	if slices.Contains(names, backup.OrderFile) {
		return fmt.Errorf("the restored data folder %s has yet to get its events: run `driftproof restore REPOSITORY %[1]s --fetch-events`", f.dir)
	}
	// A killed process may have made the label and not synced it. A power cut would then keep later files without it.
	return errors.Join(f.checkInventory(names), f.fs.SyncDir("."))
}

func (f *folder) close() error {
	if f.lock == nil {
		return nil
	}
	return f.lock.Unlock()
}

// Founding describes a new cluster, and which of its members a folder is for.
type Founding struct {
	Cluster string
	ID      uint64
	Members []*pb.Member
	Genesis *pb.Genesis
	// Backup, if set, is what the cluster starts with. It has been renewed, and Genesis only adds keys.
	Backup *backup.Backup
	// FS, if set, takes the place of the folder, as in Config.
	FS disk.FS
	// Program is as in Node. The cluster begins at the newest version that it supports.
	Program version.Program
}

// begin returns the cluster's first state and its log index, and puts any history in the folder.
func (c Founding) begin(folder disk.FS) (*state.Machine, uint64, error) {
	b := c.Backup
	if b == nil {
		return state.New(c.Genesis), state.Origin, nil
	}
	for _, k := range c.Genesis.GetKeys() {
		if err := b.State.RestoreKey(k); err != nil {
			return nil, 0, err
		}
	}
	b.State.RestorePositions(func(cursor []byte) []byte { return query.MovePosition(cursor, b.Cluster, c.Cluster) })
	return b.State, b.Index, b.Unpack(folder, c.ID)
}

// Found prepares an empty folder for a founding member. Every member must be given the same
// cluster id, members and genesis. It is the only way that a cluster comes to exist.
func Found(dir string, c Founding) error {
	if err := checkCluster(c.Cluster, c.Members); err != nil {
		return err
	}
	if _, err := findMember(c.Members, c.ID); err != nil {
		return err
	}
	return c.fill(dir, c.writeServer)
}

// FoundStorage prepares an empty folder for a storage node that the backup has been placed on.
func FoundStorage(dir string, c Founding) error {
	return c.fill(dir, func(f *folder) error { return c.Backup.Unpack(f.fs, c.ID) })
}

// fill labels the folder last, so that no node starts on one that was left unfinished.
func (c Founding) fill(dir string, write func(*folder) error) error {
	program := cmp.Or(c.Program, version.This())
	if c.Backup != nil && c.Backup.State.Version() > program.Newest {
		return &version.TooNew{What: "the backup", Version: c.Backup.State.Version(), Runs: program}
	}
	f, err := openFolder(dir, c.FS, c.Cluster, c.ID, program)
	if err != nil {
		return err
	}
	defer f.close()
	if !f.empty {
		return fmt.Errorf("the data folder %s is already in use by this cluster: start it with `driftproof server`", dir)
	}
	if err = write(f); err == nil && c.Backup != nil {
		err = f.writeInventory(c.Backup.State.SetCount())
	}
	if err != nil {
		return err
	}
	return f.writeLabel(program.Newest)
}

func (c Founding) writeServer(f *folder) error {
	machine, index, err := c.begin(f.fs)
	if err != nil {
		return err
	}
	machine.BeginAt(f.program.Newest)
	snapshot := machine.BeginSnapshot()
	return consensus.Found(f.fs, c.Members, index, func(w io.Writer) (err error) {
		var chunk []byte
		for done := false; !done && err == nil; {
			chunk, done = snapshot.Next(chunk)
			_, err = w.Write(chunk)
		}
		return err
	})
}
