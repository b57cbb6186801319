// A zone with 2,000 workers loses its link to the leader's zone, and still reaches the third.
package main

import (
	"fmt"

	"github.com/driftproof/driftproof"
)

func main() {
	startZones()
	far := leader()
	near := far%3 + 1
	judgeCrowd(2000, func(int) driftproof.Config { return driftproof.Config{Zone: zoneOf(near)} }, func() {
		for _, gateway := range []int{0, 3} {
			drop(far+gateway, fmt.Sprintf("ip saddr { 192.0.2.%d, 192.0.2.%d, 192.0.2.254 }", near, near+3))
			drop(near+gateway, fmt.Sprintf("ip saddr { 192.0.2.%d, 192.0.2.%d }", far, far+3))
		}
	})
}
