package driftproof

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
)

func TestOnlyASeekHasAConsumerBringTheGroupUpAgain(t *testing.T) {
	sought := state.Start{Index: state.Origin}.Encode()
	for _, c := range []struct {
		saved           string
		didBefore, want bool
	}{{"own", false, false}, {"another's", false, true}, {"another's", true, false}, {"", true, false}, {string(sought), true, true}} {
		if got := mustBringUp([]byte(c.saved), "own", c.didBefore); got != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}
