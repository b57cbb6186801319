//go:build integration

// Package python_test runs the Python client's own tests. Source .ci/python.sh first.
package python_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestPythonPackage(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Secure: true})
	other := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for _, pool := range []driftproof.Pool{{Name: "scans", Shards: 4}, {Name: "one", Shards: 1}} {
		if err := cluster.Client().Admin().PutPool(ctx, pool); err != nil {
			t.Fatal(err)
		}
	}
	cmd := exec.CommandContext(ctx, "python3", "-m", "unittest", "-v", "tests/test_client.py")
	cmd.Env = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(cluster.Servers(), ","), "DRIFTPROOF_CA="+cluster.CAFile(),
		"DRIFTPROOF_KEY="+cluster.Config().Key, "ANOTHER_CA="+other.CAFile())
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}
