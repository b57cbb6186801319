package operations

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/authority/replica"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage"
)

// patience bounds every wait. It is long, so that a busy machine fails no test.
const patience = 90 * time.Second

const commandEnv = "BE_DRIFTPROOF"

// smallRunsEnv makes a node's runs so small that a test can fill and merge many.
const smallRunsEnv = "SMALL_RUNS"

func TestMain(m *testing.M) {
	if local.IsChild() && os.Getenv(smallRunsEnv) != "" {
		os.Exit(cli.MainWithRuns(os.Args[1:], cli.RunShape{WindowBytes: 256 << 10, FanIn: 3}))
	}
	if cli.RunIfChild(); os.Getenv(commandEnv) != "" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// eventually waits until f returns nil.
func eventually(t *testing.T, f func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := f()
		if err == nil {
			return
		}
		if time.Since(began) > patience {
			t.Fatalf("after %v: %v", patience, err)
		}
	}
}

func contains(text string, wanted ...string) error {
	for _, w := range wanted {
		if !strings.Contains(text, w) {
			return fmt.Errorf("%q is not in:\n%s", w, text)
		}
	}
	return nil
}

// command prepares a run of the driftproof command.
func command(env []string, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env = append(env, commandEnv+"=1")
	if slices.Contains(args, "--witness-dir") && !slices.Contains(args, "--record-dir") { // the default is in the user's home
		cmd.Env = append(cmd.Env, "DRIFTPROOF_NO_RECORD=true")
	}
	return cmd
}

func succeeds(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd.Args[1:], err, out)
	}
	return string(out)
}

func fails(t *testing.T, cmd *exec.Cmd, why ...string) {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err == nil {
		t.Fatalf("%v succeeded:\n%s", cmd.Args[1:], out)
	}
	check(t, contains(string(out), why...))
}

// background runs a program until the test ends.
func background(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	p, err := local.Spawn(cmd)
	check(t, err)
	t.Cleanup(p.Kill)
}

type cluster struct {
	*local.Cluster
	t *testing.T
}

// open founds a cluster, or resumes the one in config.Dir. It starts nothing.
func open(t *testing.T, config local.Config) cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	c, err := local.Open(config)
	check(t, err)
	t.Cleanup(func() { _ = c.Close() }) // the test may have killed nodes, or closed it
	return cluster{c, t}
}

// start runs each node as a process.
func start(t *testing.T, config local.Config) cluster {
	t.Helper()
	c := open(t, config)
	check(t, c.Start(deadline(t)))
	c.healthy()
	return c
}

// startWith runs the servers in this process, which lets their runs be small. It returns what stops them.
func (c cluster) startWith(windowBytes int, options storage.Options) (stop func()) {
	c.t.Helper()
	var node server.Node
	for _, n := range c.Servers {
		node.Cluster, node.Members = c.ID, append(node.Members, n.Member())
	}
	var servers []*server.Server
	stop = func() {
		for _, s := range servers {
			_ = s.Stop()
		}
	}
	c.t.Cleanup(stop)
	for _, n := range c.Servers {
		s, err := server.Start(server.Config{Node: node, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir, Storage: options, Limits: replica.Limits{WindowBytes: windowBytes}})
		check(c.t, err)
		servers = append(servers, s)
	}
	c.healthy()
	return stop
}

func trust(t *testing.T, caFile string) *tls.Config {
	if caFile == "" {
		return nil
	}
	ca, err := os.ReadFile(caFile)
	check(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)
	return config
}

func (c cluster) config() driftproof.Config {
	return driftproof.Config{Addrs: c.Addrs(), Cluster: c.ID, Key: c.Key, TLS: trust(c.t, c.CAFile), Logger: slog.New(slog.DiscardHandler)}
}

func dial(t *testing.T, config driftproof.Config) (client *driftproof.Client) {
	t.Helper()
	eventually(t, func() (err error) {
		client, err = driftproof.Dial(deadline(t), config)
		return err
	})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (c cluster) client() *driftproof.Client { return dial(c.t, c.config()) }

func (c cluster) healthy() (status driftproof.Status) {
	c.t.Helper()
	client := c.client()
	defer client.Close()
	eventually(c.t, func() (err error) {
		if status, err = client.Admin().Status(deadline(c.t)); err == nil && (status.Health != driftproof.Healthy || len(status.Gateways) != len(c.Gateways)) {
			err = fmt.Errorf("the cluster is not healthy: %+v", status)
		}
		return err
	})
	return status
}

func (c cluster) env() []string {
	return []string{"DRIFTPROOF_ADDR=" + strings.Join(c.Addrs(), ","), "DRIFTPROOF_KEY=" + c.Key, "DRIFTPROOF_CA=" + c.CAFile, "DRIFTPROOF_TIMEOUT=1m",
		"DRIFTPROOF_EXPECT_CLUSTER=" + c.ID}
}

func (c cluster) command(args ...string) *exec.Cmd { return command(c.env(), args...) }

func (c cluster) newKey(role driftproof.Role, prefix string) string {
	c.t.Helper()
	_, secret, err := c.client().Admin().CreateKey(deadline(c.t), driftproof.Key{Name: string(role) + prefix, Role: role, Prefix: prefix})
	check(c.t, err)
	return secret
}

// http sends a request such as "GET /livez" to a node. Headers are pairs of name and value.
func (c cluster) http(n *local.Node, request, body string, headers ...string) (code int, text string) {
	c.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	scheme, transport := "http://", &http.Transport{DisableKeepAlives: true}
	if transport.TLSClientConfig = trust(c.t, c.CAFile); c.CAFile != "" {
		scheme = "https://"
	}
	req, err := http.NewRequestWithContext(deadline(c.t), method, scheme+n.Door+path, strings.NewReader(body))
	check(c.t, err)
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Authorization", "Bearer "+c.Key)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := transport.RoundTrip(req)
	check(c.t, err)
	defer resp.Body.Close()
	all, err := io.ReadAll(resp.Body)
	check(c.t, err)
	return resp.StatusCode, string(all)
}

func payload(shard string, seq driftproof.Seq) []byte {
	return fmt.Appendf(nil, "%s#%d %0150d", shard, seq, seq*seq)
}

// put takes a shard, appends so many events, and gives it back. The cursor is the last event's number.
func put(t *testing.T, client *driftproof.Client, shard string, events int) driftproof.Token {
	t.Helper()
	lease, err := client.Acquire(deadline(t), shard)
	check(t, err)
	for range events {
		check(t, lease.Send(deadline(t), fmt.Append(nil, lease.Next()), payload(shard, lease.Next())))
	}
	check(t, lease.Release(deadline(t)))
	return lease.Token()
}

// readAll checks that a stream has exactly the payloads that its numbers call for, and describes it.
func readAll(t *testing.T, client *driftproof.Client, shard string) driftproof.ShardInfo {
	t.Helper()
	info, err := client.Describe(deadline(t), shard)
	check(t, err)
	next := info.First
	for e, err := range client.Read(deadline(t), shard, driftproof.ReadOptions{}) {
		if check(t, err); e.Seq != next || !bytes.Equal(e.Data, payload(shard, next)) {
			t.Fatalf("%s has event %d (%.30q) in the place of %d", shard, e.Seq, e.Data, next)
		}
		next++
	}
	if next != info.Next || next > 1 && string(info.Cursor) != fmt.Sprint(next-1) {
		t.Fatalf("the events of %s end before %d, and it is described as %+v", shard, next, info)
	}
	return info
}

// load is a worker for each shard, which appends as fast as it is answered. Any error fails the test.
type load struct {
	t         *testing.T
	shards    []string
	confirmed []atomic.Uint64
	longest   atomic.Int64 // wait of an append
	stop      func()
}

func (c cluster) load(batch int, shards ...string) *load {
	c.t.Helper()
	l := &load{t: c.t, shards: shards, confirmed: make([]atomic.Uint64, len(shards))}
	var workers sync.WaitGroup
	var stopped atomic.Bool
	l.stop = func() {
		stopped.Store(true)
		workers.Wait()
	}
	c.t.Cleanup(l.stop) // after the clients have closed, which ends appends that wait for a dead cluster
	for i, shard := range shards {
		lease, err := c.client().Acquire(deadline(c.t), shard)
		check(c.t, err)
		workers.Go(func() {
			for !stopped.Load() {
				next, events := lease.Next(), make([][]byte, max(batch/(i+1), 1))
				for j := range events {
					events[j] = payload(shard, next+driftproof.Seq(j))
				}
				last := uint64(next) + uint64(len(events)) - 1
				began := time.Now()
				if seq, err := lease.Append(fmt.Append(nil, last), events...); c.t.Context().Err() != nil {
					return
				} else if err != nil || seq != next {
					c.t.Errorf("the append of %d to %s gave %d, %v", next, shard, seq, err)
					return
				}
				l.confirmed[i].Store(last)
				for wait := int64(time.Since(began)); wait > l.longest.Load(); {
					wait = max(wait, l.longest.Swap(wait))
				}
			}
		})
	}
	return l
}

// tails returns each shard's last confirmed number.
func (l *load) tails() map[string]driftproof.Seq {
	tails := map[string]driftproof.Seq{}
	for i, shard := range l.shards {
		tails[shard] = driftproof.Seq(l.confirmed[i].Load())
	}
	return tails
}

// advance waits until every worker has had so many more events confirmed.
func (l *load) advance(events driftproof.Seq) {
	l.t.Helper()
	before := l.tails()
	eventually(l.t, func() error {
		for shard, tail := range l.tails() {
			if l.t.Failed() {
				l.t.FailNow()
			} else if tail < before[shard]+events {
				return fmt.Errorf("%s has only moved from %d to %d", shard, before[shard], tail)
			}
		}
		return nil
	})
}

// freePort returns the first of a block of ports that nobody else takes during the test.
func freePort(t *testing.T) (port int) {
	_, err := fmt.Sscanf(open(t, local.Config{Servers: 1}).Servers[0].Door, "127.0.0.1:%d", &port)
	check(t, err)
	return port
}
