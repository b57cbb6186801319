package lab

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// choices returns whom each fault hits, as seen by a host that takes server 2 for the leader.
func choices(t *testing.T, self string, overrides ...string) (hit []string) {
	s := load(t, "thousand-nodes.toml", overrides...)
	h := &host{scenario: s, name: self, view: &observer{reign: reign{Leader: 2}, hot: 7}}
	for i := range s.Cluster.Servers + spareServers(s) {
		h.add(serverRole, i, "a")
	}
	for i := range s.Gateways() {
		h.add(gatewayRole, i, "a")
	}
	if err := h.addFleet([]string{"b", "c"}); err != nil {
		t.Fatal(err)
	}
	scheduler := &scheduler{host: h}
	for _, o := range occurrences(s) {
		if err := scheduler.choose(o, draw(s, "target", o.number)); err != nil {
			t.Fatal(err)
		}
		var names []string
		for _, p := range o.targets {
			names = append(names, p.name)
		}
		hit = append(hit, strings.Join(names, " "))
	}
	return hit
}

func TestHostsAgreeOnTargets(t *testing.T) {
	a := choices(t, "a")
	if !slices.Equal(a, choices(t, "c")) || slices.Equal(a, choices(t, "a", "seed=2")) {
		t.Error("the targets do not follow from the seed alone")
	}
	if n := len(strings.Fields(a[0])); n != 20 || a[1] == a[3] {
		t.Errorf("2%% of 1,000 machines was %d, or a repeat did not choose anew", n)
	}
}

func TestFollowerPrefersOneThatIsNotHit(t *testing.T) {
	for seed := range 20 {
		hit := choices(t, "a", fmt.Sprint("seed=", seed), "fault=[{at='1s', do='pause', target='follower', for='1m', every='15s'}]")
		if slices.Sort(hit); !slices.Equal(hit, []string{"server-1", "server-3", "server-4", "server-5"}) {
			t.Fatalf("seed %d hit %q", seed, hit)
		}
	}
}

func TestTargetsFollowTheMembership(t *testing.T) {
	hit := choices(t, "a", "servers=3", "fault=[{at='1s', do='replace_server', target='leader'}, {at='9s', do='kill', target='servers'},"+
		"{at='9s', do='kill', target='hot-owner'}]")
	if want := []string{"server-2", "server-1 server-3 server-4", "machine-7"}; !slices.Equal(hit, want) {
		t.Errorf("hit %q, want %q", hit, want)
	}
}

func TestTheZoneIsTheLeaders(t *testing.T) {
	hit := choices(t, "a", "zones=3", "gateways=4", "machines=6", "fault=[{at='1s', do='kill', target='zone'}]")
	if want := []string{"server-2 server-5 gateway-2 machine-1 machine-4"}; !slices.Equal(hit, want) {
		t.Errorf("hit %q, want %q", hit, want)
	}
}

func TestBothEndsHeedACutBetweenZones(t *testing.T) {
	o := &occurrence{Fault: &scenario.Fault{OneWay: true}, targets: []*process{{zone: 1}}}
	for zone, want := range []fault.Network{{CutFrom: 0b10}, {CutTo: 0b11111101}} {
		var got fault.Network
		if (&process{zone: zone}).cutBetweenZones(&got, o); got != want {
			t.Errorf("zone %d has %+v, want %+v", zone, got, want)
		}
	}
}

func TestADeployTakesTheMachinesInTurn(t *testing.T) {
	hit := choices(t, "a", "machines=5", "fault=[{at='0s', do='stop', target='machines:2', every='1s', until='3s', in_turn=true}]")
	if want := []string{"machine-0 machine-1", "machine-2 machine-3", "machine-4 machine-0"}; !slices.Equal(hit, want) {
		t.Errorf("hit %q, want %q", hit, want)
	}
}
