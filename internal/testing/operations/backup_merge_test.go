package operations

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// sealedRuns returns the names of a node's runs of set 1.
func sealedRuns(n *local.Node) []string {
	names, _ := filepath.Glob(filepath.Join(n.Dir, "sets", "1", "runs", "*.run"))
	return names
}

func awaitMerge(t *testing.T, nodes []*local.Node) {
	t.Helper()
	for _, n := range nodes {
		eventually(t, func() error { return contains(strings.Join(sealedRuns(n), " "), "-L1-") })
	}
}

// The backup goes into a pipe that is not read while a storage set merges the runs that it has yet to send.
// Each stream has events in the first two windows. One is trimmed before the backup, and one during it, past its end.
func TestABackupAcrossATrimAndAMergeRestoresWhole(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{StorageSets: 1})
	c.addSet(c.Sets[0])
	c.set("drain", "0")
	client := c.client()
	bulk, err := client.Acquire(deadline(t), "bulk")
	check(t, err)
	noise := make([]byte, 1<<20)
	for range 40 { // more than the sockets hold
		_, _ = rand.Read(noise)
		_, err := bulk.Append(nil, noise)
		check(t, err)
	}
	cutWindow := func(c cluster, args ...string) {
		cmd := c.command(append([]string{"backup", "-"}, args...)...)
		check(t, cmd.Run())
	}
	for window := range 14 {
		if window < 2 {
			put(t, client, "s/before", 50)
			put(t, client, "s/during", 50)
		}
		cutWindow(c)
	}
	_, err = client.Admin().Trim(deadline(t), "s/before", 90)
	check(t, err)

	leader := c.healthy().Leader
	slow := c.command("backup", "--server", fmt.Sprint(leader%3+1), "-")
	pipe, err := slow.StdoutPipe()
	check(t, err)
	check(t, slow.Start())
	file, err := os.Create(filepath.Join(t.TempDir(), "slow.backup"))
	check(t, err)
	defer file.Close()
	_, err = io.CopyN(file, pipe, 1<<20)
	check(t, err)
	put(t, client, "s/during", 10)
	_, err = client.Admin().Trim(deadline(t), "s/during", 105)
	check(t, err)
	cutWindow(c, "--server", fmt.Sprint((leader+1)%3+1))
	awaitMerge(t, c.Storage)
	_, err = io.Copy(file, pipe)
	check(t, err)
	check(t, slow.Wait())

	restored := restore(t, file.Name(), freePort(t), nil)
	client = restored.client()
	for shard, first := range map[string]driftproof.Seq{"s/before": 90, "s/during": 101} {
		put(t, client, shard, 1)
		if info := readAll(t, client, shard); info.First > first || info.Next != 102 {
			t.Errorf("the restored stream is %+v", info)
		}
	}
	cutWindow(restored)
	awaitMerge(t, restored.Servers)
	restored.healthy()
}
