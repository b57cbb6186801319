// The nodes of the leader's zone go on sending, and receive nothing. A third of the workers prefer that zone.
package main

import "github.com/driftproof/driftproof"

func main() {
	startZones()
	deaf := leader()
	judgeCrowd(3000, func(i int) driftproof.Config { return driftproof.Config{Zone: zoneOf(i)} }, func() {
		drop(deaf, "")
		drop(deaf+3, "")
	})
}
