package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/local"
)

const (
	servers = 3
	// patience bounds each wait for something that a working system does far sooner.
	patience = time.Minute
	// requestTimeout is long, so that an overloaded peer is not also sent everything twice.
	requestTimeout = 20 * time.Second
)

var errFenced = errors.New("the token was refused")

// A system is one of the things compared, with the settings that suit it.
type system struct {
	name string
	// conns are the connection counts to try, each on a fresh cluster. The quick plan tries the first.
	conns []int
	// window is how many events the closed loop keeps unacknowledged.
	window int
	// start runs three servers and gives every shard an owner. It leaves stopping them to site.onClose.
	start func(context.Context, *site) (cluster, error)
}

var systems = []system{
	{name: "driftproof", conns: []int{16, 8}, window: 65536, start: startDriftproof},
	{name: "nats", conns: []int{12, 45}, window: 65536, start: startNATS},
	{name: "etcd", conns: []int{8, 64}, window: 8192, start: startEtcd},
}

// A cluster is a running system with its connections.
type cluster interface {
	// offer sends the first events without waiting, and says how many it took. Each is later counted
	// in the site's tallies. One goroutine at a time offers on a connection.
	offer(conn int, events []event) int
	// appendStale sends an event under a token that has been replaced. The servers must refuse it,
	// which is errFenced. Nothing is offered afterwards.
	appendStale(context.Context) error
	// stored asks the servers how many of the offered events they hold.
	stored(context.Context) (int64, error)
}

// site is what a cluster is given to run in.
type site struct {
	*workload
	bin, dir string
	tallies  tallies
	// fail ends the trial, from any goroutine.
	fail     context.CancelCauseFunc
	pids     []int
	logs     []string // the servers' log files
	cleanups []func()
}

func (s *site) onClose(f func()) { s.cleanups = append(s.cleanups, f) }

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
		client = append(client, fmt.Sprint("127.0.0.1:", port+i))
		peer = append(peer, fmt.Sprint("127.0.0.1:", port+servers+i))
	}
	return client, peer, nil
}

// spawn starts a peer's server, which may use more memory than by default to collect garbage less often.
func (s *site) spawn(program string, args ...string) error {
	cmd := exec.Command(filepath.Join(s.bin, program), args...)
	cmd.Env = append(os.Environ(), "GOGC=400")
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
	s.onClose(process.Kill)
	return nil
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
func retry(ctx context.Context, timeout time.Duration, f func(context.Context) error) error {
	for began := now(); ; time.Sleep(20 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := f(attempt)
		cancel()
		switch {
		case err == nil || errors.Is(err, errFenced) || now()-began > patience:
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		}
	}
}
