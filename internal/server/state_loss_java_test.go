//go:build integration

package server_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/jvm"
)

func TestJavaRebuildsAStateWhoseSnapshotIsInAGap(t *testing.T) {
	argv := jvm.Command(t, "io.github.driftproof.CountUpTo", "70")
	c := loseASnapshot(t)
	c.check(c.client.Admin().ResumePool(c.ctx, "scans"))
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(c.layout.Addrs(), ",")), t.Output()
	if out, err := cmd.Output(); err != nil || string(out) != "69 of which 69 were handled\n" {
		t.Fatalf("before event 70 the state counts %q: %v", out, err)
	}
}
