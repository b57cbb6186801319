package lab

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

type role string

const (
	serverRole  role = "server"
	storageRole role = "storage"
	gatewayRole role = "gateway"
	machineRole role = "machine"
	readersRole role = "readers"
)

var (
	nodeRoles = []role{serverRole, storageRole, gatewayRole}
	allRoles  = []role{serverRole, storageRole, gatewayRole, machineRole, readersRole}
)

func (r role) hasDisk() bool { return r == serverRole || r == storageRole }

// id counts servers and gateways from 1. Storage nodes share the servers' ids, and come after them.
func (r role) id(index int) uint64 {
	if r == storageRole {
		return uint64(local.FirstStorageID + index)
	}
	return uint64(index + 1)
}

// name counts nodes by their ids, and machines from 0, as their workers' labels do.
func (r role) name(index int) string {
	switch {
	case r == readersRole && index == 0:
		return string(r)
	case r == readersRole || r == machineRole:
		return fmt.Sprintf("%s-%d", r, index)
	}
	return fmt.Sprintf("%s-%d", r, r.id(index))
}

// process is a node or a machine, which may be started many times.
type process struct {
	name        string
	role        role
	index, zone int
	door        string   // a node's
	peer, dir   string   // a server's or a storage node's
	args        []string // a node's, for driftproof

	// Every host works these out for every process, from the scenario alone. Only the scheduler uses them.
	member   bool
	set      int // a storage node's, while it is a member
	hitUntil time.Duration

	// host is nil for another host's process, which has none of the rest.
	host     *host
	child    child
	env      []string
	drift    float64 // its clock's rate error when no fault sets one
	clock    *clock.Control
	injector *fault.Control // nil if no fault needs it

	life atomic.Pointer[life] // the latest

	mu      sync.Mutex    // held while a fault is applied or undone
	faults  []*occurrence // in force, oldest first
	retired bool          // it is never to be started again
}

// life is one start of a process.
type life struct {
	*local.Process
	began time.Time
	// doomed is set once its end, however it comes, would be no surprise.
	doomed, paused atomic.Bool
	// syncsFailed is set once a fault has made its syncs fail. It may then end, if it gives that as the cause.
	syncsFailed atomic.Bool
	endedOfSync bool // set before judged is closed
	// judged is closed once it has ended and any crash is noted.
	judged chan struct{}
}

func (p *process) here() bool { return p.host != nil }

func (p *process) id() uint64 { return p.role.id(p.index) }

func (p *process) logFile() string { return filepath.Join(p.host.logs(), p.name+".log") }

// state returns a pid of 0 if the process is not running.
func (p *process) state() (pid int, paused bool) {
	if l := p.life.Load(); l != nil {
		return l.PID(), l.paused.Load()
	}
	return 0, false
}

func (p *process) start() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	h, child, program := p.host, p.child, self
	if p.args != nil && h.Program != "" {
		program = h.Program
	}
	h.cores.mu.Lock()
	cores := h.coresOf(p)
	child.HostCores = cmp.Or(len(h.cores.left(p.role)), runtime.NumCPU())
	h.cores.mu.Unlock()
	if len(cores) < len(h.cores.all) {
		child.Cores, child.Program, program = cores, program, self
	}
	log, err := os.OpenFile(p.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "driftlab: starting %s at %s, true time\n", p.name, time.Now().Format("15:04:05.000"))
	logStart, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	spec, err := json.Marshal(child)
	if err != nil {
		return err
	}
	cmd := exec.Command(program, p.args...)
	cmd.Env = slices.Concat(inheritedEnv(), p.env, []string{childEnv + "=" + string(spec)})
	cmd.Stdout, cmd.Stderr = log, log
	l := &life{began: time.Now(), judged: make(chan struct{})}
	if l.Process, err = local.Spawn(cmd); err != nil {
		return fmt.Errorf("starting %s: %w", p.name, err)
	}
	p.life.Store(l)
	go p.judge(l, logStart)
	return nil
}

// inheritedEnv leaves out the settings and secrets that are meant for another cluster.
func inheritedEnv() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DRIFTPROOF_") })
}

var (
	panicked = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)
	// blamesDisk matches the error with which a node exits, if that is a failed sync.
	blamesDisk = regexp.MustCompile(`(?ms)^driftproof: .*sync .*: input/output error`)
)

// judge waits for a life to end, and reports it if it panicked or was not meant to end.
func (p *process) judge(l *life, logStart int64) {
	defer close(l.judged)
	<-l.Done()
	log, _ := os.ReadFile(p.logFile()) // without it the report is only less helpful
	log = bytes.TrimSpace(log[min(logStart, int64(len(log))):])
	l.endedOfSync = l.syncsFailed.Load() && blamesDisk.Match(log)
	if at := panicked.FindIndex(log); at != nil {
		p.host.crash(fmt.Sprintf("%s panicked, and its log has the rest: %.1500s", p.name, log[at[0]:]))
	} else if !l.doomed.Load() && !l.endedOfSync {
		p.host.crash(endedByItself(p.name, l.Err(), log))
	}
}

// endedByItself describes an end that nobody asked for. The product is not to blame if the injector gave it the error.
func endedByItself(name string, exit error, log []byte) string {
	last := log[bytes.LastIndexByte(log, '\n')+1:]
	if at := bytes.LastIndex(log, []byte("\ndriftproof: ")); at >= 0 { // an error may have several lines
		last = log[at+1:]
	}
	if bytes.Contains(last, []byte(fault.ErrUndoLog.Error())) {
		return fmt.Sprintf(report.NotChecked+"%s ended on a failure of the lab's own (%v): %s", name, exit, last)
	}
	return fmt.Sprintf("%s ended by itself (%v): %s", name, exit, last)
}

// signal sends a signal that is meant to end the process.
func (p *process) signal(sig os.Signal) {
	if l := p.life.Load(); l != nil && l.PID() != 0 {
		l.doomed.Store(true)
		_ = l.Signal(sig) // fails only if it has just ended
	}
}

// kill ends the process, if it runs, and waits for that.
func (p *process) kill() {
	p.signal(os.Kill)
	if l := p.life.Load(); l != nil {
		<-l.judged
	}
}

// retire ends the process for good.
func (p *process) retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.retired = true
	p.kill()
}
