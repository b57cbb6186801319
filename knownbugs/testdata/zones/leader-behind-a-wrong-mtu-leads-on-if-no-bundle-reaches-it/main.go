package main

import (
	"fmt"

	dp "github.com/driftproof/driftproof"
)

// The leader's link loses full packets in both directions, as with a wrong MTU. In the control it loses only those that it sends.
func trial() {
	makeSites(5)
	startCluster([]int{1, 2, 3}, []int{4, 5})
	var workers []*user
	for i := range 6 {
		workers = append(workers, writer(fmt.Sprint("scans/", i), 2000, dp.Config{}))
	}
	sleep(4)
	first := leader()
	for site := range 6 {
		links[first.site][site].largest.Store(1400)
		if !control {
			links[site][first.site].largest.Store(1400)
		}
	}
	sleep(45)
	report(workers...)
	out, _ := sh("cd %s; grep -E 'stepping down|handing|new leader' %v.log", work, first)
	fmt.Println(out)
	stuck, lost := 0, 0
	for _, w := range workers {
		if w.longest() >= seconds(30) {
			stuck++
		}
		if w.lease.Err() != nil {
			lost++
		}
	}
	verdict(stuck > 0, "%d of %d workers had an append wait for over 30 s, and %d lost their leases; %v led when the fault began", stuck, len(workers), lost, first)
}
