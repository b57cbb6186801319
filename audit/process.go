//go:build linux

package main

import (
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// process is a server, gateway, worker or reader that a run starts, and may start again. Only one goroutine
// at a time starts or stops it.
type process struct {
	name string
	argv []string
	// A node has a host and a config file, and a server an id too.
	host, config string
	id           int
	// clock is its control file, and log is where its output goes.
	clock, log string
	rec        *recorder

	// running is nil while there is no process.
	running  atomic.Pointer[os.Process]
	stopping atomic.Bool
	exited   chan struct{}
}

func (p *process) door() string { return p.host + ":27400" }

func (p *process) isRunning() bool { return p.running.Load() != nil }

func (p *process) start() {
	output, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	defer output.Close()
	cmd := command(append(os.Environ(), "DRIFTPROOF_CLOCK="+p.clock, "XDG_STATE_HOME="+filepath.Join(filepath.Dir(p.clock), "..", "state")), p.argv[0], p.argv[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	if err := cmd.Start(); err != nil {
		log.Fatal(err)
	}
	p.stopping.Store(false)
	p.running.Store(cmd.Process)
	p.exited = make(chan struct{})
	go func() {
		err := cmd.Wait()
		p.rec.probe("no-crash", p.stopping.Load(), "%s ended by itself (%v): see %s", p.name, err, p.log)
		p.running.Store(nil)
		close(p.exited)
	}()
}

func (p *process) signal(signal syscall.Signal) {
	if running := p.running.Load(); running != nil {
		_ = running.Signal(signal) // it may just have ended
	}
}

// stop sends a signal, and waits until the process has ended.
func (p *process) stop(signal syscall.Signal) {
	if p.exited == nil {
		return
	}
	p.stopping.Store(true)
	p.signal(signal)
	select {
	case <-p.exited:
	case <-time.After(patience):
		p.rec.probe("progress", false, "%s outlived the signal %q by %v: see its stacks in %s", p.name, signal, patience, p.log)
		p.stop(syscall.SIGQUIT)
	}
}

func names(processes ...*process) []string {
	var all []string
	for _, p := range processes {
		all = append(all, p.name)
	}
	return all
}

func ids(servers []*process) []int {
	var all []int
	for _, p := range servers {
		all = append(all, p.id)
	}
	return all
}

// stop stops processes at the same moment.
func stop(signal syscall.Signal, processes ...*process) {
	var group sync.WaitGroup
	for _, p := range processes {
		group.Go(func() { p.stop(signal) })
	}
	group.Wait()
}

func start(processes ...*process) {
	for _, p := range processes {
		p.start()
	}
}
