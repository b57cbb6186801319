//go:build integration

package operations

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/testing/releases"
)

// The object is large enough to be patched, and every server is killed in turn while that goes on.
func TestAnEarlierReleasesBucketIsReadAndErasedFromThroughKills(t *testing.T) {
	t.Parallel()
	location := strings.Replace(os.Getenv("DRIFTPROOF_TEST_ARCHIVE"), "?", "/"+rand.Text()+"?", 1)
	if location == "" {
		t.Fatal("set DRIFTPROOF_TEST_ARCHIVE to an s3:// URL, as `source .ci/s3.sh` does")
	}
	earlier, next := releases.Earlier(t), buildNextRelease(t)
	c := startWithProgram(t, earlier, local.Config{Servers: 3}, "--archive", location, "--archive-after", "1s")
	bucket, err := archive.OpenBucket(location, c.ID)
	check(t, err)
	large := func() (objects [][]byte) {
		names, err := bucket.List(deadline(t))
		check(t, err)
		for _, name := range names {
			if info, ok := run.ParseName(strings.TrimSuffix(name, ".run")); ok && info.Bytes > 64<<20 {
				objects = append(objects, make([]byte, info.Bytes))
				check(t, bucket.Get(deadline(t), name, objects[len(objects)-1], 0))
			}
		}
		return objects
	}

	client, backups := c.client(), t.TempDir()
	var kept [][]byte
	secret := make([]byte, 200)
	_, _ = rand.Read(secret)
	appendTo := func(shard string, events ...[]byte) {
		lease, err := client.Acquire(deadline(t), shard)
		check(t, err)
		for _, event := range events {
			check(t, lease.Send(deadline(t), nil, event))
		}
		check(t, lease.Release(deadline(t)))
	}
	for window := range 17 {
		noise := make([]byte, 4500<<10)
		_, _ = rand.Read(noise)
		events := slices.Collect(slices.Chunk(noise, 9<<10))
		appendTo("kept", events...)
		if kept = append(kept, events...); window == 0 {
			appendTo("erased", secret)
		}
		backup := exec.Command(earlier, "backup", "--to", backups, "--new-folder") // which ends a run
		backup.Env = c.env()
		succeeds(t, backup)
	}
	var before [][]byte
	eventually(t, func() error {
		if before = large(); len(before) == 0 {
			return errors.New("nothing is archived")
		}
		return nil
	})

	for _, n := range c.Servers {
		n.Kill()
		n.Program = next
		check(t, n.Start(deadline(t)))
		c.healthy()
	}
	succeeds(t, c.command("upgrade", "finish"))
	succeeds(t, c.command("trim", "erased", "--all"))
	erased := make(chan error, 1)
	go func() { erased <- client.Admin().Erase(deadline(t)) }()
	for _, n := range c.Servers {
		time.Sleep(1500 * time.Millisecond)
		n.Kill()
		check(t, n.Start(deadline(t)))
	}
	check(t, <-erased)

	after := large()
	if !bytes.Contains(before[0], secret) || slices.ContainsFunc(after, func(object []byte) bool { return bytes.Contains(object, secret) }) {
		t.Error("the erased event was never in the object, or still is")
	}
	t.Logf("the object has gone from %d to %d bytes", len(before[0]), len(after[0]))
	for e, err := range client.Read(deadline(t), "kept", driftproof.ReadOptions{}) {
		if check(t, err); !bytes.Equal(e.Data, kept[0]) {
			t.Fatalf("event %d has changed", e.Seq)
		}
		kept = kept[1:]
	}
	if succeeds(t, c.command("verify")); len(kept) > 0 {
		t.Errorf("%d events are missing", len(kept))
	}
}
