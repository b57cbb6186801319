// Command languages gives the clients of all four languages the same load, one after another, each on a new cluster with TLS.
// Every worker has a client of its own and one shard, and a few workers are far busier than the rest. It reports what an event
// costs the gateways and the workers, and how long events wait from when they were due. Each worker checks the number
// of each event, and all streams are read back. It needs Linux.
//
//	. .ci/java.sh && . .ci/python.sh && . .ci/typescript.sh
//	go run ./bench/languages                          # go go-tcp java java-tcp python typescript
//	go run ./bench/languages -faults java             # also the longest wait while one gateway after another fails
//	go run ./bench/languages -kills 10m java          # also whether leases outlast kills of gateways and the leader
//	go run ./bench/languages -catch-up 500000 go java # how fast a new process reads a stream, and a feed
//	go run ./bench/languages -flood 200 java          # one worker, in any language but Go, appends as fast as it can
//
// go-tcp and java-tcp are those clients where UDP is blocked. A process's Java workers all start together, which takes
// up to 90 ms of CPU for each. On few cores, JAVA_TOOL_OPTIONS=-DatOnce=4 has them take turns.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

var (
	processes = flag.Int("processes", 12, "processes of workers")
	each      = flag.Int("each", 20, "workers in a process")
	rate      = flag.Float64("rate", 12.5, "events a second of the average worker")
	gateways  = flag.Int("gateways", 1, "gateways, of which -faults and -kills use four at least")
	warmUp    = flag.Duration("warm-up", 10*time.Second, "how long the load runs before it is measured")
	duration  = flag.Duration("for", 10*time.Second, "how long it is measured")
	faults    = flag.Bool("faults", false, "make one gateway after another fail; the means for that make gateways slower")
	kills     = flag.Duration("kills", 0, "then kill gateways and the leader in turn for so long")
	catchUp   = flag.Int("catch-up", 0, "time reading so many events instead")
	flood     = flag.Int("flood", 0, "time one worker at its highest rate instead, with events of this size")
	program   = flag.String("program", "", "the driftproof command that runs the nodes, if not this program")
)

// commands start the workers of each language. Each takes "fleet" and the rates of its workers, or "read" or "feed" and a name.
var commands = map[string][]string{
	"go":         {os.Args[0], goWorkerArg, "udp"},
	"go-tcp":     {os.Args[0], goWorkerArg, "tcp"},
	"java":       {"java", "-cp", os.ExpandEnv("$JAVA_PROGRAMS/lib/*:$JAVA_PROGRAMS/test-classes"), "Workers"},
	"java-tcp":   {"java", "-Dtcp=true", "-cp", os.ExpandEnv("$JAVA_PROGRAMS/lib/*:$JAVA_PROGRAMS/test-classes"), "Workers"},
	"python":     {"python3", "bench/languages/workers.py"},
	"typescript": {"node", "bench/languages/workers.mjs"},
}

func main() {
	cli.RunIfChild()
	if len(os.Args) > 4 && os.Args[1] == goWorkerArg {
		if err := goWorker(context.Background(), os.Args[2] == "udp", os.Args[3], os.Args[4:]); err != nil {
			log.Fatal(err)
		}
		return
	}
	flag.Parse()
	languages := flag.Args()
	if len(languages) == 0 {
		languages = []string{"go", "go-tcp", "java", "java-tcp", "python", "typescript"}
	}
	for _, language := range languages {
		if commands[language] == nil {
			log.Fatalf("%q is none of go, go-tcp, java, java-tcp, python and typescript", language)
		}
		if err := run(context.Background(), language); err != nil {
			log.Fatalf("%s: %v", language, err)
		}
	}
}

// A trial is one language's turn.
type trial struct {
	language string
	cluster  *local.Cluster
	controls []*fault.Control // of each gateway, with -faults
	client   *driftproof.Client
}

func run(ctx context.Context, language string) error {
	dir, err := os.MkdirTemp("", "languages")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	config, t := local.Config{Dir: dir, Gateways: *gateways, Secure: true, Program: *program}, trial{language: language}
	if *faults || *kills > 0 {
		config.Gateways = max(config.Gateways, 4)
	}
	if t.cluster, err = local.Open(config); err != nil {
		return err
	}
	defer t.cluster.Close()
	for i := 0; *faults && i < config.Gateways; i++ {
		path := filepath.Join(dir, fmt.Sprint("faults-", i))
		control, err := fault.CreateControl(path, fault.Options{})
		if err != nil {
			return err
		}
		defer control.Close()
		t.cluster.Gateways[i].Env, t.controls = []string{fault.Env + "=" + path}, append(t.controls, control)
	}
	if err := t.cluster.Start(ctx); err != nil {
		return err
	}
	if t.client, err = driftproof.Dial(ctx, driftproof.Config{Addrs: t.cluster.Addrs(), CAFile: t.cluster.CAFile, Key: t.cluster.Key, IgnoreEnv: true}); err != nil {
		return err
	}
	defer t.client.Close()
	switch {
	case *flood > 0:
		cmd := t.command(ctx, "flood", strconv.Itoa(*flood))
		cmd.Stdout = os.Stdout
		return cmd.Run()
	case *catchUp > 0:
		return t.catchUp(ctx)
	}
	return t.runFleet(ctx)
}

func (t *trial) command(ctx context.Context, args ...string) *exec.Cmd {
	line := commands[t.language]
	cmd := exec.CommandContext(ctx, line[0], append(line[1:len(line):len(line)], args...)...)
	var doors []string
	for _, gateway := range t.cluster.Gateways {
		doors = append(doors, gateway.Door)
	}
	cmd.Env = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(doors, ","), "DRIFTPROOF_CA="+t.cluster.CAFile, "DRIFTPROOF_KEY="+t.cluster.Key)
	cmd.Stderr = os.Stderr
	return cmd
}

func sleep(ctx context.Context, d time.Duration) {
	_ = clock.Sleep(ctx, clock.System{}, d) // nothing ends ctx meanwhile
}
