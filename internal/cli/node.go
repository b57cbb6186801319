package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/authority/replica"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/sys/threads"
)

// clusterFlags say which cluster a node belongs to.
type clusterFlags struct {
	Config  configFile   `env:"DRIFTPROOF_CONFIG" placeholder:"FILE" help:"A TOML file whose keys are these flags, with _ for -. Flags and the environment override it."`
	Cluster string       `required:"" env:"DRIFTPROOF_CLUSTER" placeholder:"ID" help:"The cluster's id."`
	Member  []memberSpec `required:"" env:"DRIFTPROOF_MEMBER" sep:" " placeholder:"ID=PEER_ADDR,DOOR_ADDR" help:"A server. Give one for each."`
}

// folderFlags say which server or storage node a process is.
type folderFlags struct {
	ID  uint64 `name:"id" required:"" env:"DRIFTPROOF_ID" placeholder:"N" help:"This node's id. No other server or storage node has it."`
	Dir string `required:"" file:"" env:"DRIFTPROOF_DIR" placeholder:"DIR" help:"The data folder."`
}

// nodeFlags are what all kinds of node share.
type nodeFlags struct {
	clusterFlags
	TLSCert string `name:"tls-cert" file:"" env:"DRIFTPROOF_TLS_CERT" placeholder:"FILE" help:"This node's certificate. The three TLS files are read again when they change."`
	TLSKey  string `name:"tls-key" file:"" env:"DRIFTPROOF_TLS_KEY" placeholder:"FILE" help:"The certificate's private key."`
	TLSCA   string `name:"tls-ca" file:"" env:"DRIFTPROOF_TLS_CA" placeholder:"FILE" help:"The CAs that sign the nodes' certificates."`
	// Insecure is off for the reason that server.Node gives.
	Insecure   bool          `env:"DRIFTPROOF_INSECURE" help:"Listen beyond loopback without TLS and keys. Whoever can connect can then do anything."`
	SlowAppend time.Duration `env:"DRIFTPROOF_SLOW_APPEND" default:"100ms" help:"A door logs the slowest append of each second, if that took this long."`
	LogLevel   slog.Level    `env:"DRIFTPROOF_LOG_LEVEL" default:"info" help:"One of debug, info, warn and error."`
	LogFormat  string        `env:"DRIFTPROOF_LOG_FORMAT" default:"text" enum:"text,json" help:"One of text and json."`
}

// node prepares the server or storage node with this id, or with 0 a gateway.
func (f nodeFlags) node(a *app, id uint64) (n server.Node, err error) {
	// SIGHUP asks a daemon to read its files again, and by default would end it.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer func() { go reloadOn(a.ctx, hangups, n) }()
	n = server.Node{Cluster: f.Cluster, Insecure: f.Insecure, SlowAppend: f.SlowAppend, Zone: string(a.connection.Zone), Clock: a.clock, Logger: f.openLog(a)}
	n.DroppedLines = a.log.Dropped
	if n.Members, err = membership(f.Member); err != nil {
		return n, err
	}
	if n.Faults, err = fault.FromEnv(); err != nil {
		return n, err
	}
	files := security.Files{Cert: f.TLSCert, Key: f.TLSKey, CA: f.TLSCA}
	if files == (security.Files{}) {
		return n, nil
	}
	if files.Cert == "" || files.Key == "" || files.CA == "" {
		return n, misuse(errors.New("TLS needs all of --tls-cert, --tls-key and --tls-ca"))
	}
	if n.TLS, err = security.Load(files, security.Identity{Cluster: f.Cluster, Server: id}, a.clock); err == nil {
		go n.TLS.Watch(a.ctx, n.Logger)
	}
	return n, err
}

// reloadOn reads the TLS files at each signal. They are all that a running node can take anew.
func reloadOn(ctx context.Context, signals <-chan os.Signal, n server.Node) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		if n.TLS == nil {
			n.Logger.Info("got SIGHUP, and has no certificates to reload; other settings need a restart")
		} else if _, err := n.TLS.Reload(); err != nil {
			n.Logger.Warn("got SIGHUP, and is keeping the old certificates", "err", err)
		} else {
			n.Logger.Info("got SIGHUP, and reloaded the certificates; other settings need a restart", "expires", n.TLS.Expires())
		}
	}
}

type serverCmd struct {
	nodeFlags
	folderFlags
	archiveFlags
	recordFlag
	outageKeysFlag
	shape      RunShape
	Listen     string `env:"DRIFTPROOF_LISTEN" placeholder:"ADDR" help:"Where to listen for clients, if not on this member's door address."`
	PeerListen string `env:"DRIFTPROOF_PEER_LISTEN" placeholder:"ADDR" help:"Where to listen for nodes, if not on this member's peer address."`
	WitnessDir string `file:"" env:"DRIFTPROOF_WITNESS_DIR" placeholder:"DIR" help:"A folder in memory (tmpfs) that outlives the process. The default is under /dev/shm."`
	NoRecord   bool   `env:"DRIFTPROOF_NO_RECORD" help:"Keep no record. After a reboot the server then counts as having lost writes, so a majority of such servers needs a vouch."`
}

func (serverCmd) Help() string {
	return `A first server's folder comes from 'driftproof found'. On an empty folder, the server waits for the others to catch it up. SIGTERM hands over leadership and stops it. SIGHUP reloads its certificates.

Examples:

    driftproof server --config /etc/driftproof/driftproof.toml
    driftproof server --dir data --cluster test --id 1 --member 1=127.0.0.1:7450,127.0.0.1:7400`
}

func (c serverCmd) Run(a *app) error {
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
	outageKeys, err := c.outageKeys()
	if err != nil {
		return err
	}
	recordDir, record, err := c.findRecord()
	if err != nil {
		return err
	}
	s, err := server.Start(server.Config{RecordDir: recordDir, Record: record, RecordEnds: c.NoRecord, OutageKeys: outageKeys,
		Storage: history, Limits: replica.Limits{WindowBytes: c.shape.WindowBytes}, Dir: c.Dir, WitnessDir: c.WitnessDir, ID: c.ID, Node: node})
	if err != nil {
		return err
	}
	return a.runUntilStopped(s, threads.Server, node.Logger)
}

// runUntilStopped stops a node at a signal, or when it has failed. Until then its threads follow its load.
func (a *app) runUntilStopped(n server.Running, plan threads.Plan, logger *slog.Logger) error {
	announceStart(logger)
	running, stopped := context.WithCancel(a.ctx)
	defer stopped()
	go threads.Follow(running, plan)
	select {
	case <-a.ctx.Done():
		logger.Info("stopping")
		return n.Stop()
	case <-n.Done():
		return cmp.Or(n.Err(), n.Stop())
	}
}

type gatewayCmd struct {
	nodeFlags
	Listen    string `required:"" env:"DRIFTPROOF_LISTEN" placeholder:"ADDR" help:"Where to listen for clients."`
	Advertise string `env:"DRIFTPROOF_ADVERTISE" placeholder:"ADDR" help:"Where clients reach this gateway, if not at the address it listens on."`
}

func (gatewayCmd) Help() string {
	return `A gateway takes clients' connections off the servers. It stores nothing, so add and stop gateways freely: clients find them by themselves.

Example:

    driftproof gateway --config /etc/driftproof/driftproof.toml`
}

func (c gatewayCmd) Run(a *app) error {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > threads.Gateway.Most { // before anything sizes itself
		runtime.GOMAXPROCS(threads.Gateway.Most)
	}
	node, err := c.node(a, 0)
	if err != nil {
		return err
	}
	node.Listen = c.Listen
	g, err := server.StartGateway(server.GatewayConfig{Advertise: c.Advertise, Node: node})
	if err != nil {
		return err
	}
	return a.runUntilStopped(g, threads.Gateway, node.Logger)
}

// driftFlag is a setting that a cluster is founded with.
type driftFlag struct {
	Drift float64 `default:"0.1" help:"The drift bound: how far any clock's rate may be off. It cannot change later."`
}

const maxDrift = 0.5

func (d driftFlag) ppm() (uint32, error) {
	if d.Drift >= 1e-6 && d.Drift <= maxDrift {
		return uint32(math.Round(d.Drift * 1e6)), nil
	}
	return 0, misuse(fmt.Errorf("the drift bound is from 0.000001 to %v, not %v", maxDrift, d.Drift))
}

type foundCmd struct {
	clusterFlags
	folderFlags
	driftFlag
	recordFlag
	Alone        bool   `env:"DRIFTPROOF_ALONE" help:"The cluster really has only this server. An id from 'driftproof init' says so by itself."`
	AdminKeyHash string `placeholder:"HEX" help:"The SHA-256 of the first admin key. Without one, the cluster lets every client in."`
	// TLSCert only shows that a config file is for a secured cluster.
	TLSCert string `name:"tls-cert" hidden:""`
}

func (foundCmd) Help() string {
	return `Run it once on each of a new cluster's servers, with the same members and settings. A server that is added later, or that lost its disk, just starts on an empty folder. If this machine's record shows that the server has run, the command founds nothing, and succeeds.

Examples:

    driftproof found --config /etc/driftproof/driftproof.toml
    driftproof found --alone --dir data --cluster test --id 1 --member 1=127.0.0.1:7450,127.0.0.1:7400`
}

func (c foundCmd) Run(a *app) error {
	members, err := membership(c.Member)
	if err != nil {
		return err
	}
	genesis, err := c.genesis()
	if err != nil {
		return err
	}
	if !security.MayFound(c.Cluster, members) {
		return fmt.Errorf("cluster %s cannot be founded by these members: its id is for the servers that `driftproof init` was given, or comes from `restore`. "+
			"Use the list that `init` wrote, or run `init` again. A server that joins later, or that lost its disk, only runs `driftproof server`", c.Cluster)
	}
	// A server that is founded again though it has a record, as when this command cannot see that, knows that it has lost writes.
	if record, err := c.recordFolder(c.Cluster, c.folderFlags); err == nil && server.HasRun(record) {
		a.out.printf("Server %d of cluster %s has run on this machine, so it is not founded again. Start it with `driftproof server`: on an empty folder, it copies everything from the others.\n"+
			"For a new cluster, choose a new id. To use this one again, and with it the old cluster's numbers and tokens, delete %s.\n", c.ID, c.Cluster, record)
		return nil
	}
	if len(members) == 1 && !security.IsGenerated(c.Cluster) && !c.Alone {
		return fmt.Errorf("a server that is founded alone could pass for a larger cluster of the id %s, and confirm its appends on one disk. "+
			"If there are other founders, give each with --member. If the cluster really has one server, add --alone, or use an id that says so: --cluster %s", c.Cluster, security.NewClusterID(members))
	}
	if err = server.Found(c.Dir, server.Founding{Cluster: c.Cluster, ID: c.ID, Members: members, Genesis: genesis}); err == nil {
		a.out.printf("Founded server %d of cluster %s in %s.\n", c.ID, c.Cluster, c.Dir)
	}
	return err
}

func (c foundCmd) genesis() (*pb.Genesis, error) {
	ppm, err := c.ppm()
	switch hash, hexErr := hex.DecodeString(c.AdminKeyHash); {
	case err != nil:
		return nil, err
	case c.AdminKeyHash == "" && c.TLSCert != "":
		return nil, errors.New("this config has TLS but no admin_key_hash, so it is not that of a founding server; a server that joins later only runs `driftproof server`")
	case c.AdminKeyHash == "":
		return &pb.Genesis{DriftPpm: ppm}, nil
	case hexErr != nil || len(hash) != sha256.Size:
		return nil, errors.New("--admin-key-hash takes the SHA-256 of the key as 64 hex digits, not the key itself")
	default:
		return &pb.Genesis{DriftPpm: ppm, Keys: []*pb.Key{security.FirstKey(hash)}}, nil
	}
}
