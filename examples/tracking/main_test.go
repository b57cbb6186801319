package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
)

const childEnv = "TRACKING_CHILD"

func TestMain(m *testing.M) {
	if cli.RunIfChild(); os.Getenv(childEnv) == "" {
		m.Run()
	} else if os.Getenv(childEnv) == "cli" {
		os.Exit(cli.Main(os.Args[1:]))
	} else if err := run(driftproof.Config{Lease: time.Second}, os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

// scanOf returns line n of a scanner's log. Each scanner stands in one of 8 depots by turns, and every fifth parcel leaves for another.
func scanOf(scanner, n int) scan {
	s := scan{Parcel: fmt.Sprint("p", n/3), Depot: fmt.Sprint("depot-", n%8), Note: fmt.Sprint(scanner, " ", n)}
	if n%5 == 0 {
		s.To = fmt.Sprint("depot-", (n+3)%8)
	}
	return s
}

type trial struct {
	*testing.T
	ctx     context.Context
	cluster *local.Cluster
	client  *driftproof.Client

	mu sync.Mutex
	// The scanners' logs have so many lines, and grow as they are read until they have ended.
	lines int
	ended bool
}

// has reports whether the logs have a line, and whether it is new.
func (t *trial) has(line int) (has, isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isNew = line > t.lines && !t.ended; isNew {
		t.lines = line
	}
	return line <= t.lines, isNew
}

func (t *trial) check(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t *trial) start(cmd *exec.Cmd) *local.Process {
	cmd.Env, cmd.Stderr = []string{childEnv + "=1", "DRIFTPROOF_ADDR=" + strings.Join(t.cluster.Addrs(), ","), "DRIFTPROOF_EXPECT_CLUSTER=" + t.cluster.ID}, t.Output()
	p, err := local.Spawn(cmd)
	t.check(err)
	t.Cleanup(p.Kill)
	return p
}

func (t *trial) startWorker() *local.Process { return t.start(exec.Command(os.Args[0], "work")) }

// startScanner gives a new process the scanner's log from its first line, and then goes on writing it.
func (t *trial) startScanner(scanner int) *local.Process {
	cmd := exec.Command(os.Args[0], "scan", fmt.Sprint("log-", scanner))
	input, err := cmd.StdinPipe()
	t.check(err)
	go func() {
		defer input.Close()
		for n, lines := 1, json.NewEncoder(input); ; n++ {
			if has, isNew := t.has(n); !has || lines.Encode(scanOf(scanner, n)) != nil {
				return
			} else if isNew && n%4 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	return t.start(cmd)
}

func (t *trial) await(what string, reached func() bool) {
	t.Helper()
	for ; !reached(); time.Sleep(10 * time.Millisecond) {
		if t.ctx.Err() != nil {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (t *trial) describe(format string, index int) driftproof.ShardInfo {
	info, err := t.client.Describe(t.ctx, fmt.Sprintf(format, index))
	t.check(err)
	return info
}

// awaitScans waits until each block has stored scans that are published from now on.
func (t *trial) awaitScans() {
	t.Helper()
	for block := range 2 {
		due := t.describe(inbox+"/%d", block).Next + 20
		t.await("new scans are stored", func() bool {
			var cursor driftproof.Seq
			_, _ = fmt.Sscan(string(t.describe(pool+"/block/%d", block).Cursor), &cursor) // at first there is none
			return cursor >= due
		})
	}
}

func (t *trial) leader() (leader *local.Node) {
	t.await("there is a leader", func() bool {
		status, _ := t.client.Admin().Status(t.ctx)
		for _, n := range t.cluster.Servers {
			if n.ID == status.Leader {
				leader = n
			}
		}
		return leader != nil && status.Health == driftproof.Healthy
	})
	return leader
}

func TestEachScanIsStoredOnceAndInOrderWhileEverythingFails(test *testing.T) {
	ctx, cancel := context.WithTimeout(test.Context(), 3*time.Minute)
	defer cancel()
	t := &trial{T: test, ctx: ctx}
	var err error
	t.cluster, err = local.Open(local.Config{Dir: t.TempDir()})
	t.check(err)
	defer t.cluster.Close()
	t.check(t.cluster.Start(ctx))
	t.client, err = driftproof.Dial(ctx, driftproof.Config{Addrs: t.cluster.Addrs(), Cluster: t.cluster.ID})
	t.check(err)
	defer t.client.Close()
	t.check(t.client.Admin().PutInbox(ctx, driftproof.Inbox{Name: inbox, Partitions: 2}))
	t.check(t.client.Admin().PutPool(ctx, driftproof.Pool{Name: pool, Shards: 8, Partitions: 2}))

	scanners := []*local.Process{t.startScanner(0), t.startScanner(1)}
	paused := []interface{ Signal(os.Signal) error }{t.startWorker(), scanners[0], t.leader()}
	t.awaitScans()
	for _, p := range paused {
		t.check(p.Signal(syscall.SIGSTOP))
	}
	worker := t.startWorker()
	scanners = append(scanners, t.startScanner(0)) // beside the paused one, which then publishes the same log
	t.awaitScans()
	worker.Kill()
	for _, p := range paused {
		t.check(p.Signal(syscall.SIGCONT))
	}
	t.leader().Kill()
	scanners[1].Kill()
	scanners[1] = t.startScanner(1)
	t.awaitScans()

	t.mu.Lock()
	t.ended = true
	t.mu.Unlock()
	for _, p := range scanners {
		select {
		case <-p.Done():
			t.check(p.Err())
		case <-ctx.Done():
			t.Fatal("a scanner has not ended")
		}
	}
	t.checkShards(t.lines)
	t.checkPage()
}

// checkShards follows the depots' shards until they have every scan and every notice, each of which must be the next of its kind.
func (t *trial) checkShards(lines int) {
	due := map[string][]string{} // by scanner, kind and depot
	left := 0
	for scanner := range 2 {
		for n := 1; n <= lines; n++ {
			s := scanOf(scanner, n)
			key := fmt.Sprint(scanner, false, s.Depot)
			due[key], left = append(due[key], s.Note), left+1
			if key = fmt.Sprint(scanner, true, s.To); s.To != "" {
				due[key], left = append(due[key], s.Note), left+1
			}
		}
	}
	t.Logf("checking %d events", left)
	shards := map[string]string{}
	for page, err := range t.client.Feed(t.ctx, driftproof.FeedOptions{Prefix: pool, Follow: true}) {
		t.check(err)
		for _, e := range page.Events {
			var s scan
			if t.check(json.Unmarshal(e.Data, &s)); e.Subject == "" {
				continue // a notice on its way out
			}
			note, isNotice := strings.CutPrefix(s.Note, "expected after: ")
			key := fmt.Sprint(int(note[0]-'0'), isNotice, s.Depot)
			if before, known := shards[s.Depot]; len(due[key]) == 0 || due[key][0] != note || e.Subject != s.Parcel || known && before != e.Shard {
				t.Fatalf("number %d of %s is %s, where %q was due in %s", e.Seq, e.Shard, e.Data, due[key][:min(len(due[key]), 1)], before)
			}
			due[key], shards[s.Depot], left = due[key][1:], e.Shard, left-1
		}
		if left == 0 && page.CaughtUp {
			break
		}
	}
	if published, want := t.describe(inbox+"/%d", 0).Next+t.describe(inbox+"/%d", 1).Next-2, 2*(lines+lines/5); int(published) != want {
		t.Errorf("the inbox has %d events, want %d", published, want)
	}
}

func (t *trial) checkPage() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.SetPathValue("id", "p1")
		showParcel(t.client, w, r.WithContext(t.ctx))
	}))
	t.Cleanup(server.Close)
	resp, err := server.Client().Get(server.URL)
	t.check(err)
	defer resp.Body.Close()
	lines := bufio.NewScanner(resp.Body)
	for range 2 * 4 { // each scanner's lines 3 to 5, and the notice after the last
		if !lines.Scan() || !strings.Contains(lines.Text(), `"parcel":"p1"`) {
			t.Fatalf("the page of p1 has the line %q: %v", lines.Text(), lines.Err())
		}
	}
}
