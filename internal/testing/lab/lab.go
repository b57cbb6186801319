// Package lab runs a scenario with real processes.
//
// A run has hosts, and each host starts its own processes, applies the faults that fall on them and
// leaves a record. Merging the records gives the report. A run on one machine is the case of one
// host, which may choose the ports and the start time by itself.
package lab

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// ReportFile is the name under which the report of a failed run is kept, with the whole text of its violations.
const ReportFile = "report.json"

// Options say how to run the processes of one host.
type Options struct {
	// Dir is where data and logs go.
	Dir string
	// Program is a driftproof binary to run the nodes with. By default this program runs them itself.
	Program string
	// Profiles is a folder for each process's CPU and heap profiles of the timed part. Empty: none.
	Profiles string
	// Progress gets a line for each step and fault, and one every few seconds.
	Progress io.Writer
}

// RunOptions are the Options of Run, which makes a folder of its own below Dir.
type RunOptions struct {
	Options
	// TLS turns on TLS and keys.
	TLS bool
	// Keep keeps that folder. Otherwise it is deleted, but for the logs and the report of a run that failed.
	Keep bool
}

// Run runs a scenario on this machine. The program must have called RunIfChild. An error means that
// there was no run to judge.
func Run(ctx context.Context, s *scenario.Scenario, o RunOptions) (r *report.Report, err error) {
	parent := cmp.Or(o.Dir, diskTempDir())
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	}
	if o.Dir, err = os.MkdirTemp(parent, "driftlab-"); err != nil {
		return nil, err
	}
	h, err := newHost(s, o.Options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(o.Dir))
	}
	defer func() {
		failed := ctx.Err() == nil && (err != nil || r.ExitCode() != 0)
		err = errors.Join(err, h.tidy(o.Keep, failed, r))
	}()
	if err := h.layOutHere(ctx, o.TLS); err != nil {
		return nil, err
	}
	if err := h.run(ctx); err != nil {
		return nil, err
	}
	h.say("reading everything back")
	if r, err = merge(ctx, s, MergeOptions{Records: []string{h.record}}, h.access, h.trail); r == nil || ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	} else if err != nil {
		r.Violations = append(r.Violations, fmt.Sprintf(report.NotChecked+"the history: %v; %s", err, h.diagnose(ctx)))
	}
	// A node keeps a reserve for itself, but cannot where others, and the undo logs of the faults, use the same disk.
	if free, err := disk.Dir(h.data()).Free(); err == nil && free < monitor.Reserve && r.ExitCode() == 1 {
		r.Violations = append(r.Violations, fmt.Sprintf(report.NotChecked+"the disk that all nodes share is full, with %d MiB free: choose a larger one with --dir", free>>20))
	}
	h.killAll(h.processes)
	for _, crash := range h.allCrashes() {
		if !slices.Contains(r.Violations, crash) {
			r.Violations = append(r.Violations, crash)
		}
	}
	return r, nil
}

// diagnose returns what a cluster that is stuck says of itself. It ends the nodes so that their
// logs show their goroutines.
func (h *host) diagnose(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	status, err := h.client.Admin().Status(ctx)
	for _, p := range h.own(nodeRoles...) {
		if l := p.life.Load(); l != nil {
			p.signal(syscall.SIGQUIT)
			select {
			case <-l.judged:
			case <-time.After(time.Second):
			}
		}
	}
	if err != nil {
		return "the cluster gives no status: " + err.Error()
	}
	return strings.Join(append([]string{"the cluster is " + string(status.Health)}, status.Reasons...), "; ")
}

// tidy ends a run on one machine, and deletes what is not worth keeping.
func (h *host) tidy(keep, failed bool, r *report.Report) error {
	h.killAll(h.processes)
	var errs []error
	if !keep { // first, since the rest needs room on a disk that may be full
		errs = append(errs, os.RemoveAll(h.data()))
	}
	if r != nil && (keep || failed) {
		var text bytes.Buffer
		errs = append(errs, r.WriteJSON(&text), os.WriteFile(filepath.Join(h.logs(), ReportFile), text.Bytes(), 0o600))
	}
	if keep || failed && r != nil && (len(r.Violations) > 0 || r.HealthyLeasesLost > 0) {
		errs = append(errs, os.CopyFS(filepath.Join(h.Dir, "record"), os.DirFS(h.record)))
	}
	errs = append(errs, h.close())
	switch {
	case keep:
		h.say("data, logs and the record are in %s", h.Dir)
	case failed:
		h.say("logs are in %s", h.logs())
	default:
		errs = append(errs, os.RemoveAll(h.Dir))
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("cleaning up: %w", err)
	}
	return nil
}
