// Package server wires the parts of a server, a storage node or a gateway together.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/driftproof/driftproof/internal/authority/replica"
	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/door/web"
	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/version"
)

// Node is what every kind of node is configured with.
type Node struct {
	Cluster string
	// Members are where the node first looks for the cluster. The log's membership then takes over.
	Members []*pb.Member
	// Listen is for clients, and PeerListen for other nodes. A server's default to its own addresses in Members.
	Listen, PeerListen string
	// TLS is nil for none, which confines the node to loopback unless Insecure is set.
	TLS *security.Node
	// Insecure lets a node listen beyond loopback with no TLS or keys, which saves the cost of TLS. It is off because whoever
	// can connect can then do anything. Turn it on only in a network that is protected in another way. See journal/node-connections.md.
	Insecure bool
	// SlowAppend is the wait from which a door logs the slowest append of each second, or 0 for the default.
	SlowAppend time.Duration
	// Zone is where the node is, as zone.Parse returns it.
	Zone string

	// These may be nil.
	Clock  clock.Clock
	Faults *fault.Injector
	Logger *slog.Logger
	// DroppedLines counts what the logger could not write.
	DroppedLines func() uint64
	// Sockets is TCP by default.
	Sockets socket.Network
	// Program is this one by default. A simulation gives others, to run several releases in one process.
	Program version.Program
}

// Running is a server, a storage node or a gateway that has started.
type Running interface {
	Stop() error
	Done() <-chan struct{}
	Err() error
}

// running is a storage node or a gateway that has started.
type running struct {
	stop     func() error
	outdated context.Context
}

// Stop shuts the node down.
func (r running) Stop() error { return r.stop() }

// Done is closed if the node cannot go on, because the cluster has a version that it does not support. Call Stop then.
func (r running) Done() <-chan struct{} { return r.outdated.Done() }

// Err returns why Done was closed, or nil.
func (r running) Err() error { return context.Cause(r.outdated) }

var clusterID = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

func checkClusterID(id string) error {
	if !clusterID.MatchString(id) {
		return fmt.Errorf("the cluster id %q must be 1 to 64 letters, digits, hyphens or underscores", id)
	}
	return nil
}

func checkCluster(id string, members []*pb.Member) error {
	if err := checkClusterID(id); err != nil {
		return err
	}
	if len(members) == 0 {
		return errors.New("no members are given: name each server with --member")
	}
	seen := map[uint64]bool{}
	for _, m := range members {
		if m.GetId() == 0 || seen[m.GetId()] {
			return fmt.Errorf("each member needs its own id above 0, and %d is not that", m.GetId())
		}
		seen[m.GetId()] = true
	}
	return nil
}

func findMember(members []*pb.Member, id uint64) (*pb.Member, error) {
	for _, m := range members {
		if m.GetId() == id {
			return m, nil
		}
	}
	return nil, fmt.Errorf("server %d is not among the members: name it with --member too. If it is a storage node, run `driftproof storage`", id)
}

func (n *Node) complete() error {
	if n.Clock == nil {
		n.Clock = clock.System{}
	}
	if n.Sockets == nil {
		n.Sockets = socket.TCP{Logger: n.Logger}
	}
	if n.Logger == nil {
		n.Logger = slog.New(slog.DiscardHandler)
	}
	n.Program = cmp.Or(n.Program, version.This())
	return checkCluster(n.Cluster, n.Members)
}

// listen refuses to open an unprotected port to other machines.
func (n *Node) listen(addr string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %q: %w", addr, err)
	}
	if !resolved.IP.IsLoopback() && n.TLS == nil && !n.Insecure {
		return nil, fmt.Errorf("%s is not a loopback address, and anyone who reaches it could read and write everything: "+
			"set up TLS and keys with `driftproof init`, or pass --insecure", addr)
	}
	l, err := n.Sockets.Listen(resolved)
	if err != nil {
		return nil, fmt.Errorf("%w: stop what is using the address, or choose another", err)
	}
	return l, nil
}

func (n *Node) network(self *pb.Member, versions *version.Tracker) *transport.Network {
	return transport.New(transport.Config{Cluster: n.Cluster, Self: self.GetId(), SelfAddr: self.GetPeerAddr(), Zone: n.Zone,
		TLS: n.TLS, Sockets: n.Sockets, Clock: n.Clock, Faults: n.Faults, Logger: n.Logger, Versions: versions})
}

func (n *Node) metrics(parts []prometheus.Collector) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(parts...)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		metrics.Collector(func(m metrics.Sink) {
			m.Gauge("build_info", "Always 1.", 1, "version", n.Program.Release, "cluster", n.Cluster)
			if n.DroppedLines != nil {
				m.Counter("log_lines_dropped_total", "Lines of the node's log that standard error did not take.", n.DroppedLines())
			}
			if n.TLS != nil {
				m.Gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(n.TLS.Expires().Unix()))
			}
		}))
	return registry
}

// serveDatagrams opens the door's UDP port.
func (n *Node) serveDatagrams(d *door.Door, addr *net.TCPAddr) {
	datagrams, err := n.Sockets.ListenDatagrams(addr)
	if err != nil {
		n.Logger.Warn("cannot open the door's UDP port, so clients reach this door only over connections", "error", err)
		return
	}
	d.ServeDatagrams(datagrams)
}

func (n *Node) doorConfig(network *transport.Network, clients net.Listener) door.Config {
	var config *tls.Config
	if n.TLS != nil {
		config = n.TLS.DoorTLS()
		config.NextProtos = []string{door.FramesProtocol, "h2", "http/1.1"}
	}
	return door.Config{Cluster: n.Cluster, Seeds: n.Members, Net: network, SlowAppend: n.SlowAppend,
		NeedsKeys: !n.Insecure && !clients.Addr().(*net.TCPAddr).IP.IsLoopback(),
		TLS:       config, Credentials: n.TLS, Clock: n.Clock, Faults: n.Faults, Logger: n.Logger}
}

func (n *Node) siteConfig(d *door.Door, parts ...prometheus.Collector) web.Config {
	return web.Config{Cluster: n.Cluster, Door: d, Metrics: n.metrics(parts), LocalOnly: n.TLS == nil && !n.Insecure, Clock: n.Clock, Logger: n.Logger}
}

// openDoor serves clients, natively and over HTTP on one port, and returns what closes it. A gateway has no replica.
func (n *Node) openDoor(network *transport.Network, server uint64, r *replica.Replica, addr string, clients net.Listener) func() {
	config := n.doorConfig(network, clients)
	config.Server, config.Addr = server, addr
	if r != nil {
		config.Voter = r
	}
	d := door.Start(config)
	pages := n.siteConfig(d, d.Metrics())
	if r != nil {
		r.SetRelay(d.Relay)
		pages = n.siteConfig(d, d.Metrics(), r.Metrics())
		pages.Backup, pages.Parts = r.Backup, []web.Part{{Name: "consensus", Pass: r.PassConsensus}, {Name: "apply", Pass: r.PassApply}}
	}
	site := web.Start(pages)
	n.serveDatagrams(d, clients.Addr().(*net.TCPAddr))
	d.Serve(clients, site.Serve)
	return func() {
		if r == nil { // a server that lingered would leave the cluster without a spare for longer
			d.Drain()
		}
		site.Close()
		d.Close()
	}
}
