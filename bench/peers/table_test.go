package main

import (
	"encoding/xml"
	"reflect"
	"strings"
	"testing"
)

func TestTableKeepsTheBestAndReadsBack(t *testing.T) {
	r := results{Machine: machine{CPU: "A <&> B"}, Trials: []trial{
		{System: "a", Conns: 2, Peak: point{Achieved: 900}, Ladder: []point{{Offered: 10, P99: 1}, {Offered: 100, Overloaded: true}}},
		{System: "a", Conns: 4, Peak: point{Achieved: 800}, Ladder: []point{{Offered: 10, P99: 2}, {Offered: 100, P99: 30}}},
		{System: "a", Conns: 8, Peak: point{Achieved: 5000}, Ladder: []point{{Offered: 10, P99: 0.1}}, Failure: "lost an event"},
		{System: "b", Conns: 2, Peak: point{Achieved: 50}, Ladder: []point{{Offered: 10, P99: 5}, {Offered: 100, Overloaded: true}}},
	}}
	table := r.table()
	for _, want := range []string{"1.00@2", "30.00@4", "900@2", behindCell, "left out: a@8"} {
		if !strings.Contains(table, want) {
			t.Errorf("%q is not in:\n%s", want, table)
		}
	}
	_, curves, err := parseTable("earlier output\n7 8 9\n" + table)
	want := []curve{{"a", []float64{10, 100}, []float64{1, 30}, 900}, {"b", []float64{10}, []float64{5}, 50}}
	if err != nil || !reflect.DeepEqual(curves, want) {
		t.Errorf("read back %v and %v, want %v", curves, err, want)
	}
	chart, err := drawChart(table)
	if err == nil {
		err = xml.Unmarshal(chart, new(struct{}))
	}
	if err != nil {
		t.Errorf("the chart: %v", err)
	}
	if _, err := drawChart("no table"); err == nil {
		t.Error("a text with no table was drawn")
	}
}
