// Two workers share a pool. The handlers of one wait for a source that never answers. In the control they return an error.
package main

import (
	"errors"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	startCluster(0)
	cli("pool", "create", "p", "--shards", "8")
	waiting := make(chan struct{}, 1<<10)
	go dial(driftproof.Config{}).Work(bg, "p", func(l *driftproof.Lease) error {
		waiting <- struct{}{}
		if !control {
			<-l.Draining().Done()
		}
		return errors.New("the source did not answer")
	})
	<-waiting

	var served sync.Map
	go dial(driftproof.Config{}).Work(bg, "p", func(l *driftproof.Lease) error {
		if _, err := l.Append(nil, random(10)); err != nil {
			return err
		}
		served.Store(l.Shard(), true)
		<-l.Draining().Done()
		return nil
	})
	idle := 0
	if !until(60*time.Second, func() bool {
		idle = 8
		served.Range(func(_, _ any) bool { idle--; return true })
		return idle == 0
	}) {
		exit(1, "BUG: after 60 s, %d of 8 shards had stored nothing, though one worker is sound", idle)
	}
	exit(0, "ok: the sound worker has served every shard")
}
