//go:build integration

package operations

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// earlierClients are processes of the earlier release that stay attached through an upgrade: a writer, two readers of its
// stream, and a producer with a reader of its inbox.
type earlierClients struct {
	t                             *testing.T
	written, read, fed, published atomic.Uint64
	ending                        atomic.Bool
	watchers                      sync.WaitGroup
}

const earlierShard, earlierInbox = "earlier/0", "earlier-inbox"

func (r *rollout) attachEarlierClients() *earlierClients {
	e, writer := &earlierClients{t: r.t}, r.run(r.earlier, "append", earlierShard)
	r.t.Cleanup(e.watchers.Wait)
	e.supply(writer)
	e.watch(writer, &e.written, func(seq driftproof.Seq) string { return fmt.Sprint(seq) })
	succeeds(r.t, r.run(r.earlier, "inbox", "create", earlierInbox, "--partitions", "1"))
	producer := r.run(r.earlier, "publish", earlierInbox, "--producer", "log")
	e.supply(producer)
	e.watch(producer, new(atomic.Uint64), func(driftproof.Seq) string { return "" })
	e.watch(r.run(r.earlier, "read", earlierInbox+"/0", "--follow"), &e.published, func(seq driftproof.Seq) string { return string(payload(earlierShard, seq)) })
	e.await(&e.written, 1)
	e.watch(r.run(r.earlier, "read", earlierShard, "--follow"), &e.read, func(seq driftproof.Seq) string { return string(payload(earlierShard, seq)) })
	e.watch(r.run(r.earlier, "feed", "earlier/", "--follow"), &e.fed, func(seq driftproof.Seq) string {
		return fmt.Sprintf("%s\t%d\t%s", earlierShard, seq, payload(earlierShard, seq))
	})
	return e
}

// supply gives a process one line after another, until it ends.
func (e *earlierClients) supply(cmd *exec.Cmd) {
	input, err := cmd.StdinPipe()
	check(e.t, err)
	e.watchers.Go(func() {
		for seq := driftproof.Seq(1); ; seq++ {
			if _, err := fmt.Fprintf(input, "%s\n", payload(earlierShard, seq)); err != nil {
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
}

// watch starts a process that must print a line for each event in turn, and must not end by itself.
func (e *earlierClients) watch(cmd *exec.Cmd, count *atomic.Uint64, want func(driftproof.Seq) string) {
	output, err := cmd.StdoutPipe()
	check(e.t, err)
	said, err := os.Create(filepath.Join(e.t.TempDir(), "stderr"))
	check(e.t, err)
	cmd.Stderr = said
	check(e.t, cmd.Start())
	e.t.Cleanup(func() {
		e.ending.Store(true)
		_ = cmd.Process.Kill() // it may have ended
	})
	e.watchers.Go(func() {
		defer said.Close()
		for lines := bufio.NewScanner(output); lines.Scan(); count.Add(1) {
			if seq := driftproof.Seq(count.Load() + 1); !strings.HasSuffix(lines.Text(), want(seq)) && !e.ending.Load() {
				e.t.Errorf("%v printed %q for event %d", cmd.Args[1:], lines.Text(), seq)
				_ = cmd.Process.Kill()
			}
		}
		if err := cmd.Wait(); !e.ending.Load() {
			text, _ := os.ReadFile(said.Name())
			e.t.Errorf("%v ended with %v:\n%s", cmd.Args[1:], err, text)
		}
	})
}

func (e *earlierClients) await(count *atomic.Uint64, least uint64) {
	e.t.Helper()
	eventually(e.t, func() error {
		if e.t.Failed() {
			e.t.FailNow()
		} else if count.Load() < least {
			return fmt.Errorf("of the earlier release's clients, one has written %d events, one read %d, one been fed %d and one published %d",
				e.written.Load(), e.read.Load(), e.fed.Load(), e.published.Load())
		}
		return nil
	})
}

// advance waits until a further event has been written, and both readers have it, and until another has been published.
func (e *earlierClients) advance() {
	e.t.Helper()
	next := e.written.Load() + 1
	for _, count := range []*atomic.Uint64{&e.written, &e.read, &e.fed} {
		e.await(count, next)
	}
	e.await(&e.published, e.published.Load()+1)
}
