package main

import (
	"fmt"

	dp "github.com/driftproof/driftproof"
)

// Five servers stand two, two and one in three zones. The link of the leader's zone loses its full packets, as with a wrong MTU.
// The control has the same fault on the link of the leader alone.
func trial() {
	threeZones(5) // servers 1 and 4 are in the east, 2 and 5 in the west, and 3 in the north
	startCluster([]int{1, 2, 3, 4, 5}, nil)
	lead(servers[0])
	do("driftproof leader prefer east west")
	w := writer("scans", 3000, dp.Config{Zone: "west"})
	admin = dial(dp.Config{Addrs: doors(servers[2:3]), NoDiscovery: true})
	sleep(3)
	lead(servers[0])
	faulty, sound := []*node{servers[0], servers[3]}, []*node{servers[1], servers[2], servers[4]}
	if control {
		faulty, sound = servers[:1], servers[1:]
	}
	between(faulty, sound, func(l *link) { l.largest.Store(1400) })
	sleep(45)
	report(w)
	fmt.Println(do("cd %s; grep -E 'stepping down|handing' server-*.log | sort -t= -k2 | cut -c1-150; grep 'new leader' server-3.log", work))
	verdict(w.longest() >= seconds(25), "three of the five servers and their links were sound, and an append waited for %v; Held() is %v", w.longest(), w.lease.Held())
}
