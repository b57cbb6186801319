package replica

import (
	"testing"
	"time"
)

func TestWhenALeaderHasHeardEnough(t *testing.T) {
	const past = time.Millisecond
	for _, row := range []struct {
		name string
		heard
		want bool
	}{
		{"a restart, and all answer", heard{allNodes: true}, true},
		{"a restart, and one is silent", heard{aSet: true, inTerm: briefInquiry}, false},
		{"a restart, and all stay silent", heard{inTerm: briefInquiry + past}, true},
		{"a reboot, and a gateway may yet call", heard{rebooted: true, aSet: true, allNodes: true, inTerm: rebootInquiry}, false},
		{"a reboot, and no gateway has called", heard{rebooted: true, aSet: true, allNodes: true, inTerm: rebootInquiry + past}, true},
		{"a reboot, and a node is silent", heard{rebooted: true, aSet: true, inTerm: longestInquiry, inAll: longestInquiry}, false},
		{"a reboot, and it stays silent over several terms", heard{rebooted: true, aSet: true, inTerm: rebootInquiry + past, inAll: longestInquiry + past}, true},
		{"a reboot, and no set answers", heard{rebooted: true, inTerm: time.Hour, inAll: time.Hour}, false},
	} {
		if row.longest = longestInquiry; row.suffices() != row.want {
			t.Errorf("%s: it suffices: %v", row.name, !row.want)
		}
	}
}
