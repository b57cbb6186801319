package report

import "testing"

func TestOnlyWhatLastsOfAFaultCounts(t *testing.T) {
	r := Report{Faults: []Fault{{StartS: 1.01, EndS: 6.01}, {StartS: 7, EndS: 9}}}
	for i, p99 := range []float64{8, 500, 500, 500, 20, 40, 12, 900, 900} {
		s := Second{Second: i, P99Ms: p99}
		if i != 0 && i != 6 {
			s.Faults = []string{"slow_net"}
		}
		r.Timeline = append(r.Timeline, s)
	}
	if r.FillLasting(); r.Lasting != (Lasting{CalmP99Ms: 10, P99Ms: 30, TimesCalm: 3}) {
		t.Errorf("got %+v", r.Lasting)
	}
}
