package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/security"
)

const (
	servers  = 3
	loopback = "127.0.0.1"
	// patience bounds each wait for something that a working system does far sooner.
	patience = time.Minute
	// requestTimeout is long, so that an overloaded peer is not also sent everything twice.
	requestTimeout = 20 * time.Second
	// failoverTimeout takes its place in the run that kills the leader, so that the peers wait no longer than they must.
	failoverTimeout = 250 * time.Millisecond
)

var errFenced = errors.New("the token was refused")

// A system is one of the things compared, with the settings that suit it.
type system struct {
	name, title string
	// from is the rate at which the search begins.
	from int
	// start runs three servers and gives every shard an owner. It leaves stopping them to site.onClose.
	start func(context.Context, *site) (cluster, error)
}

var systems = []system{
	{name: "driftproof", title: "Driftproof", from: 100_000, start: startDriftproof},
	{name: "nats", title: "NATS", from: 2500, start: startNATS},
	{name: "etcd", title: "etcd", from: 2500, start: startEtcd},
	{name: "postgres", title: "PostgreSQL", from: 6300, start: startPostgres},
	{name: "pgbouncer", title: "+ PgBouncer", from: 6300, start: startPooledPostgres},
}

// A cluster is a running system with its connections.
type cluster interface {
	// offer sends the first events without waiting, and says how many it took. Each is later counted
	// in the site's tallies. One goroutine at a time offers on a connection.
	offer(conn int, events []event) int
	// killLeader sends SIGKILL to the server that leads the hot shard, which stays down.
	killLeader(context.Context) error
	// read returns a shard's events, in order.
	read(ctx context.Context, shard uint32) ([][]byte, error)
	// appendStale sends an event under a token that has been replaced. The servers must refuse it,
	// which is errFenced. Nothing is offered afterwards.
	appendStale(context.Context) error
	// stored asks the servers how many of the offered events they hold.
	stored(context.Context) (int64, error)
}

// site is what a cluster is given to run in.
type site struct {
	*workload
	*plan
	dir     string
	tallies tallies
	// fail ends the trial, from any goroutine.
	fail context.CancelCauseFunc
	// beforeKill, if set, readies the connections for the run that kills the leader.
	beforeKill func()
	// hurried is set during it.
	hurried   atomic.Bool
	processes []*local.Process // of a peer, in the order of their starts
	pids      []int
	logs      []string   // the servers' log files
	mu        sync.Mutex // guards cleanups
	cleanups  []func()
}

func (s *site) onClose(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cleanups = append(s.cleanups, f)
}

func (s *site) close() {
	for i := len(s.cleanups) - 1; i >= 0; i-- {
		s.cleanups[i]()
	}
}

// addresses returns a free loopback address for each server's clients, and one for its peers.
func (s *site) addresses() (client, peer []string, err error) {
	port, reservation, err := local.ReservePorts(2 * servers)
	if err != nil {
		return nil, nil, err
	}
	s.onClose(func() { reservation.Close() })
	for i := range servers {
		client = append(client, fmt.Sprint(loopback, ":", port+i))
		peer = append(peer, fmt.Sprint(loopback, ":", port+servers+i))
	}
	return client, peer, nil
}

// certify issues the one certificate that a peer's servers show to clients and to each other. It is of the kind that Driftproof's have.
func (s *site) certify() (security.Files, *tls.Config, error) {
	dir := filepath.Join(s.dir, "tls")
	files := security.FilesIn(dir)
	authority, err := security.NewAuthority(filepath.Join(s.dir, "ca"), "peers", time.Now())
	if err == nil {
		err = authority.Issue(dir, security.Identity{Cluster: "peers"}, []string{loopback}, time.Now(), security.DefaultLifetime)
	}
	if err != nil {
		return files, nil, err
	}
	ca, err := security.ReadCertificate(files.CA)
	if err != nil {
		return files, nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: loopback, MinVersion: tls.VersionTLS13}
	config.RootCAs.AddCert(ca)
	return files, config, nil
}

// timeout bounds one try of a peer's write.
func (s *site) timeout() time.Duration {
	if s.hurried.Load() {
		return failoverTimeout
	}
	return requestTimeout
}

// spawn starts a peer's server. One in Go may use more memory than by default, to collect garbage less often.
func (s *site) spawn(cmd *exec.Cmd) error {
	cmd.Env = append(os.Environ(), "GOGC=400", "HOME="+s.dir)
	log, err := os.Create(filepath.Join(s.dir, fmt.Sprintf("server-%d.log", len(s.pids)+1)))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	process, err := local.Spawn(cmd)
	if err != nil {
		return err
	}
	s.pids, s.logs = append(s.pids, process.PID()), append(s.logs, log.Name())
	s.processes = append(s.processes, process)
	s.onClose(func() { killFamily(process) })
	return nil
}

// killFamily kills a server with its children, as the loss of its machine would.
func killFamily(server *local.Process) {
	pid := server.PID()
	if pid == 0 || server.Signal(syscall.SIGSTOP) != nil {
		return
	}
	for _, member := range family([]int{pid}) {
		if member.PID != pid {
			_ = syscall.Kill(member.PID, syscall.SIGKILL) // it may have ended
		}
	}
	server.Kill()
}

// eachConn calls f for all connections, up to fewConns of them at once.
func (s *site) eachConn(f func(conn int) error) error {
	var group errgroup.Group
	group.SetLimit(fewConns)
	for conn := range s.conns {
		group.Go(func() error { return f(conn) })
	}
	return group.Wait()
}

// retry calls f, with a timeout for each call, until it succeeds or is fenced, or patience runs out.
// Each timeout is a tenth longer than the last, so that the retries cannot keep a system overloaded.
func retry(ctx context.Context, timeout time.Duration, f func(context.Context) error) error {
	for began := now(); ; time.Sleep(20 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := f(attempt)
		cancel()
		timeout += timeout / 10
		switch {
		case err == nil || errors.Is(err, errFenced) || now()-began > patience:
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		}
	}
}
