// The certificate of one of three gateways is revoked, while each has 2,000 workers. All share two cores.
package main

import "github.com/driftproof/driftproof"

func main() {
	keepToTwoCores()
	startCluster(3)
	judgeCrowd(6000, func(int) driftproof.Config { return driftproof.Config{} }, func() { cli("cert", "revoke", work+"/etc/gateway-1") })
}
