// Package conformance holds the clients of all languages to the same rules. README.md describes its drivers.
package conformance

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

type command struct {
	ID       int            `json:"id"`
	Op       string         `json:"op"`
	Shard    string         `json:"shard"`
	Wait     bool           `json:"wait"`
	Cursor   string         `json:"cursor"`
	Events   []string       `json:"events,omitempty"`
	From     driftproof.Seq `json:"from"`
	Mark     string         `json:"mark"`
	Subject  string         `json:"subject"`
	SinceMs  int64          `json:"since_ms"`
	Prefix   string         `json:"prefix"`
	Position []byte         `json:"position,omitempty"`
	Own      bool           `json:"own"`
	EventMs  int64          `json:"event_ms"`
	StepMs   int64          `json:"step_ms"`
	Pool     string         `json:"pool"`
	Items    int            `json:"items"`
	Size     int            `json:"size"`
	Shift    int            `json:"shift"`
	LingerMs int64          `json:"linger_ms"`
	Fail     int64          `json:"fail"`
}

type reply struct {
	ID       int              `json:"id"`
	Error    string           `json:"error"`
	Message  string           `json:"message"`
	Outcome  string           `json:"outcome"`
	Stored   string           `json:"stored"`
	Token    driftproof.Token `json:"token"`
	Seq      driftproof.Seq   `json:"seq"`
	Next     driftproof.Seq   `json:"next"`
	Cursor   string           `json:"cursor"`
	Held     bool             `json:"held"`
	Events   []string         `json:"events"`
	Position []byte           `json:"position"`
	Mark     string           `json:"mark"`
	Missed   []string         `json:"missed"`
	CaughtUp bool             `json:"caught_up"`
}

// driver is a running driver, with a network of its own.
type driver struct {
	*local.Process
	*network
	world *world
	in    io.Writer
	log   string // the file

	mu        sync.Mutex
	replies   []chan reply // by id, from 1
	confirmed []reply      // what its handlers were told is stored
}

// driver starts one. The variables replace those that lead to the cluster.
func (w *world) driver(lease time.Duration, env ...string) *driver {
	d := &driver{world: w, network: newNetwork(w.T, w.cluster.Servers())}
	log, err := os.Create(filepath.Join(w.TempDir(), "log"))
	w.must(err)
	defer log.Close()
	d.log = log.Name()
	cmd := exec.Command(w.program[0], w.program[1:]...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DRIFTPROOF_") })
	cmd.Env = append(cmd.Env, fmt.Sprint("DRIVER_LEASE_MS=", lease.Milliseconds()), "DRIFTPROOF_ADDR="+strings.Join(d.addrs, ","),
		"DRIFTPROOF_EXPECT_CLUSTER="+w.client.Cluster(), "DRIFTPROOF_CA="+w.cluster.CAFile(), "DRIFTPROOF_KEY="+w.cluster.Config().Key)
	cmd.Env = append(cmd.Env, env...)
	d.in, err = cmd.StdinPipe()
	w.must(err)
	out, outEnd, err := os.Pipe()
	w.must(err)
	defer outEnd.Close()
	cmd.Stdout, cmd.Stderr = outEnd, log
	d.Process, err = local.Spawn(cmd)
	w.must(err)
	go d.listen(out)
	w.Cleanup(func() {
		if d.Kill(); w.Failed() {
			text, _ := os.ReadFile(log.Name())
			w.Logf("a driver's log ends with:\n%s", text[max(len(text)-4000, 0):])
		}
	})
	return d
}

func (d *driver) listen(out io.ReadCloser) {
	defer out.Close()
	for in := json.NewDecoder(out); ; {
		var r reply
		if in.Decode(&r) != nil {
			return
		}
		d.mu.Lock()
		if r.ID == 0 {
			d.confirmed = append(d.confirmed, r)
		} else {
			d.replies[r.ID-1] <- r
		}
		d.mu.Unlock()
	}
}

// call is a command that may not have been answered yet.
type call struct {
	driver  *driver
	op      string
	replied chan reply
}

func (d *driver) start(c command) call {
	replied := make(chan reply, 1)
	d.mu.Lock()
	d.replies = append(d.replies, replied)
	c.ID = len(d.replies)
	d.mu.Unlock()
	d.world.must(json.NewEncoder(d.in).Encode(c))
	return call{d, c.Op, replied}
}

// outcome waits for the reply.
func (c call) outcome() (r reply) {
	w := c.driver.world
	w.Helper()
	select {
	case r = <-c.replied:
	case <-c.driver.Done():
		w.Fatalf("the driver ended during %s: %v", c.op, c.driver.Err())
	case <-w.ctx.Done():
		w.Fatalf("%s was never answered", c.op)
	}
	return r
}

// fails waits for the reply, which must be a failure of that kind and outcome, as in "lost not_stored".
func (c call) fails(want string) reply {
	w := c.driver.world
	w.Helper()
	r := c.outcome()
	if got := strings.TrimSpace(r.Error + " " + r.Outcome); got != want {
		w.Fatalf("%s gave the failure %q, not %q: %s", c.op, got, want, r.Message)
	}
	return r
}

func (c call) succeeds() reply {
	c.driver.world.Helper()
	return c.fails("")
}

func (d *driver) do(c command) reply {
	d.world.Helper()
	return d.start(c).succeeds()
}

func (d *driver) acquire(shard string) reply {
	d.world.Helper()
	return d.do(command{Op: "acquire", Shard: shard, Wait: true})
}

func (d *driver) append(shard, cursor string, events ...string) call {
	return d.start(command{Op: "append", Shard: shard, Cursor: cursor, Events: events})
}

func (d *driver) holds(shard string) bool {
	d.world.Helper()
	return d.do(command{Op: "held", Shard: shard}).Held
}

func (d *driver) stepClock(by time.Duration) { d.do(command{Op: "clock", StepMs: by.Milliseconds()}) }

func (d *driver) confirmations() []reply {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.confirmed)
}
