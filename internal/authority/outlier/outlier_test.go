package outlier

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestADoorIsSlowOnlyBesideItsPeers(t *testing.T) {
	for _, c := range []struct {
		name       string
		ms         [][]time.Duration // of doors a, b and so on; the last is repeated
		were, want string
	}{
		{"one is far", [][]time.Duration{{1}, {25}, {2}}, "", "b"},
		{"one of two", [][]time.Duration{{25}, {1}}, "", "a"},
		{"the only one", [][]time.Duration{{900}}, "", ""},
		{"all alike", [][]time.Duration{{300}, {500}, {400}}, "", ""},
		{"all are busy, and one more so", [][]time.Duration{{100}, {900}, {120}}, "b", ""},
		{"a few milliseconds", [][]time.Duration{{1}, {9}, {1}}, "", ""},
		{"a passing stall", [][]time.Duration{{1}, {1, 400}, {1}}, "", ""},
		{"most are slow, and the rest can take the clients of only one", [][]time.Duration{{1}, {90}, {100}}, "", "c"},
		{"half are slow", [][]time.Duration{{1}, {90}, {100}, {2}}, "", "bc"},
		{"a little better", [][]time.Duration{{1}, {9}, {1}}, "b", "b"},
		{"recovered", [][]time.Duration{{1}, {50, 50, 50, 50, 50, 1}, {1}}, "b", ""},
	} {
		var group []Speed
		for i, ms := range c.ms {
			var door Trips
			for k := range Kept {
				door.Add(ms[min(k, len(ms)-1)] * time.Millisecond)
			}
			speed, _ := door.Speed(string(rune('a' + i)))
			group = append(group, speed)
		}
		slow := Slow(group, strings.Split(c.were, ""))
		if slices.Sort(slow); strings.Join(slow, "") != c.want {
			t.Errorf("%s: the slow doors are %q, want %q", c.name, slow, c.want)
		}
	}
}
