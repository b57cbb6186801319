package check

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// A pool's grants all begin when the worker joins.
func TestHundredsOfOverlappingGrantsAreJudged(t *testing.T) {
	const grants = 300
	start := record.Now()
	at := func(seconds uint64) record.Time { return start.Add(time.Duration(seconds) * time.Second) }
	grant := func(token uint64) Call {
		return Call{Probe: record.Probe{Shard: "s", Call: record.CallAcquire, Began: at(1), Token: token, Seq: 1}, Returned: at(token + 3)}
	}
	var calls []Call
	for token := uint64(grants); token > 0; token-- {
		calls = append(calls, grant(token))
	}
	if violations := Calls(start, calls); len(violations) > 0 {
		t.Errorf("sound grants gave %q", violations)
	}
	if violations := Calls(start, append(calls, grant(7))); len(violations) == 0 {
		t.Error("a token that was granted twice passed")
	}
}
