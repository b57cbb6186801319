// Command peers measures Driftproof, NATS JetStream, etcd and PostgreSQL on one workload of fenced appends.
// run.sh builds the servers and runs it. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Run   plan  `cmd:"" default:"withargs" help:"Measure the systems, and print a line of JSON for each."`
		Chart chart `cmd:"" help:"Draw such lines as SVG, to standard output."`
	}
	log.SetFlags(0)
	parsed := kong.Parse(&commands, kong.Name("run.sh"), kong.DefaultEnvars("PEERS"))
	parsed.FatalIfErrorf(parsed.Run())
}

type plan struct {
	Systems     []string      `default:"driftproof,nats,etcd,postgres,pgbouncer" enum:"driftproof,nats,etcd,postgres,pgbouncer" help:"What to measure."`
	Conns       int           `default:"4000" help:"How many workers there are, each with its own connection."`
	Shards      int           `default:"200000" help:"How many shards have an owner."`
	Seed        uint64        `default:"1" help:"Decides the shards and payloads."`
	From        int           `placeholder:"RATE" help:"Where the search for the highest rate begins, instead of at a system's own."`
	For         time.Duration `default:"30s" help:"Timed part of a full run. With 0s there is no search."`
	Probe       time.Duration `default:"3s" help:"Timed part of a short run."`
	Warmup      time.Duration `default:"1s" help:"Untimed part before each run."`
	LightRate   int           `default:"5000" help:"Events a second that every system is given at first, and while its leader is killed."`
	KillFor     time.Duration `default:"10s" help:"How long the load goes on after the kill."`
	NATSStreams int           `name:"nats-streams" default:"12" help:"How many Raft groups share the shards in NATS."`
	PostgresWAL int           `name:"postgres-wal" default:"2048" help:"MiB of log files that each PostgreSQL server has ready, as after long use."`
	Poolers     int           `default:"8" help:"Processes of PgBouncer."`
	PoolSize    int           `default:"16" help:"Connections from each of them to PostgreSQL."`
	Bin         string        `required:"" type:"existingdir" help:"Folder with driftproof, nats-server and etcd."`
	PostgresBin string        `required:"" help:"Folder with postgres and initdb."`
	Data        string        `required:"" type:"existingdir" help:"Folder for the servers' data, on the disk to measure."`
}

// Validate is called by kong.
func (p *plan) Validate() error {
	const socketsPerWorker, otherFiles = 3, 500
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	switch {
	case p.Conns < 2 || p.Conns > p.Shards:
		return errors.New("--conns must be from 2 to --shards")
	case uint64(p.Conns)*socketsPerWorker+otherFiles > files.Cur:
		return fmt.Errorf("a worker has up to %d sockets, and a process may have only %d open files", socketsPerWorker, files.Cur)
	case p.Probe <= 0 || p.KillFor <= 0 || p.LightRate <= 0 || p.Poolers <= 0 || p.PoolSize <= 0:
		return errors.New("--probe, --kill-for, --light-rate, --poolers and --pool-size must be positive")
	case p.For < 0 || p.Warmup < 0 || p.From < 0:
		return errors.New("--for, --warmup and --from must not be negative")
	case p.NATSStreams < 2:
		return errors.New("--nats-streams must be at least 2, since the hot shard has one to itself")
	}
	return nil
}

// Run goes on after a trial fails, and prints no figures of it.
func (p *plan) Run() (failed error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	debug.SetGCPercent(400)
	for _, sys := range systems {
		if !slices.Contains(p.Systems, sys.name) {
			continue
		}
		if p.From > 0 {
			sys.from = p.From
		}
		syscall.Sync() // this cluster should not wait for the last one's writes
		host, err := describeMachine(p.Data)
		if err != nil {
			return err
		}
		t := trial{System: sys.name, Conns: p.Conns, Seed: p.Seed, Machine: host}
		if err := t.run(ctx, sys, p); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", sys.name, err))
		} else if err := json.NewEncoder(os.Stdout).Encode(t); err != nil {
			return err
		}
	}
	return failed
}
