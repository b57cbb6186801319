package lab

import (
	"errors"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

func TestOnlyAnEndThatTheInjectorCausedIsPutDownToTheLab(t *testing.T) {
	injected := fault.ErrUndoLog.Error() + ": no space left on device"
	for log, lab := range map[string]bool{
		"level=WARN\ndriftproof: writing the log: " + injected + "\nclose: failed": true,
		"level=WARN " + injected + "\ndriftproof: writing the log: damaged":        false,
	} {
		_, reason, _ := strings.Cut(log, "\n")
		if got := endedByItself("server-1", errors.New("exit status 1"), []byte(log)); strings.HasPrefix(got, report.NotChecked) != lab || !strings.HasSuffix(got, reason) {
			t.Errorf("%q gave %q", log, got)
		}
	}
}
