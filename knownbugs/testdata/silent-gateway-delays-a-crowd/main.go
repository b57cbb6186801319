// One of three gateways falls silent, while each has 2,000 workers. UDP does not pass, and all share two cores.
package main

import "github.com/driftproof/driftproof"

func main() {
	keepToTwoCores()
	apart = true
	startCluster(3)
	for i := range nodes {
		drop(i, "meta l4proto udp")
	}
	judgeCrowd(6000, func(int) driftproof.Config { return driftproof.Config{} }, func() { drop(4, "") })
}
