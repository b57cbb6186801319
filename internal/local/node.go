package local

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	childEnv  = "DRIFTPROOF_CHILD"
	pollEvery = 5 * time.Millisecond
	logTail   = 2 << 10
)

// IsChild reports whether Node.Start started this process.
func IsChild() bool { return os.Getenv(childEnv) != "" }

// ExitWithParent makes a process that Node.Start started end when its parent does, on any system.
// The parent holds the other end of its standard input.
func ExitWithParent() {
	if IsChild() {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			os.Exit(1)
		}()
	}
}

type kind int

const (
	serverKind kind = iota
	storageKind
	gatewayKind
)

func (k kind) times(n int) []kind { return slices.Repeat([]kind{k}, n) }

// Node is a server, a storage node or a gateway, which can be started many times. Its methods are those of its latest Process.
type Node struct {
	// Name is such as "server-1", "storage-101" or "gateway-1".
	Name string
	// ID, Peer, Dir and WitnessDir are unset for a gateway. A storage node's Door serves only metrics and probes.
	ID              uint64
	Door, Peer      string
	Dir, WitnessDir string
	LogFile         string
	// Env and Args are added at each Start.
	Env, Args []string
	// Program, if set, takes the place of the cluster's at the next Start.
	Program string

	kind    kind
	cluster *Cluster
	process atomic.Pointer[Process]
}

// Member returns a server's entry in the membership.
func (n *Node) Member() *pb.Member { return &pb.Member{Id: n.ID, PeerAddr: n.Peer, DoorAddr: n.Door} }

// Command returns the command line that runs the node.
func (n *Node) Command() []string {
	c := n.cluster
	program := cmp.Or(n.Program, c.config.Program)
	args := []string{program, "gateway", "--listen", n.Door}
	switch n.kind {
	case storageKind:
		args = []string{program, "storage", "--id", strconv.FormatUint(n.ID, 10), "--dir", n.Dir, "--peer-addr", n.Peer, "--listen", n.Door}
	case serverKind:
		args = []string{program, "server", "--id", strconv.FormatUint(n.ID, 10), "--dir", n.Dir, "--witness-dir", n.WitnessDir}
	}
	args = append(args, "--cluster", c.ID)
	for _, m := range c.members() {
		args = append(args, "--member", fmt.Sprintf("%d=%s,%s", m.Id, m.PeerAddr, m.DoorAddr))
	}
	if c.CAFile != "" {
		files := security.FilesIn(c.tlsDir(n.Name))
		args = append(args, "--tls-cert", files.Cert, "--tls-key", files.Key, "--tls-ca", files.CA)
	}
	return append(args, n.Args...)
}

// Start runs the node and waits until its door listens. Its output is added to LogFile.
func (n *Node) Start(ctx context.Context) error {
	if n.PID() != 0 {
		return fmt.Errorf("%s is already running", n.Name)
	}
	if err := checkFree(n.Door, n.Peer); err != nil {
		return fmt.Errorf("%s cannot start: %w", n.Name, err)
	}
	log, err := os.OpenFile(n.LogFile, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	logStart, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	args := n.Command()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = slices.Concat(inheritedEnv(), []string{childEnv + "=1", "DRIFTPROOF_RECORD_DIR=" + n.cluster.RecordDir()}, n.Env)
	cmd.Stdout, cmd.Stderr = log, log
	if _, err := cmd.StdinPipe(); err != nil { // for ExitWithParent; cmd keeps it open
		return err
	}
	p, err := Spawn(cmd)
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.process.Store(p)
	for {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Door); err == nil {
			return conn.Close()
		}
		if p.PID() == 0 {
			output, _ := io.ReadAll(io.NewSectionReader(log, logStart, 1<<20))
			return fmt.Errorf("%s ended as it started (%v):\n%s", n.Name, cmd.ProcessState, strings.TrimSpace(string(output[max(0, len(output)-logTail):])))
		}
		if err := clock.Sleep(ctx, clock.System{}, pollEvery); err != nil {
			return fmt.Errorf("waiting for %s to listen: %w", n.Name, err)
		}
	}
}

// inheritedEnv leaves out the settings and secrets that are meant for the parent or for another
// cluster. A false clock is passed on.
func inheritedEnv() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "DRIFTPROOF_") && !strings.HasPrefix(v, clock.EnvVar+"=")
	})
}

// Signal is Process.Signal.
func (n *Node) Signal(sig os.Signal) error { return n.process.Load().Signal(sig) }

// Kill is Process.Kill.
func (n *Node) Kill() { n.process.Load().Kill() }

// Stop is Process.Stop.
func (n *Node) Stop() error { return n.process.Load().Stop() }

// PID is Process.PID.
func (n *Node) PID() int { return n.process.Load().PID() }

// Done is Process.Done.
func (n *Node) Done() <-chan struct{} { return n.process.Load().Done() }

// Err is Process.Err.
func (n *Node) Err() error { return n.process.Load().Err() }

// RecordDir returns the folder that has all the servers' records.
func (c *Cluster) RecordDir() string { return filepath.Join(c.config.Dir, "records") }
