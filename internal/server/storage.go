package server

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/door/web"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// StorageConfig describes a storage node in a process of its own. Its Listen, if set, is for metrics and probes.
type StorageConfig struct {
	Node
	// ID is no server's and no other storage node's. PeerAddr is where other nodes reach it.
	ID       uint64
	PeerAddr string
	Dir      string
	Storage  storage.Options
	// FS, if set, takes the place of Dir.
	FS disk.FS
}

// Storage is a running storage node. It holds nothing until a set lists it.
type Storage struct{ running }

// StartStorage runs a storage node.
func StartStorage(c StorageConfig) (_ *Storage, err error) {
	var undo teardown
	defer func() {
		if err != nil {
			_ = undo.run()
		}
	}()
	if err := c.complete(); err != nil {
		return nil, err
	}
	if _, err := findMember(c.Members, c.ID); err == nil || c.ID == 0 {
		return nil, fmt.Errorf("a storage node needs an id above 0 that no server has, and %d is not that", c.ID)
	}
	if c.PeerAddr == "" {
		return nil, errors.New("a storage node needs an address at which other nodes reach it")
	}
	folder, err := openFolder(c.Dir, c.FS, c.Cluster, c.ID, c.Program)
	if err != nil {
		return nil, err
	}
	undo.add(folder.close)
	peers, err := c.listen(cmp.Or(c.PeerListen, c.PeerAddr))
	if err != nil {
		return nil, err
	}
	undo.add(peers.Close)
	var probes net.Listener
	if c.Listen != "" {
		if probes, err = c.listen(c.Listen); err != nil {
			return nil, err
		}
		undo.add(probes.Close)
	}
	versions, err := folder.track()
	if err != nil {
		return nil, err
	}
	files, err := c.files(folder)
	if err != nil {
		return nil, err
	}
	self := &pb.Member{Id: c.ID, PeerAddr: c.PeerAddr}
	network := c.network(self, versions)
	undo.addFunc(network.Close)
	undo.addFunc(network.KeepAgreedTime(files))
	node, err := storage.Open(storage.Config{ID: c.ID, FS: files, Clock: c.Clock, Logger: c.Logger, Net: network, Servers: c.Members, Addr: c.PeerAddr, Options: c.Storage})
	if err != nil {
		return nil, err
	}
	undo.add(node.Close)
	network.FollowBars(files)
	network.Serve(peers)
	if err := network.CheckUnique([]*pb.Member{self}); err != nil {
		return nil, err
	}
	mon := monitor.Start(node, files, network, c.Clock, c.Logger)
	undo.addFunc(mon.Stop)
	if probes != nil {
		undo.addFunc(c.serveProbes(network, probes, c.ID, mon))
	}
	c.Logger.Info("storage node started", "cluster", c.Cluster, "id", c.ID, "peers", peers.Addr().String())
	return &Storage{running{sync.OnceValue(undo.run), versions.Outdated()}}, nil
}

// serveProbes serves metrics and probes, and returns what stops that. Keys are checked as at any door, so the node
// has one for that alone, which takes no clients.
func (n *Node) serveProbes(network *transport.Network, l net.Listener, id uint64, mon *monitor.Monitor) func() {
	config := n.doorConfig(network, l)
	config.OnlyHTTP = true
	d := door.Start(config)
	listed := func() (bool, error) { return d.Lists(id) }
	site := web.StartProbes(n.siteConfig(d, mon.Metrics(listed)), func() error { return mon.Ready(listed) })
	d.Serve(l, site.Serve)
	return func() {
		site.Close()
		d.Close()
	}
}
