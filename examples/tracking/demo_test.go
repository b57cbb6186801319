//go:build integration

package main

import (
	"os/exec"
	"strings"
	"testing"
)

// The demo's ports lie below those that other tests take.
func TestTheDemoCountsEveryScanOnce(t *testing.T) {
	if out, err := exec.Command("./demo.sh").CombinedOutput(); err != nil || !strings.Contains(string(out), "DuckDB counts 20000 scans, of which 20000 differ.") {
		t.Errorf("%v\n%s", err, out)
	}
}
