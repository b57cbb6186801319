package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/security"
)

// The files of a set-up folder, beside those of the CA. Each node has a subfolder.
const (
	adminKeyFile   = "admin.key"
	clientEnvFile  = "admin.env"
	nodeConfigFile = "driftproof.toml"
)

// peerPortAbove is how far above its door a server's peer port lies, as in `dev`.
const peerPortAbove = 50

// setupFlags describe a new set-up folder.
type setupFlags struct {
	Dir        string     `arg:"" help:"A new folder for all the files."`
	Server     []doorSpec `required:"" placeholder:"HOST[:PORT][@ZONE]" help:"The servers' doors: 1, 3 or 5. The port is 7400 by default, and the peer port is 50 higher."`
	Gateway    []doorSpec `placeholder:"HOST[:PORT][@ZONE]" help:"The gateways."`
	StorageSet []setSpec  `sep:"none" placeholder:"HOST[:PORT][@ZONE],..." help:"The 3 or 5 nodes of one storage set. Repeat it for more sets. The port serves metrics, and the peer port is 50 higher."`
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
    driftproof init spread --server db1@zone-a,db2@zone-b,db3@zone-c
    driftproof init large --server db1,db2,db3 --storage-set st1,st2,st3 --storage-set st4,st5,st6`
}

func (c initCmd) Run(a *app) error {
	_, badDrift := c.ppm()
	if err := errors.Join(c.check(), badDrift); err != nil {
		return err
	}
	founders, err := membership(c.members())
	if err != nil {
		return err
	}
	id := security.NewClusterID(founders)
	secret, hash := security.NewKey(id)
	if err := c.write(a, id, secret, nodeConfig{Drift: c.Drift, AdminKeyHash: hex.EncodeToString(hash)}); err != nil {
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

// write fills the folder. Each server's config starts as server.
func (c setupFlags) write(a *app, cluster, adminSecret string, server nodeConfig) (err error) {
	m := nodeMaker{issueFlags: c.issueFlags, dir: c.Dir, now: a.clock.Wall(), shared: nodeConfig{Cluster: cluster}}
	for _, member := range c.members() {
		m.shared.Member = append(m.shared.Member, member.String())
	}
	if m.ca, err = security.NewAuthority(c.Dir, m.shared.Cluster, m.now); err != nil {
		return err
	}
	for i, door := range c.Server {
		if _, err := m.server(uint64(i+1), door, server); err != nil {
			return err
		}
	}
	if _, err := m.storage(uint64(len(c.Server)+1), c.storageNodes()); err != nil {
		return err
	}
	for i, door := range c.Gateway {
		if _, err := m.gateway(uint64(i+1), door); err != nil {
			return err
		}
	}
	return c.writeAdminFiles(cluster, adminSecret, c.members())
}

func (c setupFlags) check() error {
	if !slices.Contains([]int{1, 3, 5}, len(c.Server)) {
		return misuse(fmt.Errorf("a new cluster has 1, 3 or 5 servers, not %d; five are best in production", len(c.Server)))
	}
	if entries, err := os.ReadDir(c.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and may hold another cluster's keys; name a new folder, or add a node with `driftproof enroll`", c.Dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(checkApart(slices.Concat(c.Server, c.storageNodes()), c.Gateway), c.issueFlags.check())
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
