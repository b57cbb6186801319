package fault

import (
	"path/filepath"
	"testing"
	"time"
)

func newDatagramInjector(t *testing.T) (*Control, *Injector) {
	path := filepath.Join(t.TempDir(), "faults")
	control, err := CreateControl(path, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = control.Close() })
	inj, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return control, inj
}

func TestADelayKeepsDatagramsInOrder(t *testing.T) {
	const delay, count = 5 * time.Millisecond, 1000
	control, inj := newDatagramInjector(t)
	control.SetNetwork(Network{Delay: delay})
	arrived, began := make(chan int, count), trueClock.Now()
	for i := range count {
		inj.Arrive(Clients, func() { arrived <- i })
	}
	for want := range count {
		if got, took := <-arrived, trueClock.Now().Sub(began); got != want || took < delay {
			t.Fatalf("datagram %d came in place of %d, after %v", got, want, took)
		}
	}
}

func TestAPartitionLosesDatagramsInItsOwnDirection(t *testing.T) {
	control, inj := newDatagramInjector(t)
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
