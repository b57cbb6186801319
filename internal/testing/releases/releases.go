// Package releases builds the program as a release does, for the tests of upgrades.
package releases

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// earlierCommit is that of the release from which the upgrade is rolling.
const earlierCommit = "93bd355b"

// Earlier returns the path of that release's own program. It needs the repository's history.
func Earlier(t *testing.T) string { return At(t, earlierCommit) }

// Commit060 is that of release 0.6.0, whose clients and doors do not compare all of a producer's repeats.
const Commit060 = "daddc1d4"

// At is Earlier for any commit.
func At(t *testing.T, commit string) string {
	source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	run(t, "git", "-C", run(t, "git", "rev-parse", "--show-toplevel"), "archive", "--output", archive, commit)
	run(t, "tar", "-x", "-f", archive, "-C", source)
	return Build(t, source, commit)
}

// Build returns the path of the program that a source tree gives, under a release's name.
func Build(t *testing.T, source, name string) string {
	program := filepath.Join(t.TempDir(), "driftproof")
	run(t, "go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", program,
		"-ldflags", "-X github.com/driftproof/driftproof/internal/version.release="+name, "./cmd/driftproof")
	return program
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
	return strings.TrimSpace(string(out))
}
