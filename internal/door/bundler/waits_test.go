package bundler

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestASlowAppendIsLoggedWithTheNumberThatItsSenderGaveIt(t *testing.T) {
	for seq, want := range map[wire.Seq]string{7: " seq=7 ", wire.SaveSeq(7): " number=7 "} {
		var b Bundler
		var log strings.Builder
		b.waits.slowest.Store(&slowAppend{ack: wire.Ack{Seq: seq}})
		if b.LogSlowest(slog.New(slog.NewTextHandler(&log, nil))); !strings.Contains(log.String(), want) {
			t.Errorf("the line lacks %q: %s", want, log.String())
		}
	}
}
