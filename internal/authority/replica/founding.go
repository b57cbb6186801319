package replica

import (
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
)

// founding keeps the machine's settings from one entry to the next. It belongs to the apply goroutine.
type founding struct {
	machine  *state.Machine
	keys     int
	settings consensus.Settings
}

var _ consensus.Founded = app{}

// Settings implements consensus.Founded.
func (a app) Settings() consensus.Settings {
	if m := a.machine; m != nil && (m != a.founding.machine || m.KeyCount() != a.founding.keys) { // only this goroutine changes the machine
		a.founding = founding{m, m.KeyCount(), consensus.Settings{DriftPPM: m.DriftPPM(), Keys: m.KeysDigest()}}
	}
	return a.founding.settings
}
