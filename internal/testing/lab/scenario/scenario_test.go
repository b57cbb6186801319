package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimal = `
duration = "10s"
[fleet]
machines = 2
workers = 4
shards = 100
[traffic]
rate = 1000
`

func TestShippedScenariosSurviveARoundTrip(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.toml")
	small, _ := filepath.Glob("../../../../scenarios/*/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range append(paths, small...) {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		data, err := s.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Parse(data); err != nil || !reflect.DeepEqual(s, again) {
			t.Errorf("%s: read back %+v, %v; want %+v", path, again, err, s)
		}
	}
}

func TestErrorsNameTheMistake(t *testing.T) {
	const fault = "[[fault]]\nat = '1s'\n"
	for extra, want := range map[string]string{
		"zipph = 1":                "line 9: unknown key traffic.zipph",
		"payload = { mean = 3 }":   "mean",
		"zipf = 'steep'":           "zipf",
		"zipf = nan":               "traffic.zipf",
		"hot = [2000]":             "traffic.hot adds up to 2000",
		"hot_moves_every = 'soon'": `"soon" is not a duration`,
		"hot_moves_every = 5":      `"5" is not a duration`,

		"[[reader]]\nkind = 'skim'":                `unknown kind "skim"`,
		"[[reader]]\nkind = 'tail'\npick = 'odd'":  `unknown pick "odd"`,
		"[expect]\n'wait_ms.p98' = { max = 1 }":    `"wait_ms.p98"`,
		"[expect]\n'wait_ms.p99' = { below = 1 }":  "below",
		"[expect]\n'wait_ms.p99' = {}":             "needs min or max",
		fault + "do = 'melt'\ntarget = 'leader'":   `unknown do "melt"`,
		fault + "do = 'kill'\ntarget = 'boss'":     `unknown target "boss"`,
		fault + "do = 'kill'":                      "kill needs a target",
		fault + "do = 'wipe'\ntarget = 'gateway'":  `wipe cannot have the target "gateway"`,
		fault + "do = 'slow_net'\ntarget='leader'": "needs the key delay",

		"[cluster]\nzone_round_trip = '2ms'":                                "needs cluster.zones",
		"[history]\npast = '1h'":                                            "need each other",
		"[history]\npast = '1h'\npast_rate = 5":                             "needs history.bucket_delay",
		"[[reader]]\nkind = 'subject'\nrate = 5":                            "needs history.past",
		"[cluster]\nzones = 9":                                              "cluster.zones is 9",
		"[cluster]\ngateway_cores = 2":                                      "needs cluster.gateways",
		fault + "do = 'kill'\ntarget = 'zone'":                              "needs cluster.zones",
		fault + "do = 'take_cores'\nshare = 25":                             "such as 0.25",
		fault + "do = 'bad_udp'\ntarget = 'machines:1'":                     "needs the key udp",
		fault + "do = 'bad_udp'\ntarget = 'machines:1'\nudp = { loss = 5 }": "udp.loss is 5",
		fault + "do = 'partition'\ntarget = 'leader'\nfrom = 'zones'":       "needs the target zone",

		fault + "do = 'kill'\ntarget = 'machines:3'":                "more than fleet.machines",
		fault + "do = 'kill'\ntarget = 'machines:101%'":             "machines:101%",
		fault + "do = 'kill'\ntarget = 'leader'\nreboot = true":     "reboot does not go with kill",
		fault + "do = 'partition'\ntarget = 'leader'\nfrom = 'foe'": `unknown from "foe"`,
	} {
		if _, err := Parse([]byte(minimal + extra)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", extra, err, want)
		}
	}
}

func TestWindowsFile(t *testing.T) {
	if _, err := Parse([]byte("\ufeff" + strings.ReplaceAll(minimal, "\n", "\r\n"))); err != nil {
		t.Fatal(err)
	}
}

func TestOverrides(t *testing.T) {
	file := []byte(minimal + "[[fault]]\nat = '1s'\ndo = 'kill'\ntarget = 'leader'")
	s, err := Parse(file, "rate=50", "seed=7", "duration=3s", "traffic.payload.max=999", "hot=[10, 20]",
		"fault.0.target=machines:50%", "cluster.gateways=2", "expect.wait_ms.p99={max=4}")
	if err != nil {
		t.Fatal(err)
	}
	if s.Traffic.Rate != 50 || s.Seed != 7 || s.Duration.Duration != 3*time.Second || s.Traffic.Payload != (Payload{200, 600, 999}) ||
		len(s.Traffic.Hot) != 2 || s.Faults[0].Target.Count(2) != 1 || s.Gateways() != 2 || *s.Expect["wait_ms.p99"].Max != 4 {
		t.Errorf("got %+v", s)
	}
	for _, bad := range []string{"speed=1", "rate", "fault.1.at=1s", "rate=fast", "duration.long=1"} {
		if _, err := Parse(file, bad); err == nil || !strings.Contains(err.Error(), bad) {
			t.Errorf("--set %s: got %v", bad, err)
		}
	}
}

func TestGatewaysLeftOut(t *testing.T) {
	for overrides, want := range map[string]int{"workers=40000": 4, "workers=4000": 0, "workers=40000 share_connection=true": 0} {
		s, err := Parse([]byte(minimal), strings.Fields(overrides)...)
		if err != nil {
			t.Fatal(err)
		}
		if got := s.Gateways(); got != want {
			t.Errorf("%s: %d gateways, want %d", overrides, got, want)
		}
	}
}
