//go:build linux

// Audit checks Driftproof's documented promises from outside. It was written from the documents alone, and
// shares no code with driftlab. README.md says how to run it, and PROMISES.md what it covers.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/driftproof/driftproof"
)

// The shards that an audit writes to. All start with prefix.
const (
	prefix      = "audit-"
	poolName    = prefix + "pool"
	poolShards  = 32
	namedShards = 6
	// The pool of blocks has blockCount partitions of blockSize shards.
	blockPool  = prefix + "blocks"
	blockCount = 8
	blockSize  = 4
	// The consumer group reads the first pool's streams.
	groupName   = prefix + "group"
	groupShares = 4
	// steadyPrefix marks the shards of workers that suffer no fault, and so must never lose a lease.
	steadyPrefix = prefix + "steady-"
)

func namedShard(i int) string { return fmt.Sprintf("%snamed-%d", prefix, i) }
func poolShard(i int) string  { return fmt.Sprintf("%s/%d", poolName, i) }
func blockShard(i int) string { return fmt.Sprintf("%s/%d", blockPool, i) }
func blockName(i int) string  { return fmt.Sprintf("%s/block/%d", blockPool, i) }

func main() {
	var cli struct {
		Run     runCmd     `cmd:"" help:"Audit a cluster of its own on this machine, under faults drawn from a seed."`
		Prepare prepareCmd `cmd:"" help:"Create the pools and the consumer group that the workers use."`
		Worker  workerCmd  `cmd:"" help:"Take leases and append, and record it."`
		Reader  readerCmd  `cmd:"" help:"Read from every server, and record it."`
		Probe   probeCmd   `cmd:"" help:"Try the rules for keys, limits, queues and trims on a healthy cluster, and record it."`
		Check   checkCmd   `cmd:"" help:"Merge records and check them against the promises."`
		Hold    holdCmd    `cmd:"" hidden:""`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli, kong.Name("audit"), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}

// Target says how to reach the cluster, and where the record goes.
type Target struct {
	Addr    []string `required:"" env:"DRIFTPROOF_ADDR" help:"Doors, as host:port."`
	CA      string   `required:"" env:"DRIFTPROOF_CA" help:"The cluster's ca.pem."`
	KeyFile string   `required:"" env:"DRIFTPROOF_KEY_FILE" help:"A file that holds the API key."`
	Cluster string   `env:"DRIFTPROOF_EXPECT_CLUSTER" help:"The cluster's id, if the key was made for another, as one that a restore kept was."`
	Out     string   `required:"" help:"The folder in which to leave a record file."`
	Name    string   `required:"" help:"This process's name in the record, without spaces."`
	Binary  string   `default:"driftproof" help:"The driftproof program."`
	Backup  string   `hidden:"" help:"The backup that the cluster was restored from."`

	config driftproof.Config
	rec    *recorder
}

// open reads the credentials and starts the record.
func (t *Target) open() (err error) {
	if t.rec, err = newRecorder(t.Out, t.Name, t.Backup); err != nil {
		return err
	}
	return t.configure()
}

func (t *Target) configure() error {
	pem, err := os.ReadFile(t.CA)
	if err != nil {
		return err
	}
	key, err := os.ReadFile(t.KeyFile)
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	t.config = driftproof.Config{Addrs: t.Addr, Key: strings.TrimSpace(string(key)), TLS: &tls.Config{RootCAs: roots}, Worker: t.Name, Cluster: t.Cluster}
	return nil
}

// env points the driftproof program at the cluster.
func (t *Target) env() []string {
	return append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(t.Addr, ","), "DRIFTPROOF_CA="+t.CA, "DRIFTPROOF_KEY_FILE="+t.KeyFile,
		"DRIFTPROOF_EXPECT_CLUSTER="+t.Cluster)
}

// dial tries until it is connected or ctx ends.
func dial(ctx context.Context, config driftproof.Config) (*driftproof.Client, error) {
	for {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		client, err := driftproof.Dial(attempt, config)
		cancel()
		if err == nil || !sleep(ctx, 100*time.Millisecond) {
			return client, err
		}
	}
}

// sleep waits for d, and returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
