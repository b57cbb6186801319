package main

import (
	"fmt"

	dp "github.com/driftproof/driftproof"
)

// A firewall stops one follower from opening connections, and those that it has go on. Then the leader is restarted with SIGTERM.
// The control has no firewall.
func trial() {
	threeZones(9)
	startCluster([]int{1, 2, 3}, []int{5, 6})
	addSet([]int{7, 8, 9})
	do("driftproof set drain 0")
	w := writer("scans", 100, dp.Config{Zone: "west"})
	admin = dial(dp.Config{Addrs: doors(gateways[1:]), NoDiscovery: true})
	do("driftproof leader prefer west east")
	if !within(30, func() bool { return leader() == servers[1] }) {
		giveUp("the leader is not at home")
	}
	sleep(4)
	for _, n := range nodes()[1:] {
		links[1][n.site].noDials.Store(!control)
	}
	sleep(5)
	report(w)
	servers[1].stop()
	servers[1].start()
	sleep(45)
	report(w)
	fmt.Println(do("cd %s; grep -E 'stepping down|handing' server-*.log | sort -t= -k2 | cut -c1-170; grep 'new leader' server-3.log", work))
	verdict(w.longest() >= seconds(25), "an append waited for %v, while two servers and the set reached each other", w.longest())
}
