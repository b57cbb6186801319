//go:build integration

package conformance

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// typescriptProgram returns a program that imports the installed package.
func typescriptProgram(t *testing.T, name string) string {
	dir := os.Getenv("TYPESCRIPT_PROGRAMS")
	if dir == "" {
		t.Fatal("TYPESCRIPT_PROGRAMS is not set: source .ci/typescript.sh first")
	}
	return filepath.Join(dir, name)
}

func TestTypeScript(t *testing.T) { conform(t, "node", typescriptProgram(t, "test/driver.js")) }

// nodeWorld starts a server, and returns it with a command that runs the program against it.
func nodeWorld(t *testing.T, program string) (*world, *exec.Cmd) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx, cluster: driftprooftest.New(t, single)}
	w.client = w.cluster.Client()
	cmd := exec.CommandContext(ctx, "node", typescriptProgram(t, program))
	cmd.Env = []string{"DRIFTPROOF_ADDR=" + w.cluster.Leader()}
	return w, cmd
}

func TestTypeScriptInterface(t *testing.T) {
	w, cmd := nodeWorld(t, "test/live.js")
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "arrivals", Partitions: 2}))
	w.must(w.client.Admin().PutInbox(w.ctx, driftproof.Inbox{Name: "timed-inbox", Partitions: 2}))
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "tracked", Shards: 2, Partitions: 2}))
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "one", Shards: 1}))
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestTypeScriptManualPrintsWhatItSays(t *testing.T) {
	w, cmd := nodeWorld(t, "examples/manual2.js")
	source, err := os.Open(typescriptProgram(t, "../examples/manual2.ts"))
	w.must(err)
	defer source.Close()
	var want strings.Builder
	for lines := bufio.NewScanner(source); lines.Scan(); {
		if printed, ok := strings.CutPrefix(lines.Text(), "// "); ok {
			fmt.Fprintln(&want, printed)
		}
	}
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	w.must(err)
	w.equal("the output", string(out), want.String())
}

func TestTypeScriptWorkersHandOnAtASignal(t *testing.T) {
	for _, program := range []string{"worker", "manual1"} {
		t.Run(program, func(t *testing.T) {
			w, cmd := nodeWorld(t, "examples/"+program+".js")
			w.pool(1, 1)
			cmd.Stdout, cmd.Stderr = io.Discard, t.Output()
			w.must(cmd.Start())
			w.await("items are stored", func() bool { return len(w.text("scans/0")) >= 2 })
			w.must(cmd.Process.Signal(syscall.SIGTERM))
			w.must(cmd.Wait())
			w.equal("held after the signal", w.describe("scans/0").Held, false)
			w.equal("the first items", w.text("scans/0")[:2], "[scan 1 scan 2]")
		})
	}
}
