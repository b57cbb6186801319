package main

import dp "github.com/driftproof/driftproof"

// The network drops the packets of the TCP connection on which a gateway reads from its zone's server. The control drops none.
func trial() {
	threeZones(6)
	startCluster([]int{1, 2, 3}, []int{4, 5, 6})
	do("driftproof leader prefer east north")
	must(must(admin.Acquire(soon(30), "large")).Append(nil, noise(20000)))
	w := writer("scans", 10, dp.Config{Zone: "west"})
	r := &user{name: "the same worker's reads", client: w.client}
	r.repeat(0.05, func() error { return readLast(w.client, "large", 60) })
	if !within(30, func() bool { return w.client.Door() == gateways[1].door() && leader() == servers[0] }) {
		giveUp("the client or the leader is not in place")
	}
	sleep(3)
	busiest(gateways[1].site, servers[1].site).dead.Store(!control)
	sleep(30)
	report(w, r)
	verdict(r.longest() >= seconds(20), "a read waited for %v; the status is %s", r.longest(), status().Health)
}
