package server

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// Founding describes a new cluster, and which of its members a folder is for.
type Founding struct {
	Cluster string
	ID      uint64
	Members []*pb.Member
	Genesis *pb.Genesis
	// Backup, if set, is what the cluster starts with. It has been renewed, and Genesis only adds keys.
	Backup *backup.Backup
	// FS and Witness, if set, are as in Config.
	FS, Witness disk.FS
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
		if err := b.State.Restore().AddKey(k); err != nil {
			return nil, 0, err
		}
	}
	b.State.Restore().MovePositions(func(cursor []byte) []byte { return query.MovePosition(cursor, b.Cluster, c.Cluster) })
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
	f, err := openFolderWith((*folder).begin, dir, c.FS, c.Cluster, c.ID, program)
	if err != nil {
		return err
	}
	defer f.close()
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
	if machine.BeginAt(f.program.Newest); c.Backup != nil {
		c.Backup.NoteGaps()
	}
	snapshot := machine.BeginSnapshot()
	return consensus.Found(f.fs, foundings(c.Witness), c.Members, index, func(w io.Writer) (err error) {
		var chunk []byte
		for done := false; !done && err == nil; {
			chunk, done = snapshot.Next(chunk)
			_, err = w.Write(chunk)
		}
		return err
	})
}

func isUnfinished(names []string) bool {
	return slices.Contains(names, unfinishedFile) && !slices.ContainsFunc(names, labelName.MatchString)
}

// begin marks an empty folder as unfinished. It empties one that has that mark already.
func (f *folder) begin() error {
	names, err := f.fs.List(".")
	if err != nil {
		return err
	}
	if !isUnfinished(names) {
		if err := f.check(); err != nil {
			return err
		} else if !f.empty {
			return fmt.Errorf("the data folder %s is already in use by this cluster: start it with `driftproof server`", f.dir)
		}
		mark, err := f.fs.Create(unfinishedFile)
		if err != nil {
			return err
		} else if err := mark.Close(); err != nil {
			return err
		}
	}
	f.labelFile = unfinishedFile
	return disk.EachFile(f.fs, ".", func(name string) error {
		if name == unfinishedFile || name == lockFile || strings.HasPrefix(name, lostAndFound) {
			return nil
		}
		return f.fs.Remove(name)
	})
}
