package main

import (
	"fmt"

	dp "github.com/driftproof/driftproof"
)

// The way from the leader to a set fails for 0.3 s, and comes back over a path that loses full packets. In the control it comes back sound.
func trial() {
	makeSites(7)
	startCluster([]int{1, 2, 3}, []int{4})
	addSet([]int{5, 6, 7})
	do("driftproof set drain 0")
	var w *user
	for i := range 12 {
		w = writer(fmt.Sprint("scans/", i), 100, dp.Config{})
	}
	r, f := reader("scans/0", 600, dp.Config{}), feeder("scans/", dp.Config{})
	sleep(4)
	first := []*node{leader()}
	between(first, storage, cut)
	if !control {
		between(first, storage, func(l *link) { l.largest.Store(1400) })
	}
	sleep(0.3)
	between(first, storage, func(l *link) { l.cut.Store(false) })
	sleep(50)
	report(w, r, f)
	waited := min(r.longest(), f.longest())
	verdict(waited >= seconds(40), "reads and feeds waited for %v; the leader was %v and is %v", waited, first[0], leader())
}
