package bundler

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/version"
)

func TestOnlyADoorInAZonePacksTightlyAndOnlyOnceAllCanUnpackThat(t *testing.T) {
	for _, zone := range []string{"", "a"} {
		net := transport.New(transport.Config{Cluster: "test", Zone: zone})
		defer net.Close()
		for _, v := range []uint8{version.V6, version.V7} {
			if err := net.Versions().Learn(v, ""); err != nil {
				t.Fatal(err)
			}
			if got := packsTightly(net); got != (zone != "" && v == version.V7) {
				t.Errorf("in the zone %q at version %d it is %v", zone, v, got)
			}
		}
	}
}
