package bundler

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
)

func TestOnlyADoorInAZonePacksTightly(t *testing.T) {
	for _, zone := range []string{"", "a"} {
		net := transport.New(transport.Config{Cluster: "test", Zone: zone})
		defer net.Close()
		if got := packsTightly(net); got != (zone != "") {
			t.Errorf("in the zone %q it is %v", zone, got)
		}
	}
}
