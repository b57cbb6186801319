//go:build integration

package operations

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
	"github.com/driftproof/driftproof/internal/testing/releases"
)

// nextRelease is the name that the tests give to a build of this checkout.
const nextRelease = "v9.9.9"

func buildNextRelease(t *testing.T) string { return releases.Build(t, "../../..", nextRelease) }

// startWithProgram starts a secure cluster that the program itself has founded. args are for its servers and storage nodes.
func startWithProgram(t *testing.T, program string, config local.Config, args ...string) cluster {
	config.Program = program
	c := open(t, config)
	found := []string{"found", "--cluster", c.ID, "--admin-key-hash", fmt.Sprintf("%x", sha256.Sum256([]byte(c.Key)))}
	for _, n := range c.Servers {
		found = append(found, "--member", fmt.Sprintf("%d=%s,%s", n.ID, n.Peer, n.Door))
	}
	for _, n := range c.Servers {
		check(t, os.RemoveAll(n.Dir))
		succeeds(t, exec.Command(program, append(found, "--id", fmt.Sprint(n.ID), "--dir", n.Dir)...))
	}
	for _, n := range slices.Concat(c.Servers, c.Storage) {
		n.Args = args
	}
	check(t, c.Start(deadline(t)))
	c.healthy()
	return c
}

// The command of 0.6.0 confirms repeats in its own process, from an answer that its resumes and retries need too.
func TestKnownBugTheEarlierCommandConfirmsRepeatsThatItHasNotCompared(t *testing.T) {
	c, earlier := startSets(t, local.Config{Servers: 1}), releases.Earlier(t)
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	publish := func(from, lines string) error {
		cmd := exec.Command(earlier, "publish", "in", "--producer", "scans.csv", "--from", from)
		cmd.Env, cmd.Stdin = c.env(), strings.NewReader(lines)
		return cmd.Run()
	}
	check(t, publish("1", longHeader+"a\nb\nc\nd\n"))
	knownbug.Expect(t, publish("17", "x\ny\nz\nd\n") == nil, "other lines were confirmed under numbers that were taken")
}
