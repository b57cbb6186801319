package conformance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/client/identity"
)

// identityFile is the one file of an identity folder, with its first session.
type identityFile struct {
	path, header            string
	secret, opened, renewal uint64
}

func (w *world) identityDir() (dir, env string) {
	dir = w.TempDir()
	probe, err := identity.Create(dir, "")
	if err != nil {
		w.Skip(err)
	}
	probe.Close()
	return dir, "DRIFTPROOF_IDENTITY_DIR=" + dir
}

func (w *world) awaitIdentity(dir string, renewal uint64) (f identityFile) {
	w.await("the session is in its file", func() bool {
		paths, _ := filepath.Glob(filepath.Join(dir, "*.identity"))
		if len(paths) != 1 {
			return false
		}
		text, _ := os.ReadFile(paths[0])
		header, sessions, _ := strings.Cut(string(text), "\n")
		f.path, f.header = paths[0], header
		_, err := fmt.Sscan(sessions, &f.secret, &f.opened, &f.renewal)
		return err == nil && f.renewal >= renewal
	})
	return f
}

func aDeadWorkerIsTakenOverAndAPausedOneIsNot(w *world) {
	dir, env := w.identityDir()
	first := w.driver(time.Hour, env)
	token := first.acquire("dock").Token
	f := w.awaitIdentity(dir, 0)

	w.must(first.Signal(syscall.SIGSTOP))
	w.await("it has stopped", func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", first.PID()))
		return strings.Contains(string(stat), ") T ")
	})
	// With so high a renewal, only the lock and the header protect the session, and no write that the pause cut off is missed.
	text := fmt.Appendf(nil, "%s\n%21d%21d%21d\n", f.header, f.secret, f.opened, 1000)
	w.must(os.WriteFile(f.path, text, 0o600))
	w.must(os.WriteFile(filepath.Join(dir, "copy.identity"), text, 0o600))
	w.driver(time.Hour, env).start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	w.cluster.Client(func(c *driftproof.Config) { c.IdentityDir = dir }) // every language must see the lock
	w.equal("held during the pause", w.describe("dock").Held, true)

	first.Kill()
	next := w.driver(time.Hour, env).do(command{Op: "acquire", Shard: "dock", Wait: true})
	w.equal("the next token is higher", next.Token > token, true)
}

// The test plays the original of a worker that was cloned with its machine's memory.
func aDeadCopyOfALivingWorkerIsNotTakenOver(w *world) {
	dir, env := w.identityDir()
	clone := w.driver(time.Hour, env)
	clone.acquire("dock")
	f := w.awaitIdentity(dir, 0)
	clone.Kill()
	renewal, err := http.NewRequestWithContext(w.ctx, http.MethodPost, "http://"+w.cluster.Leader()+"/driftproof.v1.Driftproof/Renew",
		strings.NewReader(fmt.Sprintf(`{"session": {"secret": "%d", "opened": "%d"}, "number": 1000, "heard": 999}`, f.secret, f.opened)))
	w.must(err)
	renewal.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(renewal)
	w.must(err)
	w.must(answer.Body.Close())
	w.equal("the original's renewal", answer.StatusCode, http.StatusOK)

	w.driver(time.Hour, env).start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	w.await("the takeover has been tried", func() bool {
		_, err := os.Stat(f.path)
		return os.IsNotExist(err)
	})
	w.equal("held after that", w.describe("dock").Held, true)
}

func renewalsAreNotedForASuccessor(w *world) {
	dir, env := w.identityDir()
	w.pool(1, 1)
	w.driver(shortLease, env).start(command{Op: "work", Pool: "scans"})
	w.awaitIdentity(dir, 2)
}
