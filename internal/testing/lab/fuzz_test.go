package lab

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// Whatever a journal and --outside say, the merge refuses it or makes a report.
func FuzzJournalAndOutside(f *testing.F) {
	s, err := scenario.Load("../../../scenarios/small.toml")
	if err != nil {
		f.Fatal(err)
	}
	var seed []byte
	for _, e := range []entry{
		{Began: &beginning{Host: "east", Scenario: digest(s), Processes: []string{"server-1", "machine-2"}}},
		{Epoch: at(-1)},
		{Usage: &usage{Second: 1, ServerCPU: map[uint64]float64{1: 0.5}}},
		{Reign: &reign{at(1), 2, 1}},
		{Blow: &blow{Fault: s.Faults[0], Hit: []string{"machine-2"}, Start: at(2), End: at(3)}},
		{Checkup: &checkup{Node: "server-1"}},
		{Rebuild: &rebuild{Start: at(2), End: at(4)}},
		{Ended: &ending{At: at(9)}},
	} {
		line, _ := json.Marshal(e)
		seed = append(append(seed, line...), '\n')
	}
	f.Add(seed, []byte("do=partition on=east,machine-0 at=5s for=1s"))
	f.Add(seed, []byte("do=kill on=server-1 at=1000003.5"))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, journal, outside []byte) {
		if err := os.WriteFile(filepath.Join(dir, journalFile), journal, 0o600); err != nil {
			t.Fatal(err)
		}
		r, err := readRun(s, []string{dir})
		if err != nil {
			return
		}
		if o := new(Outside); o.UnmarshalText(outside) == nil {
			_ = r.addOutside(*o)
		}
		r.faultsToCheck()
		out := &report.Report{Timeline: make([]report.Second, 8)}
		for _, fill := range []func(*report.Report){r.fillSetup, r.fillLeaders, r.fillUsage, r.fillNodes, r.fillRebuild, r.fillFaults} {
			fill(out)
		}
	})
}
