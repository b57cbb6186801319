package cli

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftproof/driftproof/internal/net/security"
)

// nodeConfig is a config file as `init` and `enroll` write it.
type nodeConfig struct {
	Cluster      string   `toml:"cluster"`
	ID           uint64   `toml:"id,omitempty"`
	Zone         string   `toml:"zone,omitempty"`
	Dir          string   `toml:"dir,omitempty"`
	Listen       string   `toml:"listen,omitempty"`
	PeerAddr     string   `toml:"peer_addr,omitempty"`
	PeerListen   string   `toml:"peer_listen,omitempty"`
	Advertise    string   `toml:"advertise,omitempty"`
	Member       []string `toml:"member,multiline" comment:"ID=PEER_ADDR,DOOR_ADDR. After a change of servers, list the present ones."`
	TLSCert      string   `toml:"tls_cert" comment:"Paths are relative to this file."`
	TLSKey       string   `toml:"tls_key"`
	TLSCA        string   `toml:"tls_ca"`
	Drift        float64  `toml:"drift,omitempty" comment:"Only 'driftproof found' reads these two."`
	AdminKeyHash string   `toml:"admin_key_hash,omitempty"`
}

// doorSpec is a node as `init` takes it: HOST or HOST:PORT, and perhaps @ZONE.
type doorSpec struct {
	host string
	port int
	zone zoneName
}

func (d *doorSpec) UnmarshalText(text []byte) error {
	addr, place, placed := strings.Cut(string(text), "@")
	if err := d.zone.UnmarshalText([]byte(place)); err != nil {
		return err
	} else if placed && d.zone == "" {
		return fmt.Errorf("%q has no zone after the @", text)
	}
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		host, port = addr, strconv.Itoa(defaultPort)
	}
	d.host = host
	d.port, _ = strconv.Atoi(port)
	if checkAddr(d.addr(0)) != nil || checkAddr(d.addr(peerPortAbove)) != nil || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q is not HOST or HOST:PORT, as other machines reach the node", text)
	}
	return nil
}

func (d doorSpec) addr(above int) string { return net.JoinHostPort(d.host, strconv.Itoa(d.port+above)) }

// listen is every interface for a host name, which on its own machine often resolves to loopback.
func (d doorSpec) listen(above int) string {
	if net.ParseIP(d.host) == nil && d.host != "localhost" {
		d.host = "0.0.0.0"
	}
	return d.addr(above)
}

func (d doorSpec) member(id uint64) memberSpec {
	return memberSpec{id, d.addr(peerPortAbove), d.addr(0)}
}

func (d doorSpec) storageNode(id uint64) storageSpec {
	return storageSpec{ID: id, PeerAddr: d.addr(peerPortAbove)}
}

// checkApart refuses nodes that would listen at one address. Gateways may share theirs, since it can be a load balancer's.
func checkApart(peers, gateways []doorSpec) error {
	var addrs []string
	for _, d := range peers {
		addrs = append(addrs, d.addr(0), d.addr(peerPortAbove))
	}
	for i, addr := range addrs {
		if slices.Contains(addrs[:i], addr) || slices.ContainsFunc(gateways, func(g doorSpec) bool { return g.addr(0) == addr }) {
			return misuse(fmt.Errorf("the address %s stands twice among the nodes: give those on one machine different ports", addr))
		}
	}
	return nil
}

// setSpec is a storage set as `init` takes it: its nodes, with commas between.
type setSpec struct{ nodes []doorSpec }

func (s *setSpec) UnmarshalText(text []byte) error {
	for node := range strings.SplitSeq(string(text), ",") {
		var door doorSpec
		if err := door.UnmarshalText([]byte(node)); err != nil {
			return err
		}
		s.nodes = append(s.nodes, door)
	}
	if len(s.nodes) != 3 && len(s.nodes) != 5 {
		return fmt.Errorf("a set has 3 or 5 storage nodes, not %d", len(s.nodes))
	}
	return nil
}

// issueFlags are those of the commands that make nodes' folders.
type issueFlags struct {
	DataDir string   `default:"/var/lib/driftproof" placeholder:"DIR" help:"Where each server and storage node keeps its data folder (${default})."`
	Name    []string `placeholder:"HOST" help:"One more name for every certificate, such as a load balancer's."`
	lifetimeFlag
}

// nodeMaker writes nodes' folders.
type nodeMaker struct {
	issueFlags
	dir string
	ca  *security.Authority
	now time.Time
	// shared holds what all config files have in common.
	shared nodeConfig
}

func (m nodeMaker) server(id uint64, door doorSpec, config nodeConfig) (string, error) {
	name := fmt.Sprintf("server-%d", id)
	config.ID, config.Dir, config.PeerListen = id, filepath.Join(m.DataDir, name), door.listen(peerPortAbove)
	return m.write(name, door, config)
}

// storage makes storage nodes with ids from first on, and returns them as `driftproof set` takes them.
func (m nodeMaker) storage(first uint64, doors []doorSpec) (specs []string, err error) {
	for i, door := range doors {
		spec := door.storageNode(first + uint64(i))
		name := fmt.Sprintf("storage-%d", spec.ID)
		config := nodeConfig{ID: spec.ID, Dir: filepath.Join(m.DataDir, name), PeerAddr: spec.PeerAddr, PeerListen: door.listen(peerPortAbove)}
		if _, err := m.write(name, door, config); err != nil {
			return nil, err
		}
		specs = append(specs, spec.String())
	}
	return specs, nil
}

func (m nodeMaker) gateway(number uint64, door doorSpec) (string, error) {
	return m.write(fmt.Sprintf("gateway-%d", number), door, nodeConfig{Advertise: door.addr(0)})
}

func (m nodeMaker) write(name string, door doorSpec, config nodeConfig) (string, error) {
	dir, files := filepath.Join(m.dir, name), security.FilesIn("")
	config.Cluster, config.Member, config.Listen, config.Zone = m.shared.Cluster, m.shared.Member, door.listen(0), string(door.zone)
	config.TLSCert, config.TLSKey, config.TLSCA = files.Cert, files.Key, files.CA
	if err := claimName(m.dir, name); err != nil {
		return "", err
	}
	hosts := append([]string{door.host, "localhost", "127.0.0.1"}, m.Name...)
	if err := m.ca.Issue(dir, security.Identity{Cluster: config.Cluster, Server: config.ID}, hosts, m.now, time.Duration(m.Lifetime)); err != nil {
		return "", err
	}
	text, err := toml.Marshal(config)
	if err != nil {
		return "", err
	}
	return dir, security.WriteFile(filepath.Join(dir, nodeConfigFile), text)
}

func (f issueFlags) check() error {
	for _, name := range f.Name {
		if !isHost(strings.TrimPrefix(name, "*.")) {
			return fmt.Errorf("--name takes a host name or an IP address, not %q", name)
		}
	}
	return f.lifetimeFlag.check()
}
