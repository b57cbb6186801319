//go:build integration

package operations

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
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
