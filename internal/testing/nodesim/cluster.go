package nodesim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/replica"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

const doorPort, peerPort = 7400, 7401

// cluster is what its operator knows. Its fields, and those of its nodes, are guarded by world.mu.
type cluster struct {
	w       *world
	id, key string
	nodes   []*node // but for those that are gone for good
	lastID  uint64
	// sets are those of storage nodes that have not been removed.
	sets         []*set
	storageNodes uint64 // how many there have been
	// These are nil without TLS.
	authority *security.Authority
	clientTLS *tls.Config

	// status is the monitor's latest, which it asked for at askedAt.
	status  driftproof.Status
	askedAt time.Duration
	// harmed are the nodes whose disks may lack what they acknowledged. No system survives the loss of every
	// copy, so they are a minority of their set. harms counts them.
	harmed []*node
	harms  int
	// rotting counts the damage that a running node may not have seen.
	rotting int
	// windowBytes, if set, takes the place of the setup's in the servers that start.
	windowBytes int
}

// A node is a server, a storage node or a gateway, with a supervisor that starts it again whenever it ends.
type node struct {
	*host
	c             *cluster
	id            uint64 // 0 for a gateway
	set           *set   // nil unless it is a storage node
	data, witness *drive
	record        *drive // a server's, which is never harmed, and which Unrecorded leaves unused
	oldCopies     []*drive
	issued        sync.Once    // its certificate
	listed        []*pb.Member // in its config, if those are not the present servers

	stop  func() error // nil unless it has started
	ended chan struct{}
	// doom, if set, ends the process in the middle of its work, after so many more changes to the disk.
	doom      func()
	doomAfter int
	// mayExit says that it has been given a reason to fail by itself.
	mayExit  bool
	vouching bool
	gone     bool
	// keptDown holds back its next start, and hurried brings it forward.
	keptDown, hurried bool
	// program is what its next process runs, and ranNext says that some process has run nextRelease.
	program version.Program
	ranNext bool
}

// found makes a cluster and starts it. It begins with a backup, unless that is nil.
func (w *world) found(id string, servers, gateways int, from *restoring) *cluster {
	c, genesis := &cluster{w: w, id: id}, new(pb.Genesis)
	if c.secure(); w.setup.Keys {
		var hash []byte
		c.key, hash = security.NewKey(id)
		key := security.FirstKey(hash)
		key.Name += "-" + id
		genesis.Keys = append(genesis.Keys, key)
	}
	for range servers {
		c.newServer()
	}
	founder := thisRelease
	if from != nil && w.setup.Upgrades {
		founder = nextRelease
		w.locked(func() { w.raising = true })
	}
	founding := server.Founding{Cluster: id, Members: c.members(), Genesis: genesis, Program: founder}
	if from != nil {
		founding.Backup = from.place(c)
	}
	for _, n := range c.nodes {
		found := server.Found
		if founding.ID, founding.FS, founding.Witness = n.id, n.data.Mem, n.witness.Mem; n.isStorage() {
			found = server.FoundStorage
		}
		if w.must(found(n.name, founding), "founding"); from != nil && from.deferred != nil {
			from.fetch(n)
		}
	}
	for i := range gateways {
		c.nodes = append(c.nodes, &node{host: w.newHost(fmt.Sprintf("%s-gateway%d", id, i+1)), c: c})
	}
	for _, n := range c.nodes {
		n.launch()
	}
	return c
}

func (c *cluster) newServer() *node {
	c.lastID++
	h := c.w.newHost(fmt.Sprintf("%s%d", c.id, c.lastID))
	n := &node{host: h, c: c, id: c.lastID, data: newDrive(h.dice), witness: newDrive(h.dice), record: newDrive(h.dice)}
	c.w.locked(func() {
		h.learning = slices.ContainsFunc(c.nodes, func(o *node) bool { return o.process != nil })
		c.nodes = append(c.nodes, n)
	})
	return n
}

// nodesThat needs world.mu.
func (c *cluster) nodesThat(are func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !are(n) })
}

func (n *node) isServer() bool  { return n.id != 0 && n.set == nil }
func (n *node) isStorage() bool { return n.set != nil }
func (n *node) isDoor() bool    { return n.set == nil }

// isHarmed needs world.mu.
func (n *node) isHarmed() bool { return slices.Contains(n.c.harmed, n) }

// servers needs world.mu.
func (c *cluster) servers() []*node { return c.nodesThat((*node).isServer) }

func (c *cluster) serversNow() (servers []*node) {
	c.w.locked(func() { servers = c.servers() })
	return servers
}

func (c *cluster) members() (members []*pb.Member) {
	for _, n := range c.serversNow() {
		members = append(members, &pb.Member{Id: n.id, PeerAddr: n.addr(peerPort), DoorAddr: n.addr(doorPort)})
	}
	return members
}

func (c *cluster) lastStatus() (text string) {
	c.w.locked(func() { text = fmt.Sprintf("%+v", c.status) })
	return text
}

func (c *cluster) noteFiles() {
	c.w.locked(func() {
		for _, n := range c.nodesThat(func(n *node) bool { return n.id != 0 }) {
			c.w.notef("%v has the files %v", n, n.data.Files())
		}
	})
}

// start is all that the simulation knows of a node's insides: thresholds so small that one run reaches them all.
func (n *node) start(p *process, data, witness mount) (stop func() error, failed func() error, _ error) {
	w, s := n.c.w, n.c.w.setup
	common := server.Node{Cluster: n.c.id, Members: n.c.members(), Listen: n.addr(doorPort), TLS: n.certificate(p), Clock: p, Sockets: p, Logger: w.logger(n.host, n.tempt)}
	w.locked(func() { common.Program, s.WindowBytes = n.chooseProgram(), cmp.Or(n.c.windowBytes, s.WindowBytes) })
	w.locked(func() {
		if n.listed != nil {
			common.Members = n.listed
		}
	})
	if s.NamedZones {
		common.Zone = n.zoneName()
	}
	if n.id == 0 {
		return supervise(server.StartGateway(server.GatewayConfig{Node: common}))
	}
	store := storage.Options{SegmentBytes: s.SegmentBytes, FanIn: s.FanIn, ScrubPause: 3 * time.Second, RefBytes: 200}
	if s.FanIn == 2 && s.Cores == 1 { // so that windows are merged straight to the top level
		store.SmallGroup = 64
	}
	if s.Archive {
		n.useArchive(p, &store)
	}
	if n.isStorage() {
		return supervise(server.StartStorage(server.StorageConfig{Node: common, ID: n.id, PeerAddr: n.addr(peerPort), Dir: n.name, FS: data, Storage: store}))
	}
	config := server.Config{Node: common, ID: n.id, Dir: n.name, FS: data, Witness: witness, Storage: store, OutageKeys: replica.OutageKeys{IDs: []uint64{1}},
		Limits: replica.Limits{WindowBytes: s.WindowBytes, SnapshotBytes: s.SnapshotBytes, Cores: s.Cores,
			Log: consensus.Limits{TailBytes: 8 << 10, ApplyBytes: s.ApplyBytes, KeepBytes: uint64(s.SnapshotBytes), SegmentBytes: 64 << 10}}}
	if !s.Unrecorded {
		config.Record = mount{p: p, drive: n.record}
	}
	running, err := server.Start(config)
	w.locked(func() { p.server = running })
	return supervise(running, err)
}

func supervise(running server.Running, err error) (stop func() error, failed func() error, _ error) {
	return running.Stop, func() error {
		<-running.Done()
		return running.Err()
	}, err
}

// launch starts a process now, and another some time after each one ends.
func (n *node) launch() {
	w := n.c.w
	p, ended := w.newProcess(n.host), make(chan struct{})
	p.hiccups = w.setup.Hiccups
	var data, witness mount
	w.locked(func() {
		n.ended, data, witness = ended, mount{p, n.data, n.beforeChange}, mount{p: p, drive: n.witness}
		if n.gone {
			n.kill(true)
		}
	})
	go func() {
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("in", p.name)))
		w.locked(p.awake)
		stop, failed, err := n.start(p, data, witness)
		refused := err != nil
		if !refused {
			w.locked(func() {
				p.awake()
				n.stop = stop
			})
			if err = failed(); err == nil {
				return
			}
		}
		w.locked(func() {
			if p.awake(); !n.outdated(err) && !n.mayExit {
				w.failf("%v failed for no reason: %v", n, err)
			}
			w.notef("%v has failed: %v", n, err)
			if n.kill(false); refused && n.isHarmed() && n.dice.chance(0.3) {
				w.notef("the operator empties the disk of %v", n)
				n.data = newDrive(n.dice)
			}
		})
	}()
	go func() {
		<-ended
		var hurried, gone bool
		if w.locked(func() { hurried, n.hurried = n.hurried, false }); !hurried {
			w.observer.rest(w.stormy, n.dice.outage())
		}
		for down := true; down; w.locked(func() { down, gone = n.keptDown, n.gone }) {
			w.sleep(10 * time.Millisecond)
		}
		if !gone {
			w.notef("%v starts", n)
			n.launch()
		}
	}()
}

// kill needs world.mu.
func (n *node) kill(power bool) {
	if !n.process.dead {
		n.c.w.notef("%v ends (power cut: %v)", n, power)
		close(n.ended)
	}
	n.process.kill(power)
	n.stop, n.doom = nil, nil
	if n.record != nil && power {
		n.record.Crash()
	} else if n.record != nil {
		n.record.Restart()
	}
	switch {
	case n.id == 0:
	case power:
		n.data.Crash()
		n.witness = newDrive(n.dice)
	default:
		n.data.Restart()
		n.witness.Restart()
	}
}

// crash kills the node, most often in the middle of its next work on the disk, and then calls then. It needs world.mu.
func (n *node) crash(d dice, power bool, then func()) {
	p := n.process
	doom := func() {
		if n.process == p && !p.dead {
			n.kill(power)
			then()
		}
	}
	if n.id == 0 || d.chance(0.4) {
		doom()
		return
	}
	n.doom, n.doomAfter = doom, d.IntN(12)
	n.c.w.after(200*time.Millisecond, doom)
}

// tempt may end a process, or cut it off, at the moment that it logs something. That is when its state has just changed.
func (n *node) tempt(line []byte) {
	w, chance := n.c.w, n.c.w.setup.Twitchy
	if bytes.Contains(line, []byte("membership")) && !w.setup.Sheltered {
		chance = 0.3
	}
	w.locked(func() {
		n.c.noteVoters(line)
		s := storm{w, n.dice}
		if n.c != w.cluster || w.stormy.Err() != nil || n.stop == nil || !slices.Contains(s.victims(), n) || !s.chance(chance) {
			return
		}
		switch power := s.chance(0.6); s.IntN(5) {
		case 0, 1:
			s.isolate(n.host)
			s.reset(n.host, 1)
		case 2:
			for _, other := range s.victims() {
				if other.set == n.set {
					other.kill(power)
				}
			}
		default:
			n.kill(power)
		}
	})
}

func (n *node) beforeChange() {
	if n.doomAfter--; n.doom != nil && n.doomAfter < 0 {
		n.doom()
	}
}

// retire turns a node off for good.
func (n *node) retire() {
	n.c.w.locked(func() {
		n.gone, n.c.nodes = true, slices.DeleteFunc(slices.Clone(n.c.nodes), func(o *node) bool { return o == n })
		n.kill(n.dice.chance(0.5))
	})
}

// connect dials until it has a client, or returns nil once ctx has ended.
func (c *cluster) connect(ctx context.Context, p *process, config driftproof.Config) *driftproof.Client {
	w, given := c.w, config.Addrs
	config.Cluster, config.IgnoreEnv, config.Dialer, config.Logger = c.id, true, p.dial, w.logger(p.host, func([]byte) {})
	config.Key, config.Lease, config.Worker = cmp.Or(config.Key, c.key), w.setup.Lease, p.host.name
	config.TLS, config.DatagramDialer = c.clientTLS, p.dialDatagrams
	for ok := true; ok; ok = p.rest(ctx, 200*time.Millisecond) {
		if config.Addrs = given; given == nil {
			w.locked(func() {
				doors := c.nodesThat((*node).isDoor)
				for _, i := range p.dice.Perm(len(doors)) {
					config.Addrs = append(config.Addrs, doors[i].addr(doorPort))
				}
			})
		}
		client, err := driftproof.Dial(clock.NewContext(ctx, p), config)
		if w.expect(ctx, err, p.host.name+" dialling", driftproof.ErrUnavailable, driftproof.ErrWrongCluster) {
			return client
		}
	}
	return nil
}

// connectTo returns a client that uses only one door, and that no fault hits.
func (c *cluster) connectTo(door *node) *driftproof.Client {
	return c.connect(context.Background(), c.w.observer, driftproof.Config{Addrs: []string{door.addr(doorPort)}, NoDiscovery: true})
}

// newClient returns a client on a host of its own, which faults can hit.
func (w *world) newClient(name string) (*process, *driftproof.Client) {
	p := w.newProcess(w.newHost(name))
	w.locked(func() { w.clients = append(w.clients, p.host) })
	return p, w.cluster.connect(context.Background(), p, driftproof.Config{})
}
