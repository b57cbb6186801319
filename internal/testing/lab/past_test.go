package lab

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/past"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startServers(t *testing.T, s *scenario.Scenario) *host {
	h, err := newHost(s, Options{Dir: t.TempDir(), Progress: t.Output()})
	must(t, err)
	h.journal, err = openJournal(h.Dir)
	must(t, err)
	h.closers = append(h.closers, h.journal)
	t.Cleanup(func() {
		if h.client != nil {
			_ = h.client.Close() // while the servers can take its leases back
		}
		h.killAll(h.processes)
		must(t, h.close())
	})
	must(t, h.layOutHere(t.Context(), false))
	must(t, h.startCluster(t.Context()))
	return h
}

// number matches the long ones in a name, which differ from run to run. A level has one digit.
var number = regexp.MustCompile(`\b[0-9a-f]{2,}\b`)

// layoutOf counts the objects by kind, and the files of a server that are named after objects.
func layoutOf(h *host) map[string]int {
	kinds, stems := map[string]int{}, map[string]bool{}
	stem := func(name string) string { return strings.TrimSuffix(filepath.Base(name), filepath.Ext(name)) }
	for key, object := range h.bucket.Objects() {
		_, name, _ := strings.Cut(key, "/")
		kinds["object "+number.ReplaceAllString(name, "N")+", "+past.Describe(key, object)]++
		stems[stem(name)] = true
	}
	_ = fs.WalkDir(os.DirFS(h.own(serverRole)[0].dir), ".", func(name string, _ fs.DirEntry, _ error) error { // files come and go
		if stems[stem(name)] {
			kinds["file "+number.ReplaceAllString(name, "N")]++
		}
		return nil
	})
	return kinds
}

func TestAMadeUpPastIsLaidOutAsARealOne(t *testing.T) {
	t.Parallel()
	// Each batch is one log entry, and the rate is low enough for the past to count on that. They fill six runs and a window.
	const batches, perBatch, size = 200, 8, 4000
	const seconds = 1000
	settings := []string{"cluster.servers=1", "fault=[]", fmt.Sprint("traffic.group=", perBatch), fmt.Sprintf("traffic.payload={median=%d,p99=%[1]d,max=%[1]d}", size),
		"history.bucket_delay=1ms", "history.archive_after=1ms", "history.window_bytes=270000", "history.fan_in=4"}
	lived := startServers(t, load(t, "small.toml", settings...))
	lease, err := lived.client.Acquire(t.Context(), "real")
	must(t, err)
	for batch := range batches {
		_, err := lease.AppendMessages(nil, slices.Repeat([]driftproof.Message{{Subject: past.Subject(batch), Data: make([]byte, size)}}, perBatch)...)
		must(t, err)
	}
	// Only whole runs are archived, so the past leaves out that window.
	s := load(t, "small.toml", append(settings, fmt.Sprintf("history.past=%ds", seconds*24/25), fmt.Sprint("history.past_rate=", float64(batches*perBatch)/seconds))...)
	madeUp := startServers(t, s)

	must(t, lived.await(t.Context(), "six archived runs, and the same layout in both", func(context.Context) (any, bool, error) {
		got, want := layoutOf(madeUp), layoutOf(lived)
		return fmt.Sprintf("the made-up past has %v, and the real one %v", got, want), maps.Equal(got, want) && slices.Contains(slices.Collect(maps.Values(want)), 6), nil
	}))
	if v, err := madeUp.client.Admin().Verify(t.Context()); err != nil || len(v.Problems) > 0 {
		t.Errorf("verifying gave %+v, %v", v, err)
	}
	if v, err := madeUp.client.Admin().VerifyBetween(t.Context(), time.Now().Add(-10*time.Minute), time.Now().Add(-8*time.Minute)); err != nil || len(v.Problems) > 0 {
		t.Errorf("verifying a stretch gave %+v, %v", v, err)
	}
	t.Log(layoutOf(madeUp))

	stream, err := madeUp.client.Acquire(t.Context(), "past/0")
	must(t, err)
	_, err = stream.Append(nil, []byte("the present"))
	must(t, err)
	var events int
	for e, err := range madeUp.client.Read(t.Context(), "past/0", driftproof.ReadOptions{}) {
		if must(t, err); e.Seq != driftproof.Seq(events+1) {
			t.Errorf("number %d came after %d", e.Seq, events)
		}
		events++
	}
	if events != 7 {
		t.Errorf("a stream with one event in each run and a new one has %d", events)
	}
}

// A busy cluster's first runs are smaller, and the past leaves those out.
func TestAMadeUpPastHasTheLargerRunsOfALongHistory(t *testing.T) {
	t.Parallel()
	// Eight batches fill a window, and four windows a run. They fill seven runs and a window, in the four seconds of the past.
	// They stay on the disk, since a short wait for the archive would make their level depend on the machine's speed.
	const batches, perBatch, size, runs = 232, 8, 4000, 7
	settings := []string{"cluster.servers=1", "fault=[]", fmt.Sprint("traffic.group=", perBatch), fmt.Sprintf("traffic.payload={median=%d,p99=%[1]d,max=%[1]d}", size),
		"history.bucket_delay=1ms", "history.archive_after=1h", "history.window_bytes=270000", "history.fan_in=2", "history.small_group=1"}
	lived := startServers(t, load(t, "small.toml", settings...))
	lease, err := lived.client.Acquire(t.Context(), "real")
	must(t, err)
	for batch := range batches {
		_, err := lease.AppendMessages(nil, slices.Repeat([]driftproof.Message{{Subject: past.Subject(batch), Data: make([]byte, size)}}, perBatch)...)
		must(t, err)
	}
	madeUp := startServers(t, load(t, "small.toml", append(settings, "history.past=4s", fmt.Sprint("history.past_rate=", runs*32*perBatch/4))...))
	must(t, lived.await(t.Context(), "the same merged runs in both", func(context.Context) (any, bool, error) {
		got, want := mergedRuns(madeUp), mergedRuns(lived)
		return fmt.Sprintf("the made-up past has %q, and the real one %q", got, want), len(got) == runs && len(want) >= 4 && slices.Equal(got[:len(want)], want), nil
	}))
	if first := mergedRuns(madeUp)[0]; !strings.Contains(first, "level 2") {
		t.Errorf("the first is %s", first)
	}
}

// mergedRuns describes those on the disk of a cluster's first server.
func mergedRuns(h *host) (kinds []string) {
	files, _ := filepath.Glob(filepath.Join(h.own(serverRole)[0].dir, "runs", "*-L[1-9]-*.run")) // the pattern is sound
	for _, file := range files {
		if data, err := os.ReadFile(file); err == nil { // files come and go
			kinds = append(kinds, number.ReplaceAllString(filepath.Base(file), "N")+", "+past.Describe(file, data))
		}
	}
	return kinds
}
