package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// freeze returns once every thread of a node has stopped.
func freeze(t *testing.T, n *local.Node) {
	check(t, n.Signal(syscall.SIGSTOP))
	eventually(t, func() (err error) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID()))
		for _, thread := range threads {
			stat, _ := os.ReadFile(thread)
			err = errors.Join(err, contains(string(stat), ") T "))
		}
		return err
	})
}

// A server that cannot ask a majority does not know whether the event is still there, nor where the stream ends.
func TestAReadThatMayWaitStillAsksTheMajority(t *testing.T) {
	t.Parallel()
	const read = `{"shard": "s", "from": 1, "waitMs": 1000}`
	c := start(t, local.Config{})
	put(t, c.client(), "s", 1)
	leader, followers := c.roles()
	check(t, followers[1].Stop())
	for range 3 {
		eventually(t, func() error {
			if code, text := c.http(followers[0], "POST "+api+"Read", read); code != http.StatusOK {
				return errors.New(text)
			}
			return nil
		})
		freeze(t, leader)
		code, text := c.http(followers[0], "POST "+api+"Read", read)
		check(t, leader.Signal(syscall.SIGCONT))
		if code != http.StatusServiceUnavailable {
			t.Fatalf("with no majority the read gave %d: %.80s", code, text)
		}
	}
}

func TestAStaleReadOfAWellServerGivesNoTrimmedEvent(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	leader, followers := c.roles()
	admin, reader := c.clientAt(leader), c.clientAt(followers[0])
	put(t, admin, "s", 501)
	for seq := range driftproof.Seq(500) {
		_, err := admin.Admin().Trim(deadline(t), "s", seq+2)
		check(t, err)
		for e, err := range reader.Read(deadline(t), "s", driftproof.ReadOptions{From: seq + 1, Stale: true}) {
			if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); !trimmed {
				t.Fatalf("after its trim, a read gave event %d and %v", e.Seq, err)
			}
			break
		}
	}
}
