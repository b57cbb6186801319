package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

const small = "../../scenarios/small.toml"

func TestMain(m *testing.M) {
	lab.RunIfChild()
	os.Exit(m.Run())
}

func TestMistakesStartNothing(t *testing.T) {
	dir := t.TempDir()
	host := []string{"host", small, "--dir", dir, "--record", dir, "--fleet", "127.0.0.1", "--self", "127.0.0.1"}
	for _, args := range [][]string{
		{"run", "missing.toml"},
		{"run", small, "--dir", dir, "--set", "speed=1"},
		{"run", small, "--dir", dir, "--report", filepath.Join(dir, "missing", "out.json")},
		append(host, "--start", "noon", "--servers", "127.0.0.1,127.0.0.1,127.0.0.1"),
		append(host, "--start", "1", "--servers", "127.0.0.1"),
		{"merge", small, dir},
		{"merge", small, dir, "--outside", "do=melt"},
	} {
		if code := run(args); code != exitError {
			t.Errorf("%q: exit code %d", args, code)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left %v", left)
	}
}

func TestAMissedBoundExitsWith3(t *testing.T) {
	dir := t.TempDir()
	out := filepath.Join(dir, "out.json")
	args := []string{"run", small, "--quiet", "--dir", dir, "--report", out}
	for _, set := range []string{"duration=1s", "rate=1000", "workers=6", "shards=60", "fault=[]", "expect={offered={max=1}}"} {
		args = append(args, "--set", set)
	}
	if code := run(args); code != 3 {
		t.Fatalf("exit code %d", code)
	}
	var r report.Report
	text, _ := os.ReadFile(out)
	if err := json.Unmarshal(text, &r); err != nil || len(r.Missed) != 1 || r.Confirmed != r.Offered || len(r.Timeline) != 1 {
		t.Errorf("%v: %s", err, text)
	}
}
