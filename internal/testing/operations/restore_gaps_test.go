package operations

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// emptyRun replaces a repository's run by one that says nothing of its events, as a backup of release 0.2.0 could.
func emptyRun(t *testing.T, name string) {
	file, err := os.ReadFile(name)
	check(t, err)
	old, _ := run.ParseName(strings.Split(filepath.Base(name), ".")[5])
	r, err := run.Open(old, bytes.NewReader(file))
	check(t, err)
	var empty bytes.Buffer
	info, err := run.Write(t.Context(), &empty, run.Contents{Header: r.Header(), Spans: run.Merge(), Ended: r.Ended()})
	check(t, errors.Join(err, os.Remove(name), os.WriteFile(strings.Replace(name, old.Name(), info.Name(), 1), empty.Bytes(), 0o600)))
}

func TestARestoreThatAcceptsALossKeepsTheEventsBeforeIt(t *testing.T) {
	t.Parallel()
	old, repository := start(t, local.Config{Servers: 1}), t.TempDir()
	for range 4 {
		put(t, old.client(), "s", 2)
		succeeds(t, old.command("backup", "--to", repository, "--new-folder"))
	}
	runs, err := filepath.Glob(filepath.Join(repository, "*-2e-*.run"))
	check(t, err)
	emptyRun(t, runs[1])
	emptyRun(t, runs[3])

	c := restore(t, repository, freePort(t), nil, "--accept-loss")
	put(t, c.client(), "s", 1)
	var read []driftproof.Seq
	for from := driftproof.Seq(1); from != 0; {
		options := driftproof.ReadOptions{From: from, Mark: "any"}
		from = 0
		for e, err := range c.client().Read(deadline(t), "s", options) {
			if gap, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
				from = gap.First
			} else if check(t, err); bytes.Equal(e.Data, payload("s", e.Seq)) {
				read = append(read, e.Seq)
			}
		}
	}
	if want := []driftproof.Seq{1, 2, 5, 6, 9}; !slices.Equal(read, want) {
		t.Errorf("the stream has the events %v, and not %v", read, want)
	}
	fails(t, c.command("feed"), "trimmed")
	succeeds(t, c.command("verify"))
	succeeds(t, command(nil, "restore", "--check", c.backup()))
}
