package cli

import (
	"os"
	"path/filepath"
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
