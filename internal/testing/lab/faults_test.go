package lab

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// A script plays a server that exits only once the fault is over.
func TestAnExitAfterFailedSyncsIsJudgedByItsCause(t *testing.T) {
	const ofSync = "driftproof: writing the log: a sync failed: sync log/1.seg: input/output error"
	for name, c := range map[string]struct {
		do      scenario.Action
		words   string
		excused bool
	}{
		"the failed sync": {scenario.FailSync, ofSync, true},
		"something else":  {scenario.FailSync, "driftproof: out of luck", false},
		"another fault":   {scenario.SlowDisk, ofSync, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			cue := filepath.Join(dir, "cue")
			h := &host{Options: Options{Dir: dir, Program: "/bin/sh", Progress: io.Discard}}
			p := &process{name: "server-1", host: h, args: []string{"-c", `until rm "$0" 2>/dev/null; do sleep 0.01; done; echo "$1"; exit 1`, cue, c.words}}
			var journalErr, clockErr error
			h.journal, journalErr = openJournal(dir)
			p.clock, clockErr = clock.CreateControl(filepath.Join(dir, "clock"))
			if err := errors.Join(journalErr, clockErr, os.Mkdir(h.logs(), 0o700), p.start()); err != nil {
				t.Fatal(err)
			}
			defer p.retire()

			first, o := p.life.Load(), &occurrence{Fault: &scenario.Fault{Do: c.do}}
			if err := errors.Join(p.apply(o), p.undo(o), os.WriteFile(cue, nil, 0o600)); err != nil {
				t.Fatal(err)
			}
			<-first.judged
			if excused := h.crashed() == nil; excused != c.excused {
				t.Fatalf("the exit was judged as %v", h.crashed())
			}
			for end := time.Now().Add(time.Minute); c.excused && p.life.Load() == first; time.Sleep(time.Millisecond) {
				if time.Now().After(end) {
					t.Fatal("the server was not started again")
				}
			}
		})
	}
}
