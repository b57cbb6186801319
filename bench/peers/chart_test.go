package main

import (
	"encoding/xml"
	"strings"
	"testing"
)

func TestChartShowsEveryRun(t *testing.T) {
	const lines = `{"system":"driftproof","connections":9,"best":{"rate":250000,"server_us":31.26},"kill":{"longest":200}}
{"system":"etcd","connections":9,"kill":{"longest":1312.5}}
{"system":"driftproof","connections":9,"best":{"rate":200000,"server_us":31.3},"kill":{"longest":300}}
`
	svg, err := drawChart([]byte(lines))
	if err == nil {
		err = xml.Unmarshal(svg, new(struct{}))
	}
	if err != nil {
		t.Fatal(err)
	}
	for want, times := range map[string]int{">200k to 250k<": 1, ">31.3<": 1, ">200 to 300<": 1, ">1310<": 1, ">none<": 2, "<circle": 7, "NATS": 0} {
		if got := strings.Count(string(svg), want); got != times {
			t.Errorf("%q is there %d times, want %d, in:\n%s", want, got, times, svg)
		}
	}
	for _, bad := range []string{"", "no JSON", lines + `{"system":"nats","connections":10}`} {
		if _, err := drawChart([]byte(bad)); err == nil {
			t.Errorf("%q was drawn", bad)
		}
	}
}
