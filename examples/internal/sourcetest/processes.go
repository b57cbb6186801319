//go:build integration

package sourcetest

import (
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// Patience bounds each wait. It is long, so that a busy machine fails no test.
const Patience = time.Minute

// Main runs the tests, or else the example's worker if the test binary was started as one.
func Main(m *testing.M, run func(driftproof.Config) error) {
	name := os.Getenv("TEST_WORKER")
	if name == "" {
		m.Run()
	} else if err := run(driftproof.Config{Worker: name, Lease: 2 * time.Second}); err != nil {
		log.Fatal(err)
	}
}

// Check ends the test on an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await waits for a condition.
func Await(t *testing.T, what string, reached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !reached(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Start runs a process until the test ends, and returns the file that gets its output.
func Start(t *testing.T, cmd *exec.Cmd) (output string) {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	Check(t, err)
	defer file.Close()
	cmd.Stdout, cmd.Stderr = file, file
	Check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		_ = cmd.Wait()
		if text, _ := os.ReadFile(file.Name()); t.Failed() {
			t.Logf("%s said:\n%s", cmd.Path, text)
		}
	})
	return file.Name()
}

func (r *trial) startWorker(name string) *exec.Cmd {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), r.env, "TEST_WORKER="+name, "DRIFTPROOF_ADDR="+strings.Join(r.cluster.Servers(), ","))
	r.outputs = append(r.outputs, Start(r.t, cmd))
	return cmd
}
