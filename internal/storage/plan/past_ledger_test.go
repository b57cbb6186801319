package plan

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestARunPastTheLedgerIsNeverTrusted(t *testing.T) {
	var r catalog.Run
	r.After, r.Through, r.Digest = 10, 30, 7
	for current, wantRefuted := range map[bool]int{false: 0, true: 1} {
		chain := Chain{Cuts: map[uint64]uint64{10: 5}, Sealed: 10, Known: 20, Current: current}
		if trusted, refuted := chain.Judge(catalog.Runs{r}); len(trusted) != 0 || len(refuted) != wantRefuted {
			t.Errorf("with a ledger that is current (%v), %v are trusted and %v refuted", current, trusted, refuted)
		}
	}
}
