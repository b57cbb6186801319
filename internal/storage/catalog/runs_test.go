package catalog

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestGroupsAreCountedFromKnownBoundaries(t *testing.T) {
	// Each digit is a run of that level, and a dash a hole. A group is named by where its first run stands.
	for layout, want := range map[string]string{
		"":          "[]",
		"00":        "[]",
		"0000000":   "[0 3]",
		"2111000":   "[1 4]",
		"1000111":   "[1]", // the later three wait for the one that is missing before them
		"-000":      "[]",
		"00-000":    "[]",
		"0-1000":    "[3]",
		"222222100": "[0 3]",
	} {
		var runs Runs
		for i, c := range layout {
			if c != '-' {
				runs = append(runs, Run{Info: run.Info{Extent: run.Extent{After: Origin + uint64(i), Through: Origin + uint64(i) + 1, Level: uint8(c - '0')}}})
			}
		}
		var starts []uint64
		for group := range runs.Groups(3) {
			starts = append(starts, group[0].After-Origin)
		}
		if got := fmt.Sprint(starts); got != want {
			t.Errorf("%q has groups at %s, want %s", layout, got, want)
		}
	}
}
