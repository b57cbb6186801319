// Package local runs a cluster on this machine, with each node in a child process.
package local

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Config describes a cluster. When Dir holds one already, Servers, StorageSets and Port must be 0 or
// as they were, and SetSize, Drift and Secure are not used.
type Config struct {
	Dir string
	// ID is that of a new cluster, which by default gets a generated one.
	ID string
	// Servers is 3 by default.
	Servers, Gateways int
	// StorageSets is how many sets of storage nodes to make, and SetSize is 3 by default. Without a Backup, the caller adds them to the cluster.
	StorageSets, SetSize int
	// Port is the first of the cluster's 100 ports. With 0, a new cluster gets DefaultPort, or if
	// that is 0 too, a free block.
	Port, DefaultPort int
	// Drift is the drift bound, 0.1 by default.
	Drift float64
	// Secure turns on TLS and keys.
	Secure bool
	// Backup, if set, is what a new cluster starts with.
	Backup *backup.Backup
	// Program runs the nodes. The default is this one, which must then call cli.RunIfChild first.
	Program string
}

// record is what a folder remembers of its cluster.
type record struct {
	Version     int    `json:"version"`
	ID          string `json:"id"`
	Servers     int    `json:"servers"`
	Port        int    `json:"port"`
	StorageSets int    `json:"storage_sets,omitempty"`
	SetSize     int    `json:"set_size,omitempty"`
	// Key is the admin key of a secure cluster.
	Key string `json:"key,omitempty"`
}

const (
	recordFile    = "cluster.json"
	recordVersion = 1
)

// Cluster is a founded cluster, whose folder and ports this process holds until Close.
type Cluster struct {
	ID string
	// Only AddServer and AddStorage change these.
	Servers, Storage, Gateways []*Node
	// Sets groups the storage nodes that the Config asked for. The first is meant to become set 1.
	Sets [][]*Node
	// CAFile and Key, the admin key's secret, are set if the cluster is secure.
	CAFile, Key string

	config Config
	opened time.Time // all certificates must end together, or a node whose clock is far ahead refuses the others
	port   int
	held   claims
	mu     sync.Mutex // guards the lists of nodes and held against grow while a node starts
}

// Open founds a cluster in the folder, or resumes the one that is there. It starts nothing.
func Open(config Config) (_ *Cluster, err error) {
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if config.Program == "" {
		if config.Program, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{config: config, opened: clock.System{}.Wall()}
	if err := c.open(); err != nil {
		return nil, errors.Join(err, c.held.Close())
	}
	return c, nil
}

func (c *Cluster) open() error {
	if err := c.lock(); err != nil {
		return err
	}
	r, resumed, err := c.recall()
	if err != nil {
		return err
	}
	storage := r.StorageSets * r.SetSize
	nodes := r.Servers + storage + c.config.Gateways
	if r.Servers < 1 || c.config.Gateways < 0 || r.StorageSets < 0 || r.StorageSets > maxNodes || r.SetSize < 0 || nodes > maxNodes {
		return fmt.Errorf("a local cluster has at least 1 server and at most %d nodes, not %d servers, %d storage sets and %d gateways",
			maxNodes, r.Servers, r.StorageSets, c.config.Gateways)
	}
	if err := c.takePorts(&r, nodes); err != nil {
		return err
	}
	c.ID, c.Key, c.port = r.ID, r.Key, r.Port
	var genesis pb.Genesis
	if !resumed && c.config.Secure {
		secret, hash := security.NewKey(c.ID)
		c.Key, r.Key, genesis.Keys = secret, secret, []*pb.Key{security.FirstKey(hash)}
		if _, err := security.NewAuthority(c.tlsDir(""), c.ID, c.opened); err != nil {
			return err
		}
	}
	if c.Key != "" {
		c.CAFile = filepath.Join(c.tlsDir(""), security.CAFile)
	}
	// Gateways come last, so that another number of them moves no address that the log has.
	for _, k := range slices.Concat(serverKind.times(r.Servers), storageKind.times(storage), gatewayKind.times(c.config.Gateways)) {
		if _, err := c.add(k); err != nil {
			return err
		}
	}
	c.Sets = slices.Collect(slices.Chunk(c.Storage, max(r.SetSize, 1)))
	if resumed {
		return nil
	}
	genesis.DriftPpm = uint32(math.Round(c.config.Drift * 1e6))
	return c.found(r, &genesis)
}

func (c *Cluster) lock() error {
	if err := disk.Dir(c.config.Dir).MkdirAll("."); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(c.config.Dir, "cluster.lock"))
	if ok, err := lock.TryLock(); err != nil {
		return err
	} else if !ok {
		return fmt.Errorf("the folder %s is in use by a cluster that is running; stop it, or use another folder", c.config.Dir)
	}
	c.held = append(c.held, lock)
	return nil
}

// recall returns the folder's record, or if it has none, that of a new cluster.
func (c *Cluster) recall() (r record, resumed bool, err error) {
	config, path := c.config, filepath.Join(c.config.Dir, recordFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		servers := cmp.Or(config.Servers, 3)
		var founders []*pb.Member
		for i := range min(servers, maxNodes) {
			founders = append(founders, &pb.Member{Id: uint64(i + 1)})
		}
		return record{
			Version: recordVersion, ID: cmp.Or(config.ID, security.NewClusterID(founders)),
			Servers: servers, Port: cmp.Or(config.Port, config.DefaultPort),
			StorageSets: config.StorageSets, SetSize: cmp.Or(config.SetSize, 3),
		}, false, nil
	}
	switch {
	case err != nil:
	case json.Unmarshal(data, &r) != nil || r.Version != recordVersion:
		err = fmt.Errorf("%s is damaged, or not from this version of Driftproof", path)
	case cmp.Or(config.Servers, r.Servers) != r.Servers || cmp.Or(config.Port, r.Port) != r.Port || cmp.Or(config.StorageSets, r.StorageSets) != r.StorageSets:
		err = fmt.Errorf("the folder %s holds a cluster of %d servers on port %d, with %d storage sets; ask for the same, or use another folder", config.Dir, r.Servers, r.Port, r.StorageSets)
	}
	return r, true, err
}

// CheckFirstPort says why a cluster cannot begin at a port.
func CheckFirstPort(port int) error {
	if port < 0 || port > math.MaxUint16-blockSize+1 {
		return fmt.Errorf("the port must be from 1 to %d, since a cluster takes %d, not %d", math.MaxUint16-blockSize+1, blockSize, port)
	}
	return nil
}

func (c *Cluster) takePorts(r *record, nodes int) error {
	if r.Port == 0 {
		port, reservation, err := ReservePorts(nodes)
		if err == nil {
			r.Port, c.held = port, append(c.held, reservation)
		}
		return err
	}
	if err := CheckFirstPort(r.Port); err != nil {
		return err
	}
	if reservation, err := reserve(r.Port); err == nil { // only a courtesy, since there is no choice
		c.held = append(c.held, reservation)
	}
	return c.held.holdNodes(r.Port, 0, nodes)
}

// found writes the record last, so that a cluster whose founding was cut short never runs.
func (c *Cluster) found(r record, genesis *pb.Genesis) error {
	if err := c.restoreSets(); err != nil {
		return err
	}
	for _, n := range c.Servers {
		if err := server.Found(n.Dir, server.Founding{Cluster: c.ID, ID: n.ID, Members: c.members(), Genesis: genesis, Backup: c.config.Backup}); err != nil {
			return fmt.Errorf("founding %s, as there is no %s: %w", n.Name, filepath.Join(c.config.Dir, recordFile), err)
		}
	}
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return security.WriteFile(filepath.Join(c.config.Dir, recordFile), data)
}

// AddServer makes a server that is not yet a member, with an empty folder. It is not started, and
// the cluster's folder does not remember it.
func (c *Cluster) AddServer() (*Node, error) { return c.grow(serverKind) }

func (c *Cluster) grow(k kind) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := len(c.Servers) + len(c.Storage) + len(c.Gateways)
	if slot == maxNodes {
		return nil, fmt.Errorf("a local cluster has at most %d nodes", maxNodes)
	}
	if err := c.held.holdNodes(c.port, slot, slot+1); err != nil {
		return nil, err
	}
	return c.add(k)
}

func (c *Cluster) add(k kind) (*Node, error) {
	slot := len(c.Servers) + len(c.Storage) + len(c.Gateways)
	n := &Node{cluster: c, kind: k, Door: addr(c.port + slot)}
	if k != gatewayKind {
		n.Peer = addr(c.port + maxNodes + slot)
	}
	switch k {
	case serverKind:
		c.Servers = append(c.Servers, n)
		n.ID = uint64(len(c.Servers))
		n.Name = fmt.Sprintf("server-%d", n.ID)
		n.Dir, n.WitnessDir = filepath.Join(c.config.Dir, n.Name), filepath.Join(c.witnesses(), n.Name)
	case storageKind:
		c.addStorage(n)
	case gatewayKind:
		c.Gateways = append(c.Gateways, n)
		n.Name = fmt.Sprintf("gateway-%d", len(c.Gateways))
	}
	n.LogFile = filepath.Join(c.config.Dir, n.Name+".log")
	if c.CAFile == "" {
		return n, nil
	}
	ca, err := security.LoadAuthority(c.tlsDir(""))
	if err != nil {
		return nil, err
	}
	id := security.Identity{Cluster: c.ID, Server: n.ID}
	return n, ca.Issue(c.tlsDir(n.Name), id, []string{loopback, "localhost"}, c.opened, security.DefaultLifetime)
}

func (c *Cluster) tlsDir(node string) string { return filepath.Join(c.config.Dir, "tls", node) }

func (c *Cluster) witnesses() string { return filepath.Join(memoryDir, "driftproof-local-"+c.ID) }

func (c *Cluster) members() (members []*pb.Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.Servers {
		members = append(members, n.Member())
	}
	return members
}

// Nodes returns the servers, then the storage nodes, then the gateways.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.Servers, c.Storage, c.Gateways)
}

// Addrs returns the servers' doors, from which a client finds the gateways by itself.
func (c *Cluster) Addrs() (addrs []string) {
	for _, m := range c.members() {
		addrs = append(addrs, m.DoorAddr)
	}
	return addrs
}

// Start starts the nodes that are not running and waits until they listen. A leader comes a little later.
func (c *Cluster) Start(ctx context.Context) error {
	return c.each(func(n *Node) error {
		if n.PID() != 0 {
			return nil
		}
		return n.Start(ctx)
	})
}

// Close stops every node and gives up the folder, whose data stays. It reports the nodes that did
// not stop cleanly.
func (c *Cluster) Close() error {
	err := c.each(func(n *Node) error {
		if err := n.Stop(); err != nil {
			return fmt.Errorf("stopping %s: %w; see %s", n.Name, err, n.LogFile)
		}
		return nil
	})
	return errors.Join(err, os.RemoveAll(c.witnesses()), c.held.Close())
}

func (c *Cluster) each(f func(*Node) error) error {
	nodes := c.Nodes()
	errs := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, n := range nodes {
		all.Go(func() { errs[i] = f(n) })
	}
	all.Wait()
	return errors.Join(errs...)
}
