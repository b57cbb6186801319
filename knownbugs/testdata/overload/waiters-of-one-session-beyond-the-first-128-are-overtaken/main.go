// 140 calls of one session wait for a shard, and then one of another session does. In the control there are 120.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	client, earlier := dial(driftproof.Config{}), 140
	if control {
		earlier = 120
	}
	session := func() *driftproof.Session { return must(client.NewSession(bg, driftproof.SessionConfig{})) }
	held, shared, late := must(session().Acquire(bg, "s")), session(), session()
	waiters := func() int { return must(client.Describe(bg, "s")).Waiters }
	turns := make(chan *driftproof.Session)
	wait := func(s *driftproof.Session) {
		lease := must(s.Acquire(bg, "s"))
		turns <- s
		need(lease.Release(bg), "a release")
	}
	for range earlier {
		go wait(shared)
	}
	until(5*time.Second, func() bool { return waiters() == earlier })
	queued := waiters()
	go wait(late)
	until(10*time.Second, func() bool { return waiters() > queued })
	need(held.Release(bg), "a release")
	for <-turns != late {
		earlier--
	}
	if earlier > 0 {
		exit(1, "BUG: the latest waiter overtook %d earlier ones", earlier)
	}
	exit(0, "ok: the latest waiter came last")
}
