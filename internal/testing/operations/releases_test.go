//go:build integration

package operations

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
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

// publishWith runs an earlier release's command.
func (c cluster) publishWith(program, producer, from, lines string) (string, error) {
	cmd := exec.Command(program, "publish", "in", "--producer", producer, "--from", from)
	cmd.Env, cmd.Stdin = c.env(), strings.NewReader(lines)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestAnEarlierCommandMayNotGoOnWithAUsedID(t *testing.T) {
	c, earlier := startSets(t, local.Config{Servers: 1}), releases.At(t, releases.Commit060)
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	eventually(t, func() error { // a new id works, unless a busy machine makes the command change its connection before its last look-up
		out, err := c.publishWith(earlier, c.issueProducer(t), "1", "a\nb\n")
		if err != nil && !strings.Contains(out, "0.8.0 or later") {
			t.Fatalf("a new id got %v: %s", err, out)
		}
		return err
	})
	for _, producer := range []string{"scans.csv", c.issueProducer(t)} {
		first := c.command("publish", "in", "--producer", producer)
		first.Stdin = strings.NewReader(longHeader + "a\nb\nc\nd\n")
		succeeds(t, first)
		if out, err := c.publishWith(earlier, producer, "17", "x\ny\nz\nd\n"); err == nil || !strings.Contains(out, "0.8.0 or later") {
			t.Errorf("other lines under numbers that %s had taken got %v: %s", producer, err, out)
		}
	}
}

func TestAnEarlierCommandThatIsRunningConfirmsNoRepeatsOfAnother(t *testing.T) {
	c, earlier := startSets(t, local.Config{Servers: 1}), releases.At(t, releases.Commit060)
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	cmd, out := exec.Command(earlier, "publish", "in", "--producer", "scans.csv"), new(strings.Builder)
	cmd.Env, cmd.Stderr = c.env(), out
	in, err := cmd.StdinPipe()
	check(t, err)
	check(t, cmd.Start())
	_, err = in.Write([]byte(longHeader))
	check(t, err)
	c.awaitPublished(t, "scans.csv", strings.Count(longHeader, "\n"))
	other := c.command("publish", "in", "--producer", "scans.csv")
	other.Stdin = strings.NewReader(longHeader + "a\nb\nc\nd\n")
	succeeds(t, other)
	c.Servers[0].Kill()
	check(t, c.Servers[0].Start(deadline(t)))
	_, err = in.Write([]byte("x\ny\n"))
	check(t, errors.Join(err, in.Close()))
	if err := cmd.Wait(); err == nil || !strings.Contains(out.String(), "cannot confirm") {
		t.Errorf("other lines under numbers that were taken got %v: %s", err, out)
	}
}

func (c cluster) awaitPublished(t *testing.T, producer string, count int) {
	t.Helper()
	eventually(t, func() error {
		if found := c.post("Publish", fmt.Sprintf(`{"inbox": "in", "producer": %q}`, producer)); !strings.Contains(found, fmt.Sprintf(`"next":"%d"`, count+1)) {
			return fmt.Errorf("want %d lines: %s", count, found)
		}
		return nil
	})
}

func TestAnEarlierCommandWithAnIDOfItsOwnOutlastsFailovers(t *testing.T) {
	c, earlier := startSets(t, local.Config{}), releases.Earlier(t)
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	cmd := exec.Command(earlier, "publish", "in", "--producer", "scans.csv")
	cmd.Env, cmd.Stderr = c.env(), t.Output()
	in, err := cmd.StdinPipe()
	check(t, err)
	check(t, cmd.Start())
	const lines = 100_000
	for _, n := range c.Servers {
		_, err = in.Write([]byte(strings.Repeat("scan\n", lines)))
		check(t, err)
		n.Kill()
		check(t, n.Start(deadline(t)))
		c.healthy()
	}
	stored := func(count int) { c.awaitPublished(t, "scans.csv", count) }
	stored(len(c.Servers) * lines)
	_, err = in.Write([]byte("last\n"))
	check(t, err)
	stored(len(c.Servers)*lines + 1)
	for _, n := range c.Servers { // so that it looks its producer up on a connection that has had no publish
		n.Kill()
		check(t, n.Start(deadline(t)))
		c.healthy()
	}
	check(t, errors.Join(in.Close(), cmd.Wait()))
	stored(len(c.Servers)*lines + 1)
}

// Each part of a replay is confirmed by a look-up, which here comes on a connection that has had no publish.
func TestTheLastReleasesCommandReplaysThroughRestartsOfItsDoor(t *testing.T) {
	c, earlier := startSets(t, local.Config{Servers: 1}), releases.Earlier(t)
	succeeds(t, c.command("inbox", "create", "in", "--partitions", "1"))
	const part = 200_000 // more than a pipe holds, so the command has opened its producer when a write ends
	lines, stored := strings.Repeat("scan\n", part), 0
	for _, producer := range []string{"scans.csv", c.issueProducer(t)} {
		_, err := c.publishWith(earlier, producer, "1", lines+lines)
		check(t, err)
		if out, err := c.publishWith(earlier, producer, "1", lines+"other\n"+lines); err == nil || !strings.Contains(out, "already published other events") {
			t.Errorf("other lines under numbers that were taken got %v: %s", err, out)
		}
		cmd := exec.Command(earlier, "publish", "in", "--producer", producer)
		cmd.Env, cmd.Stderr = c.env(), t.Output()
		in, err := cmd.StdinPipe()
		check(t, err)
		check(t, cmd.Start())
		for range 3 {
			_, err = in.Write([]byte(lines))
			check(t, err)
			c.Servers[0].Kill()
			check(t, c.Servers[0].Start(deadline(t)))
		}
		check(t, errors.Join(in.Close(), cmd.Wait()))
		c.awaitPublished(t, producer, 3*part)
		stored += 3 * part
	}
	if last := succeeds(t, c.command("read", "in/0", "--from", fmt.Sprint(stored))); strings.Count(last, "scan") != 1 {
		t.Errorf("want %d events, and from the last on there are: %.200s", stored, last)
	}
}

func (c cluster) issueProducer(t *testing.T) string {
	var issued struct{ Producer string }
	check(t, json.Unmarshal([]byte(c.post("Publish", `{"inbox": "in"}`)), &issued))
	return issued.Producer
}
