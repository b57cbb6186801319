// Crowd offers real nodes more workers than they can carry, and prints what becomes of those that they admit.
// It runs three servers and the gateways with TLS on some cores, and the fleet on others. Each worker has a client, a session and a shard of its own.
// It needs Linux and taskset, and uses only the public client, so it also builds in older checkouts.
//
//	go build -o bin/ ./cmd/driftproof ./bench/crowd && bin/crowd -node-cores 0 -fleet-cores 1-4
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

var (
	workers    = flag.Int("workers", 30_000, "how many workers come in all")
	joining    = flag.Int("joining", 400, "how many of them come in a second")
	burstAt    = flag.Duration("burst-at", 0, "if set, all that have not come by this time come within 5 s")
	lease      = flag.Duration("lease", 4*time.Second, "the workers' lease")
	every      = flag.Duration("every", 6*time.Second, "the mean time between two events of a worker")
	length     = flag.Duration("for", 2*time.Minute, "the length of the run")
	killAt     = flag.Duration("kill-at", 0, "if set, the first gateway is killed at this time")
	gateways   = flag.Int("gateways", 2, "how many gateways there are")
	machines   = flag.Int("machines", 12, "how many processes share the workers")
	nodeCores  = flag.String("node-cores", "0", "the cores that all nodes share")
	fleetCores = flag.String("fleet-cores", "1-4", "those of the workers")
	hogs       = flag.Int("hogs", 0, "busy loops on the nodes' cores, which let a smaller fleet fill them")
	port       = flag.Int("port", 7400, "the first door's port")
	row        = flag.Int("row", 5, "the seconds in each row of the output")
	logs       = flag.String("logs", "", "a file for the nodes' logs")
	machine    = flag.Int("machine", -1, "set by the program: the number of this process among the workers'")
	start      = flag.Int64("start", 0, "set by the program: the Unix time at which the first worker comes")
)

func main() {
	if flag.Parse(); *machine >= 0 {
		runMachine()
		return
	}
	c := startCluster()
	defer c.close()
	*start = time.Now().Unix() + 2
	t := &table{seconds: map[int]counts{}}
	var fleet sync.WaitGroup
	for m := range *machines {
		child := c.command(*fleetCores, slices.Concat(os.Args, []string{fmt.Sprint("-machine=", m), fmt.Sprint("-start=", *start)})...)
		child.Stderr, child.Env = os.Stderr, append(c.clientEnv, "GOMAXPROCS=2", "GOGC=200")
		lines := bufio.NewScanner(must(child.StdoutPipe()))
		c.start("fleet", child)
		fleet.Go(func() {
			for lines.Scan() {
				var s second
				check(json.Unmarshal(lines.Bytes(), &s))
				t.add(s)
			}
		})
	}
	if *killAt > 0 {
		time.AfterFunc(time.Until(began().Add(*killAt)), func() { check(c.running["gateways"][0].Process.Kill()) })
	}
	fmt.Println(heading)
	last := int(length.Seconds())
	for at := 0; at <= last; at++ {
		time.Sleep(time.Until(began().Add(time.Duration(at) * time.Second)))
		t.add(second{at - 1, c.sample()})
		if whole := at - 2; whole > 0 && whole%*row == 0 {
			t.printRow(whole-*row, whole)
		}
	}
	fleet.Wait()
	t.printSum(last)
}

func began() time.Time { return time.Unix(*start, 0) }

func output(c *exec.Cmd) string {
	out, err := c.CombinedOutput()
	if err != nil {
		log.Panicf("%v: %v: %s", c.Args, err, out)
	}
	return string(out)
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
