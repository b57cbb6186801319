package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// Part describes a run across hosts. All hosts are given the same, but for Self.
type Part struct {
	// Self is this host's entry in the lists.
	Self string
	// Servers, Storage and Gateways have a host's name or address for each process, and Fleet those that the
	// machines are dealt to. Storage goes set by set. Nodes beyond the scenario's number are there to be added.
	Servers, Storage, Gateways, Fleet []string
	// Readers, if set, has a host for each process of readers. They divide the consumers of groups, and the first runs all other readers.
	Readers []string
	// Port is the first of 100.
	Port int
	// Bind is the address to listen on, if not Self.
	Bind string
	// Zone is the name that this host's nodes and clients are given for their zone, if any.
	Zone string
	// Archive is the address of the archive, for a scenario that has one. The nodes take its credentials from the environment.
	Archive string
	// TLS turns on TLS and keys.
	TLS Credentials
	// Start is when the warm-up starts. Every shard should be held by then.
	Start time.Time
	// Drain is how long events get to finish, and Linger how long nodes then stay up to be read from.
	Drain, Linger time.Duration
	// Record is the folder in which the host leaves its record.
	Record string
}

const (
	gatewayPorts = 20
	peerPorts    = 80
)

// clusterOf returns the id of the cluster of a run across hosts, or "" if its start is not known.
func clusterOf(start time.Time) string {
	if start.IsZero() {
		return ""
	}
	return "driftlab-" + strconv.FormatInt(start.UnixMilli(), 36)
}

// RunPart runs one host's part of a scenario. After a power cut, call it again with the same
// arguments: the host's servers go on from their disks, and the record notes the gap.
func RunPart(ctx context.Context, s *scenario.Scenario, part Part, o Options) (err error) {
	if err := part.validate(s); err != nil {
		return err
	}
	earlier, _ := readJournal(part.Record) // there is none at the first start
	if slices.ContainsFunc(earlier, func(e entry) bool { return !e.Epoch.IsZero() && !e.Epoch.Equal(part.Start) }) {
		return fmt.Errorf("%s holds the record of a run with another --start: give each run a fresh --record", part.Record)
	}
	if len(earlier) > 0 && s.CheckAge() > 0 && slices.Contains(part.Servers, part.Self) && time.Now().After(part.Start) {
		return errors.New("in a run that deletes events, a host with servers cannot go on after a power cut, since what it had checked was in memory: start a new run")
	}
	h, err := newHost(s, o)
	if err != nil {
		return err
	}
	defer func() {
		h.killAll(h.processes)
		err = errors.Join(err, h.close())
	}()
	h.name, h.shared, h.epoch = part.Self, &part, part.Start
	if h.record, err = filepath.Abs(part.Record); err != nil {
		return err
	}
	if h.access, err = part.TLS.access(); err != nil {
		return err
	}
	h.access.Cluster = clusterOf(part.Start)
	if err := h.layOutAcross(&part); err != nil {
		return err
	}
	if err := h.run(ctx); err != nil {
		return err
	}
	if err := packRecord(s, h.record); err != nil {
		return err
	}
	if h.trail != nil {
		if err := h.finishTrail(ctx); err != nil {
			return fmt.Errorf("reading back: %w; %s", err, h.diagnose(ctx))
		}
	}
	h.say("the record is in %s", h.record)
	if len(h.own(serverRole, storageRole)) > 0 {
		h.say("staying up to be read from, for %v or until interrupted", part.Linger)
		sleep(ctx, part.Linger)
	}
	return nil
}

func (p *Part) validate(s *scenario.Scenario) error {
	servers, storage := s.Cluster.Servers+spareServers(s), s.Cluster.StorageNodes()+spares(s, scenario.ReplaceStorage)
	lowest := peerPorts
	for i := range p.Storage {
		lowest = min(lowest, p.storagePorts(i))
	}
	switch {
	case len(p.Storage) != storage:
		return fmt.Errorf("--storage lists %d hosts, and the scenario needs %d: one for each storage node, and then for each that a fault adds", len(p.Storage), storage)
	case len(p.Servers) != servers:
		return fmt.Errorf("--servers lists %d hosts, and the scenario needs %d: one for each server, and then for each that a fault adds", len(p.Servers), servers)
	case len(p.Servers) > gatewayPorts || len(p.Gateways) > lowest-gatewayPorts:
		return fmt.Errorf("a run has ports for at most %d servers and %d gateways, less two for each storage node that a host has", gatewayPorts, peerPorts-gatewayPorts)
	case len(p.Gateways) == 0 && s.Gateways() > 0:
		return fmt.Errorf("the scenario needs %d gateways: list their hosts with --gateways", s.Gateways())
	case s.Cluster.Zones > 0:
		return errors.New("cluster.zones works only in a run on one machine: across machines, the network has its own distances, and --zone names each host's zone")
	case s.History.BucketDelay.Duration > 0:
		return errors.New("the mock of S3, which history.bucket_delay asks for, works only in a run on one machine: give a real bucket with --archive")
	case s.History.HasArchive() != (p.Archive != ""):
		return errors.New("across machines, history.archive_after and --archive need each other")
	case s.History.TrimAfter.Duration > 0 && s.Fleet.Shards > check.MostSharedShards:
		return fmt.Errorf("across machines, history.trim_after works with at most %d shards", check.MostSharedShards)
	case len(p.Fleet) == 0:
		return errors.New("list the hosts for the workers with --fleet")
	case len(p.Readers) > 1 && len(s.Faults) > 0:
		return errors.New("a scenario with faults takes one host in --readers, since a share that moves to another process cannot be checked")
	case !slices.Contains(slices.Concat(p.Servers, p.Storage, p.Gateways, p.Fleet, p.Readers), p.Self):
		return fmt.Errorf("--self %q is in none of --servers, --storage, --gateways, --fleet and --readers", p.Self)
	case p.Port < 1 || p.Port > 65436:
		return fmt.Errorf("--port is %d: it must be from 1 to 65436", p.Port)
	case time.Until(p.Start) > time.Hour:
		return fmt.Errorf("--start is %v from now: give a time within the hour", time.Until(p.Start).Round(time.Second))
	}
	return nil
}

// storagePorts returns the first of a storage node's two ports. Those of one host count down from the servers' peer ports.
func (p *Part) storagePorts(i int) int {
	offset := peerPorts
	for _, host := range p.Storage[:i+1] {
		if host == p.Storage[i] {
			offset -= 2
		}
	}
	return offset
}

// layOutAcross works out every host's processes, and founds this host's servers if that is not yet done.
func (h *host) layOutAcross(part *Part) error {
	cluster := clusterOf(part.Start)
	addr := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(part.Port+offset)) }
	listen := part.Self
	if part.Bind != "" {
		listen = part.Bind
	}
	var members []*pb.Member
	for i, host := range part.Servers {
		members = append(members, &pb.Member{Id: uint64(i + 1), PeerAddr: addr(host, peerPorts+i), DoorAddr: addr(host, i)})
	}
	common := func(known []*pb.Member) []string {
		args := []string{"--cluster", cluster}
		for _, m := range known {
			args = append(args, "--member", fmt.Sprintf("%d=%s,%s", m.Id, m.PeerAddr, m.DoorAddr))
		}
		return args
	}
	founders := members[:h.scenario.Cluster.Servers]
	for i, m := range members {
		p := h.add(serverRole, i, part.Servers[i])
		p.door, p.peer, p.dir = m.DoorAddr, m.PeerAddr, filepath.Join(h.data(), cluster, p.name)
		p.args = append([]string{"server", "--id", strconv.Itoa(i + 1), "--dir", p.dir, "--witness-dir", h.witness(p.name), "--record-dir", p.dir + ".members",
			"--listen", addr(listen, i), "--peer-listen", addr(listen, peerPorts+i)}, common(members[:max(i+1, len(founders))])...)
		if p.here() && p.member && !h.late() {
			if err := foundOnce(p.dir, func(dir string) error {
				if h.Program != "" {
					return h.foundWithProgram(p, dir)
				}
				return server.Found(dir, server.Founding{Cluster: cluster, ID: m.Id, Members: founders, Genesis: h.access.genesis()})
			}); err != nil {
				return err
			}
		}
	}
	for i, host := range part.Storage {
		p, ports := h.add(storageRole, i, host), part.storagePorts(i)
		p.door, p.peer, p.dir = addr(host, ports), addr(host, ports+1), filepath.Join(h.data(), cluster, p.name)
		p.args = append([]string{"storage", "--id", strconv.FormatUint(p.id(), 10), "--dir", p.dir,
			"--listen", addr(listen, ports), "--peer-addr", p.peer, "--peer-listen", addr(listen, ports+1)}, common(members)...)
	}
	if h.archive = part.Archive; filepath.IsAbs(h.archive) {
		if err := os.MkdirAll(filepath.Join(h.archive, cluster), 0o700); err != nil {
			return err
		}
	}
	h.useArchive()
	for i, host := range part.Gateways {
		p := h.add(gatewayRole, i, host)
		p.door, p.args = addr(host, gatewayPorts+i), append([]string{"gateway",
			"--listen", addr(listen, gatewayPorts+i), "--advertise", addr(host, gatewayPorts+i)}, common(members)...)
	}
	for _, p := range h.own(nodeRoles...) {
		id := security.Identity{Cluster: cluster}
		if p.role.hasDisk() {
			id.Server = p.id()
		}
		flags, err := part.TLS.nodeFlags(filepath.Join(h.memory, "tls", p.name), id, part.Self)
		if err != nil {
			return err
		}
		p.args = append(p.args, flags...)
	}
	return h.addFleet(part.Fleet, part.Readers...)
}

// foundOnce founds under another name, so that a power cut leaves a whole folder or none. A server
// whose host comes back with no folder once the run is under way is not founded, but caught up.
func foundOnce(dir string, found func(dir string) error) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	unfinished := dir + ".new"
	if err := errors.Join(os.RemoveAll(unfinished), found(unfinished)); err != nil {
		return err
	}
	if err := os.Rename(unfinished, dir); err != nil {
		return err
	}
	parent := disk.Dir(filepath.Dir(dir))
	return errors.Join(parent.SyncDir("."), parent.SyncDir(".."), parent.SyncDir("../.."), parent.SyncDir("../../.."))
}
