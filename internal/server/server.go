package server

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/authority/replica"
	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Config describes a server.
type Config struct {
	Node
	ID  uint64
	Dir string
	// WitnessDir is a folder in memory, outside Dir. It defaults to one under /dev/shm.
	WitnessDir string
	Storage    storage.Options
	// FS and Witness, if set, take the place of Dir and WitnessDir. The caller gives them to one server at a time.
	FS, Witness disk.FS
	// RecordDir is the server's RecordFolder. If it is empty, Record takes its place, and must exist. Only a cluster for tests may
	// have neither, since nothing then tells an old data folder from a power cut.
	RecordDir string
	Record    disk.FS
	// RecordEnds says that Record begins empty at each start.
	RecordEnds bool
	Limits     replica.Limits
	OutageKeys replica.OutageKeys
}

// loneFounderWait is for an id that a user chose, which does not say who the founders are. Others that list the server dial it ten times a second.
const loneFounderWait = time.Second

// Server is a running member of a cluster.
type Server struct {
	replica *replica.Replica
	stop    func() error
}

// teardown collects what must be undone, and undoes it in reverse.
type teardown []func() error

func (t *teardown) add(undo func() error) { *t = append(*t, undo) }

func (t *teardown) addFunc(undo func()) {
	t.add(func() error {
		undo()
		return nil
	})
}

func (t *teardown) run() (err error) {
	for _, undo := range slices.Backward(*t) {
		if failed := undo(); !errors.Is(failed, net.ErrClosed) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// Start runs a server. With an empty folder it waits to be caught up by the others.
func Start(c Config) (_ *Server, err error) {
	var undo teardown
	defer func() {
		if err != nil {
			_ = undo.run()
		}
	}()
	if err := c.complete(); err != nil {
		return nil, err
	}
	self, err := findMember(c.Members, c.ID)
	if err != nil {
		return nil, err
	}
	folder, err := openFolder(c.Dir, c.FS, c.Cluster, c.ID, c.Program)
	if err != nil {
		return nil, err
	}
	undo.add(folder.close)
	clients, err := c.listen(cmp.Or(c.Listen, self.GetDoorAddr()))
	if err != nil {
		return nil, err
	}
	undo.add(clients.Close)
	peers, err := c.listen(cmp.Or(c.PeerListen, self.GetPeerAddr()))
	if err != nil {
		return nil, err
	}
	undo.add(peers.Close)
	versions, err := folder.track()
	if err != nil {
		return nil, err
	}
	witness, err := c.witness(&undo, folder.justRestored)
	if err != nil {
		return nil, err
	}
	record, err := c.record(&undo, folder)
	if err != nil {
		return nil, err
	}

	files, err := c.files(folder)
	if err != nil {
		return nil, err
	}
	if !security.IsGenerated(c.Cluster) {
		c.Limits.Log.LoneFounderWait = loneFounderWait
	}
	network := c.network(self, versions)
	undo.addFunc(network.Close)
	undo.addFunc(network.KeepAgreedTime(files))
	r, err := replica.Start(replica.Config{Cluster: c.Cluster, ID: c.ID, Seeds: c.Members, FS: files, Witness: witness, Record: c.Faults.Record(record),
		RecordEnds: c.RecordEnds, Foundings: foundings(c.Witness),
		Net: network, Clock: c.Clock, Logger: c.Logger, Storage: c.Storage, Limits: c.Limits, OutageKeys: c.OutageKeys})
	if err != nil {
		return nil, err
	}
	network.Serve(peers)
	if err := network.CheckUnique(r.Members()); err != nil {
		return nil, errors.Join(err, r.Stop())
	}
	// The replica stops first, so that the door can still pass on its last results.
	undo.addFunc(c.openDoor(network, c.ID, r, self.GetDoorAddr(), clients))
	undo.add(r.Stop)
	c.Logger.Info("server started", "cluster", c.Cluster, "id", c.ID, "clients", clients.Addr().String(), "peers", peers.Addr().String())
	return &Server{replica: r, stop: sync.OnceValue(undo.run)}, nil
}

// Stop hands over leadership, if the server has it, and shuts down.
func (s *Server) Stop() error { return s.stop() }

// Done is closed when the server has stopped or failed. Call Stop then too.
func (s *Server) Done() <-chan struct{} { return s.replica.Done() }

// Err returns why the server failed, or nil.
func (s *Server) Err() error { return s.replica.Err() }

// files returns the folder as the log and the storage node use it.
func (n *Node) files(f *folder) (disk.FS, error) {
	return disk.Recycle(disk.CopyOnWrite(n.Faults.FS(f.fs)), catalog.Dir, wal.SnapshotDir)
}
