package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftproof/driftproof/internal/security"
)

// The files of a set-up folder, beside those of the CA. Each node has a subfolder.
const (
	adminKeyFile   = "admin.key"
	clientEnvFile  = "admin.env"
	nodeConfigFile = "driftproof.toml"
)

// peerPortAbove is how far above its door a server's peer port lies, as in `dev`.
const peerPortAbove = 50

// nodeConfig is a config file as `init` and `enroll` write it.
type nodeConfig struct {
	Cluster      string   `toml:"cluster"`
	ID           uint64   `toml:"id,omitempty"`
	Dir          string   `toml:"dir,omitempty"`
	Listen       string   `toml:"listen,omitempty"`
	PeerAddr     string   `toml:"peer_addr,omitempty"`
	PeerListen   string   `toml:"peer_listen,omitempty"`
	Advertise    string   `toml:"advertise,omitempty"`
	Member       []string `toml:"member,multiline" comment:"ID=PEER_ADDR,DOOR_ADDR. A running cluster knows of later changes by itself."`
	TLSCert      string   `toml:"tls_cert" comment:"Paths are relative to this file."`
	TLSKey       string   `toml:"tls_key"`
	TLSCA        string   `toml:"tls_ca"`
	Drift        float64  `toml:"drift,omitempty" comment:"Only 'driftproof found' reads these two."`
	AdminKeyHash string   `toml:"admin_key_hash,omitempty"`
}

// doorSpec is a node as `init` takes it: HOST or HOST:PORT.
type doorSpec struct {
	host string
	port int
}

func (d *doorSpec) UnmarshalText(text []byte) error {
	host, port, err := net.SplitHostPort(string(text))
	if err != nil {
		host, port = string(text), strconv.Itoa(defaultPort)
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
	config.Cluster, config.Member, config.Listen = m.shared.Cluster, m.shared.Member, door.listen(0)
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

// setupFlags describe a new set-up folder.
type setupFlags struct {
	Dir        string     `arg:"" help:"A new folder for all the files."`
	Server     []doorSpec `required:"" placeholder:"HOST[:PORT]" help:"The servers' doors: 1, 3 or 5. The port is 7400 by default, and the peer port is 50 higher."`
	Gateway    []doorSpec `placeholder:"HOST[:PORT]" help:"The gateways."`
	StorageSet []setSpec  `sep:"none" placeholder:"HOST[:PORT],..." help:"The 3 or 5 nodes of one storage set. Repeat it for more sets. The port serves metrics, and the peer port is 50 higher."`
	issueFlags
}

type initCmd struct {
	setupFlags
	driftFlag
}

func (initCmd) Help() string {
	return `Writes a CA, an admin key, and a folder for each node with its certificate and config file. Copy each node's folder to its machine. Keep the rest somewhere safe: whoever has ca.key or admin.key controls the cluster.

Examples:

    driftproof init harborline --server db1,db2,db3,db4,db5 --gateway gw1,gw2
    driftproof init large --server db1,db2,db3 --storage-set st1,st2,st3 --storage-set st4,st5,st6`
}

func (c initCmd) Run(a *app) error {
	_, badDrift := c.ppm()
	if err := errors.Join(c.check(), badDrift); err != nil {
		return err
	}
	secret, hash := security.NewKey()
	id, err := c.write(a, secret, nodeConfig{Drift: c.Drift, AdminKeyHash: hex.EncodeToString(hash)})
	if err != nil {
		return err
	}
	a.out.printf(`Made cluster %s in %s. Copy each node's folder to its machine, as /etc/driftproof. Then:

  driftproof found   --config /etc/driftproof/driftproof.toml   # on each server, once
  driftproof server  --config /etc/driftproof/driftproof.toml   # on each server
  driftproof gateway --config /etc/driftproof/driftproof.toml   # on each gateway, if any
  . %s && driftproof status --wait   # here
`, id, c.Dir, shellWords(filepath.Join(c.Dir, clientEnvFile)))
	c.printSetSteps(a)
	return nil
}

// printSetSteps says how to bring in the storage sets, whose nodes' ids follow the servers'.
func (c setupFlags) printSetSteps(a *app) {
	if len(c.StorageSet) > 0 {
		a.out.printf("  driftproof storage --config /etc/driftproof/driftproof.toml   # on each storage node\n")
	}
	id := uint64(len(c.Server))
	for _, set := range c.StorageSet {
		var specs []string
		for _, door := range set.nodes {
			id++
			specs = append(specs, door.storageNode(id).String())
		}
		a.out.printf("  driftproof set add %s   # here\n", shellWords(specs...))
	}
}

func (c setupFlags) storageNodes() (doors []doorSpec) {
	for _, set := range c.StorageSet {
		doors = append(doors, set.nodes...)
	}
	return doors
}

func (c setupFlags) members() (members []memberSpec) {
	for i, door := range c.Server {
		members = append(members, door.member(uint64(i+1)))
	}
	return members
}

// write fills the folder, and returns the new cluster's id. Each server's config starts as server.
func (c setupFlags) write(a *app, adminSecret string, server nodeConfig) (cluster string, err error) {
	m := nodeMaker{issueFlags: c.issueFlags, dir: c.Dir, now: a.clock.Wall(), shared: nodeConfig{Cluster: security.NewClusterID()}}
	for _, member := range c.members() {
		m.shared.Member = append(m.shared.Member, member.String())
	}
	if m.ca, err = security.NewAuthority(c.Dir, m.shared.Cluster, m.now); err != nil {
		return "", err
	}
	for i, door := range c.Server {
		if _, err := m.server(uint64(i+1), door, server); err != nil {
			return "", err
		}
	}
	if _, err := m.storage(uint64(len(c.Server)+1), c.storageNodes()); err != nil {
		return "", err
	}
	for i, door := range c.Gateway {
		if _, err := m.gateway(uint64(i+1), door); err != nil {
			return "", err
		}
	}
	return m.shared.Cluster, c.writeAdminFiles(m.shared.Cluster, adminSecret, c.members())
}

func (c setupFlags) check() error {
	members := c.members()
	if !slices.Contains([]int{1, 3, 5}, len(members)) {
		return fmt.Errorf("a new cluster has 1, 3 or 5 servers, not %d; five are best in production", len(members))
	}
	if entries, err := os.ReadDir(c.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and may hold another cluster's keys; name a new folder, or add a node with `driftproof enroll`", c.Dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, door := range c.storageNodes() {
		members = append(members, door.member(uint64(len(members)+1)))
	}
	_, repeated := membership(members)
	return errors.Join(repeated, c.issueFlags.check())
}

func (c setupFlags) writeAdminFiles(cluster, secret string, members []memberSpec) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	var doors []string
	for _, m := range members {
		doors = append(doors, m.door)
	}
	keyFile := filepath.Join(dir, adminKeyFile)
	env := fmt.Appendf(nil, "export DRIFTPROOF_ADDR=%s\nexport DRIFTPROOF_CA=%s\nexport DRIFTPROOF_KEY_FILE=%s\nexport DRIFTPROOF_EXPECT_CLUSTER=%s\n",
		shellWords(strings.Join(doors, ",")), shellWords(filepath.Join(dir, security.CAFile)), shellWords(keyFile), shellWords(cluster))
	return errors.Join(security.WriteFile(keyFile, []byte(secret+"\n")), security.WriteFile(filepath.Join(dir, clientEnvFile), env))
}

type enrollCmd struct {
	setupDir
	Server  *doorSpec  `required:"" xor:"kind" placeholder:"HOST[:PORT]" help:"A new server's door. It gets an id that no node has had."`
	Storage []doorSpec `required:"" xor:"kind" placeholder:"HOST[:PORT]" help:"New storage nodes: 3 or 5 for a new set, or one to replace another."`
	Gateway *doorSpec  `required:"" xor:"kind" placeholder:"HOST[:PORT]" help:"A new gateway."`
	issueFlags
}

func (enrollCmd) Help() string {
	return `Examples:

    driftproof enroll harborline --gateway gw3
    driftproof enroll harborline --server db6
    driftproof enroll harborline --storage st1,st2,st3`
}

func (c enrollCmd) Run(a *app) error {
	m := nodeMaker{issueFlags: c.issueFlags, dir: c.Dir, now: a.clock.Wall()}
	err := c.check()
	if err != nil {
		return err
	}
	if m.ca, err = c.authority(); err != nil {
		return err
	}
	last := highest("server", c.nodes())
	if err := configFile(filepath.Join(c.Dir, fmt.Sprintf("server-%d", last), nodeConfigFile)).decode(&m.shared); err != nil {
		return err
	}
	if c.Gateway != nil {
		number, err := c.nextNumber("gateway")
		if err != nil {
			return err
		}
		dir, err := m.gateway(number, *c.Gateway)
		if err == nil {
			a.out.printf("Copy %s to its machine, and run `driftproof gateway` with its config file.\n", dir)
		}
		return err
	}
	id, err := c.nextNumber("server", "storage") // the two kinds share their ids
	if err != nil {
		return err
	}
	if c.Server == nil {
		return c.enrollStorage(a, m, id)
	}
	member := c.Server.member(id)
	// A former member at the same address is of no use as a seed.
	m.shared.Member = append(slices.DeleteFunc(m.shared.Member, func(old string) bool { return strings.HasSuffix(old, ","+member.door) }), member.String())
	dir, err := m.server(member.id, *c.Server, nodeConfig{})
	if err == nil {
		a.out.printf("Copy %s to its machine, and run `driftproof server` with its config file, but not `driftproof found`. Then:\n\n  driftproof member add %s\n", dir, shellWords(member.String()))
	}
	return err
}

func (c enrollCmd) enrollStorage(a *app, m nodeMaker, first uint64) error {
	specs, err := m.storage(first, c.Storage)
	if err != nil {
		return err
	}
	for i, door := range c.Storage {
		a.out.printf("Copy %s to %s, and run `driftproof storage` with its config file.\n", filepath.Join(c.Dir, fmt.Sprintf("storage-%d", first+uint64(i))), door.host)
	}
	a.out.printf("Then:\n\n")
	if len(specs) == 3 || len(specs) == 5 {
		a.out.printf("  driftproof set add %s\n", shellWords(specs...))
		return nil
	}
	for _, spec := range specs {
		a.out.printf("  driftproof set replace OLD_ID %s\n", shellWords(spec))
	}
	return nil
}
