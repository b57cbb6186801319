package cli

import (
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/threads"
)

type storageCmd struct {
	nodeFlags
	folderFlags
	archiveFlags
	shape      RunShape
	PeerAddr   string `required:"" env:"DRIFTPROOF_PEER_ADDR" placeholder:"ADDR" help:"Where other nodes reach this one."`
	PeerListen string `env:"DRIFTPROOF_PEER_LISTEN" placeholder:"ADDR" help:"Where to listen for nodes, if not on the peer address."`
	Listen     string `env:"DRIFTPROOF_LISTEN" placeholder:"ADDR" help:"Where to serve /metrics, /livez and /readyz. Without it they are not served."`
}

func (storageCmd) Help() string {
	return `A storage node holds a copy of one set's events. It does not vote, and clients never talk to it. Start it on an empty folder, and then name it to 'driftproof set add' or 'driftproof set replace'. Give it the same --archive as the servers.

Examples:

    driftproof storage --config /etc/driftproof/driftproof.toml
    driftproof storage --dir data4 --cluster test --id 4 --peer-addr 127.0.0.1:7454 --member 1=127.0.0.1:7450,127.0.0.1:7400`
}

func (c storageCmd) Run(a *app) error {
	if err := checkAddr(c.PeerAddr); err != nil {
		return &exitError{exitUsage, err}
	}
	node, err := c.node(a, c.ID)
	if err != nil {
		return err
	}
	node.Listen, node.PeerListen = c.Listen, c.PeerListen
	history, err := c.storageOptions(c.Cluster)
	if err != nil {
		return err
	}
	history.FanIn, history.SmallGroup = c.shape.FanIn, int64(c.shape.SmallGroup)
	s, err := server.StartStorage(server.StorageConfig{Node: node, ID: c.ID, PeerAddr: c.PeerAddr, Dir: c.Dir, Storage: history})
	if err != nil {
		return err
	}
	return a.runUntilStopped(s, threads.Server, node.Logger)
}
