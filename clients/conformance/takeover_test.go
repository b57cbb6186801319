package conformance

import (
	"errors"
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
	if errors.Is(err, identity.ErrNotLocal) {
		w.Skip(err)
	}
	w.must(err)
	probe.Close()
	return dir, "DRIFTPROOF_IDENTITY_DIR=" + dir
}

func readIdentity(dir string) (f identityFile, ok bool) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.identity"))
	if len(paths) != 1 {
		return f, false
	}
	text, _ := os.ReadFile(paths[0])
	header, sessions, _ := strings.Cut(string(text), "\n")
	f.path, f.header = paths[0], header
	_, err := fmt.Sscan(sessions, &f.secret, &f.opened, &f.renewal)
	return f, err == nil
}

func (w *world) awaitIdentity(dir string, renewal uint64) (f identityFile) {
	w.await("the session is in its file", func() bool {
		var ok bool
		f, ok = readIdentity(dir)
		return ok && f.renewal >= renewal
	})
	return f
}

// callFor sends a request about the file's session, and returns its HTTP status.
func (w *world) callFor(f identityFile, method, fields string) int {
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, "http://"+w.cluster.Leader()+"/driftproof.v1.Driftproof/"+method,
		strings.NewReader(fmt.Sprintf(`{"session": {"secret": "%d", "opened": "%d"}, %s}`, f.secret, f.opened, fields)))
	w.must(err)
	request.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(request)
	w.must(err)
	w.must(answer.Body.Close())
	return answer.StatusCode
}

// stopWithHighRenewal returns the file's new contents. With those, only the lock and the header protect the session,
// and no write that the pause cut off is missed.
func (w *world) stopWithHighRenewal(d *driver, f identityFile) []byte {
	w.must(d.Signal(syscall.SIGSTOP))
	w.await("it has stopped", func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", d.PID()))
		return strings.Contains(string(stat), ") T ")
	})
	text := fmt.Appendf(nil, "%s\n%21d%21d%21d\n", f.header, f.secret, f.opened, 1000)
	w.must(os.WriteFile(f.path, text, 0o600))
	return text
}

func aDeadWorkerIsTakenOverAndAPausedOneIsNot(w *world) {
	dir, env := w.identityDir()
	first := w.driver(time.Hour, env)
	token := first.acquire("dock").Token
	text := w.stopWithHighRenewal(first, w.awaitIdentity(dir, 0))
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
	w.equal("the original's renewal", w.callFor(f, "Renew", `"number": 1000, "heard": 999`), http.StatusOK)

	w.driver(time.Hour, env).start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	w.await("the takeover has been tried", func() bool {
		_, err := os.Stat(f.path)
		return os.IsNotExist(err)
	})
	w.equal("held after that", w.describe("dock").Held, true)
}

// A client may renew once as it opens its session, and otherwise not for 20 minutes.
func aRollCallBringsARenewal(w *world) {
	for f := (identityFile{}); f.renewal < 2; { // on a busy machine an answer can be late, which ends that session
		dir, env := w.identityDir()
		w.driver(time.Hour, env).do(command{Op: "acquire", Shard: "dock", Wait: true})
		f = w.awaitIdentity(dir, 0)
		for held := true; held && f.renewal < 2; {
			w.equal("the takeover", w.callFor(f, "CloseSession", `"last_renewal": 1000`), http.StatusOK)
			w.await("it has renewed, or has lost its session", func() bool {
				if now, _ := readIdentity(dir); now.renewal > f.renewal {
					f = now
					return true
				}
				held = w.describe("dock").Held
				return !held
			})
		}
	}
}

func aWorkerThatDiesSlowlyIsTakenOver(w *world) {
	dir, env := w.identityDir()
	first := w.driver(time.Hour, env)
	first.acquire("dock")
	w.stopWithHighRenewal(first, w.awaitIdentity(dir, 0))
	next := w.driver(time.Hour, env)
	next.start(command{Op: "acquire", Shard: "dock"}).fails("busy")
	time.Sleep(500 * time.Millisecond) // several looks find it locked
	first.Kill()
	next.do(command{Op: "acquire", Shard: "dock", Wait: true})
}

func renewalsAreNotedForASuccessor(w *world) {
	dir, env := w.identityDir()
	w.pool(1, 1)
	w.driver(shortLease, env).start(command{Op: "work", Pool: "scans"})
	w.awaitIdentity(dir, 2)
}
