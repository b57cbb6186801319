package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// hurried is a clock that is an hour further each time that it is read.
type hurried struct {
	clock.System
	wall time.Time
}

func (h *hurried) Wall() time.Time {
	h.wall = h.wall.Add(time.Hour)
	return h.wall
}

func TestAllCertificatesEndTogether(t *testing.T) {
	dir, a := filepath.Join(t.TempDir(), "h"), &app{ctx: t.Context(), clock: &hurried{wall: time.Now()}, out: newOutput(os.Stderr)}
	for _, args := range [][]string{{"init", dir, "--server", "a,b,c"}, {"enroll", dir, "--storage", "d,e,f"}, {"cert", "renew", dir}} {
		parsed, err := newParser(new(commands)).Parse(args)
		if err == nil {
			err = parsed.Run(a)
		}
		if err != nil {
			t.Fatal(err)
		}
		ends := map[time.Time]bool{}
		for _, name := range (setupDir{dir}).nodes() {
			end, err := security.EndOf(filepath.Join(dir, name))
			if ends[end] = true; err != nil {
				t.Fatal(err)
			}
		}
		if len(ends) != 1 {
			t.Errorf("after %s they end at %v", args[0], ends)
		}
	}
}

func TestTheAdviceAfterARenewalLeavesOutTheConfigFile(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "h")
	printed, err := os.Create(dir + ".out")
	for _, step := range []struct {
		args []string
		out  *os.File
	}{{[]string{"init", dir, "--server", "a"}, os.Stderr}, {[]string{"cert", "renew", dir}, printed}} {
		a := &app{ctx: t.Context(), clock: clock.System{}, out: newOutput(step.out)}
		parsed, parseErr := newParser(new(commands)).Parse(step.args)
		err = errors.Join(err, parseErr, parsed.Run(a), a.out.Flush())
	}
	advice, readErr := os.ReadFile(printed.Name())
	files, listErr := os.ReadDir(filepath.Join(dir, "server-1"))
	if err = errors.Join(err, readErr, listErr, printed.Close()); err != nil {
		t.Fatal(err)
	}
	for _, f := range files {
		if strings.Contains(string(advice), f.Name()) == (filepath.Ext(f.Name()) == ".toml") {
			t.Errorf("the advice is wrong about %s: %s", f.Name(), advice)
		}
	}
}
