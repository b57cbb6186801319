//go:build integration

package operations

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

const (
	// earlierRelease is the commit of the release from which the upgrade is rolling.
	earlierRelease = "daddc1d4"
	// nextRelease is the name that the tests give to a build of this checkout.
	nextRelease = "v9.9.9"
	checkout    = "../../.."
)

// buildEarlierRelease returns the path of that release's own program. It needs the repository's history.
func buildEarlierRelease(t *testing.T) string {
	source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	succeeds(t, exec.Command("git", "-C", checkout, "archive", "--output", archive, earlierRelease))
	succeeds(t, exec.Command("tar", "-x", "-f", archive, "-C", source))
	return buildRelease(t, source, earlierRelease)
}

func buildNextRelease(t *testing.T) string { return buildRelease(t, checkout, nextRelease) }

func buildRelease(t *testing.T, source, name string) string {
	program := filepath.Join(t.TempDir(), "driftproof")
	succeeds(t, exec.Command("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", program,
		"-ldflags", "-X github.com/driftproof/driftproof/internal/version.release="+name, "./cmd/driftproof"))
	return program
}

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
