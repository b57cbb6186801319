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
			drop(far+gateway, fmt.Sprintf("ip saddr { 10.77.%d.2, 10.77.%d.2, 10.77.%d.1 }", near, near+3, far+gateway))
			drop(near+gateway, fmt.Sprintf("ip saddr { 10.77.%d.2, 10.77.%d.2 }", far, far+3))
		}
	})
}
