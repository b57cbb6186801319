package lab

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func TestMain(m *testing.M) {
	RunIfChild()
	os.Exit(m.Run())
}

func load(t *testing.T, path string, overrides ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(filepath.Join("../../../scenarios", path), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// wantSafe judges everything but speed, and that the run was not an empty one.
func wantSafe(t *testing.T, r *report.Report, faults int) {
	t.Helper()
	_ = r.WriteText(t.Output())
	if len(r.Violations) > 0 || r.Unconfirmed > 0 || r.HealthyLeasesLost > 0 {
		t.Errorf("%d violations, %d events unconfirmed, %d healthy leases lost", len(r.Violations), r.Unconfirmed, r.HealthyLeasesLost)
	}
	if r.Offered == 0 || r.EventsChecked < r.Offered || len(r.Faults) != faults {
		t.Errorf("%d events offered and %d checked; %d of %d faults happened", r.Offered, r.EventsChecked, len(r.Faults), faults)
	}
	if r.Setup.StorageNodes > 0 && r.EventsTrimmed == 0 && r.ErasureS == 0 && r.EventsCompared < r.EventsChecked {
		t.Errorf("%d events were compared in every copy, of %d", r.EventsCompared, r.EventsChecked)
	}
	for _, f := range r.Faults {
		if f.Problem != "" {
			t.Errorf("%s: %s", f.Name(), f.Problem)
		}
	}
}

func TestScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("each runs a cluster for up to half a minute")
	}
	t.Parallel()
	paths, _ := filepath.Glob("../../../scenarios/ci/*.toml")
	for _, path := range append(paths, "../../../scenarios/small.toml") {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".toml"), func(t *testing.T) {
			t.Parallel()
			s := load(t, strings.TrimPrefix(path, "../../../scenarios/"))
			s.Expect = nil
			r, err := Run(t.Context(), s, RunOptions{Options: Options{Progress: t.Output()}})
			if err != nil {
				t.Fatal(err)
			}
			wantSafe(t, r, len(occurrences(s)))
			if h := s.History; h.TrimAfter.Duration > 0 && r.EventsTrimmed == 0 || h.ArchiveAfter.Duration > 0 && r.Server.ArchivedMiB == 0 {
				t.Errorf("%d events were trimmed, and %v MiB archived", r.EventsTrimmed, r.Server.ArchivedMiB)
			}
			if s.History.Past.Duration > 0 && (r.SubjectsChecked == 0 || r.SubjectRead.Max == 0) {
				t.Error("no lookup of a subject was answered")
			}
			if far := s.Cluster.ZoneRoundTrip.Seconds() * 1000; far > 0 && (r.Wait.P50 < far || r.Server.CrossZoneBytesPerEvent == 0) {
				t.Errorf("the median wait is %v ms, and %v bytes crossed zones for an event", r.Wait.P50, r.Server.CrossZoneBytesPerEvent)
			}
			if s.Expires() && (r.EventsCompared >= r.EventsChecked || r.ErasureS == 0 || r.GroupLag.Max == 0) {
				t.Errorf("%d of %d events are left, the erasure took %v s, and the group's lag is %v", r.EventsCompared, r.EventsChecked, r.ErasureS, r.GroupLag)
			}
		})
	}
}

// onLine calls a function when a line of progress holds some text.
type onLine struct {
	text string
	do   func()
}

func (o onLine) Write(line []byte) (int, error) {
	if strings.Contains(string(line), o.text) {
		o.do()
	}
	return len(line), nil
}

func tiny(t *testing.T) *scenario.Scenario {
	return load(t, "small.toml", "duration=2s", "rate=1000", "hot=[]", "fault=[]", "workers=6", "shards=60")
}

// nodeIn returns the process id of the server whose folder is below dir.
func nodeIn(dir, name string) (pid int) {
	procs, _ := procfs.AllProcs()
	for _, p := range procs {
		if args, _ := p.CmdLine(); slices.ContainsFunc(args, func(a string) bool { return strings.HasPrefix(a, dir) && filepath.Base(a) == name }) {
			return p.PID
		}
	}
	return 0
}

func TestAServerThatDiesByItselfIsAViolation(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("finds the server through /proc")
	}
	t.Parallel()
	dir := t.TempDir()
	r, err := Run(t.Context(), tiny(t), RunOptions{TLS: true, Options: Options{Dir: dir, Progress: onLine{"warming up", func() {
		if pid := nodeIn(dir, "server-2"); pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}}}})
	if err != nil {
		t.Fatal(err)
	}
	if r.ExitCode() != 1 || len(r.Violations) != 1 || !strings.HasPrefix(r.Violations[0], "server-2 ended by itself") {
		t.Errorf("violations: %q", r.Violations)
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "*/logs/server-2.log"))
	data, _ := filepath.Glob(filepath.Join(dir, "*/data"))
	if len(logs) != 1 || len(data) != 0 {
		t.Errorf("left the logs %q and the data %q", logs, data)
	} else if kept, err := os.ReadFile(filepath.Join(filepath.Dir(logs[0]), ReportFile)); !strings.Contains(string(kept), "server-2 ended by itself") {
		t.Errorf("the report that was kept is %q (%v)", kept, err)
	}
}

func TestAnInterruptedRunLeavesNothing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := load(t, "ci/service-stalls.toml")
	if _, err := Run(ctx, s, RunOptions{Options: Options{Dir: dir, Progress: onLine{"pause server", cancel}}}); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 || nodeIn(dir, "server-1") != 0 {
		t.Errorf("left %v, and process %d", left, nodeIn(dir, "server-1"))
	}
}
