package lab

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// at is a second of the timed part of small.toml, whose warm-up lasts a second.
func at(second int) time.Time { return time.Unix(1_000_001+int64(second), 0) }

// runOf returns a run of one host, which has a server and a machine.
func runOf(t *testing.T, entries ...entry) *run {
	r := &run{scenario: load(t, "small.toml"), hosts: map[string]*beginning{}}
	began := entry{Began: &beginning{Host: "east", Scenario: digest(r.scenario), Processes: []string{"server-1", "machine-2"}}}
	if err := r.addHost(append([]entry{began, {Epoch: at(-1)}}, entries...)); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestWhichFaultsHitAWorker(t *testing.T) {
	type verdict struct{ hit, ends, badClock bool }
	for f, want := range map[scenario.Fault]verdict{
		{Do: scenario.Stop}:                       {hit: true, ends: true},
		{Do: scenario.Pause}:                      {hit: true},
		{Do: scenario.Pause, FreezeClock: true}:   {hit: true, badClock: true},
		{Do: scenario.Partition, OneWay: true}:    {hit: true},
		{Do: scenario.Partition, From: "clients"}: {},
		{Do: scenario.SlowNet}:                    {},
		{Do: scenario.ClockStep}:                  {},
		{Do: scenario.ClockStep, Clock: "both"}:   {hit: true, badClock: true},
		{Do: scenario.ClockDrift, Rate: -0.099}:   {},
		{Do: scenario.ClockDrift, Rate: -0.101}:   {hit: true, badClock: true},
		{Do: scenario.ClockFreeze}:                {hit: true, badClock: true},
	} {
		var got verdict
		for _, c := range runOf(t, entry{Blow: &blow{Fault: f, Hit: []string{"machine-2"}}}, entry{Ended: &ending{}}).faultsToCheck() {
			got = verdict{len(c.Machines) == 1 && c.Machines[0] == 2, c.Ends, c.BadClock}
		}
		if got != want {
			t.Errorf("%+v: got %+v, want %+v", f, got, want)
		}
	}
}

func TestAHostThatWasDownAndAFaultFromOutside(t *testing.T) {
	r := runOf(t, entry{At: at(2), Usage: &usage{}}, entry{At: at(4), Began: &beginning{}}, entry{Ended: &ending{At: at(9)}})
	var outside Outside
	if err := outside.UnmarshalText([]byte("do=partition on=machine-0,machine-1 at=5s for=1s")); err != nil {
		t.Fatal(err)
	}
	if err := r.addOutside(outside); err != nil {
		t.Fatal(err)
	}
	want := []check.Fault{
		{Start: at(2), End: at(4), Machines: []int{2}, Ends: true},
		{Start: at(2), End: at(4)},
		{Start: at(5), End: at(6), Machines: []int{0, 1}},
	}
	if got := r.faultsToCheck(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	out := &report.Report{Timeline: make([]report.Second, 8)}
	r.fillFaults(out)
	var marked string
	for _, second := range out.Timeline {
		marked += strings.Join(second.Faults, "") + "|"
	}
	if want := "||power_loss from outside|power_loss from outside||partition from outside|||"; marked != want {
		t.Errorf("the timeline has %q", marked)
	}

	for _, bad := range []string{"do=melt on=east at=1s", "do=kill on=east", "do=kill on=east at=noon", "do=kill on=west at=1s", "do=kill on=machine-3 at=1s"} {
		if o := new(Outside); o.UnmarshalText([]byte(bad)) == nil && r.addOutside(*o) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestRecordsOfAnotherRunAreRefused(t *testing.T) {
	r := runOf(t)
	for want, entries := range map[string][]entry{
		"also from the host": {{Began: &beginning{Host: "east"}}},
		"another scenario":   {{Began: &beginning{Host: "west", Scenario: digest(load(t, "small.toml", "seed=2"))}}},
		"fresh --record":     {{Began: &beginning{Host: "north", Scenario: digest(r.scenario)}}, {Epoch: at(7)}},
	} {
		if err := r.addHost(entries); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
