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

// earlierClients are processes of the earlier release that stay attached through an upgrade: a writer, and two readers of its stream.
type earlierClients struct {
	t                  *testing.T
	written, read, fed atomic.Uint64
	ending             atomic.Bool
	watchers           sync.WaitGroup
}

const earlierShard = "earlier/0"

func (r *rollout) attachEarlierClients() *earlierClients {
	e, writer := &earlierClients{t: r.t}, r.run(r.earlier, "append", earlierShard)
	r.t.Cleanup(e.watchers.Wait)
	input, err := writer.StdinPipe()
	check(r.t, err)
	e.watch(writer, &e.written, func(seq driftproof.Seq) string { return fmt.Sprint(seq) })
	e.watchers.Go(func() {
		for seq := driftproof.Seq(1); ; seq++ {
			if _, err := fmt.Fprintf(input, "%s\n", payload(earlierShard, seq)); err != nil {
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	e.await(&e.written, 1)
	e.watch(r.run(r.earlier, "read", earlierShard, "--follow"), &e.read, func(seq driftproof.Seq) string { return string(payload(earlierShard, seq)) })
	e.watch(r.run(r.earlier, "feed", "earlier/", "--follow"), &e.fed, func(seq driftproof.Seq) string {
		return fmt.Sprintf("%s\t%d\t%s", earlierShard, seq, payload(earlierShard, seq))
	})
	return e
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
			return fmt.Errorf("of the earlier release's clients, one has written %d events, one read %d and one been fed %d", e.written.Load(), e.read.Load(), e.fed.Load())
		}
		return nil
	})
}

// advance waits until a further event has been written, and both readers have it.
func (e *earlierClients) advance() {
	e.t.Helper()
	next := e.written.Load() + 1
	for _, count := range []*atomic.Uint64{&e.written, &e.read, &e.fed} {
		e.await(count, next)
	}
}
