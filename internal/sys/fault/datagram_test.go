package fault

import (
	"path/filepath"
	"testing"
)

func TestAPartitionLosesDatagramsInItsOwnDirection(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults")
	control, err := CreateControl(path, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer control.Close()
	inj, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for network, want := range map[Network][2]bool{
		{}:                {true, true},
		{CutIn: Clients}:  {false, true},
		{CutOut: Clients}: {true, false},
		{CutIn: Servers}:  {true, true},
	} {
		control.SetNetwork(network)
		var got [2]bool
		inj.Arrive(Clients, func() { got[0] = true })
		inj.Leave(Clients, func() { got[1] = true })
		if got != want {
			t.Errorf("under %+v, arriving and leaving gave %v", network, got)
		}
	}
}
