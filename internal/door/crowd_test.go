package door

import (
	"sync"
	"testing"
	"time"
)

func TestLockDoesNotWaitForTheCrowd(t *testing.T) {
	const crowd = 200
	var l crowdLock
	var arrived, done sync.WaitGroup
	passed := 0
	l.Lock()
	arrived.Add(crowd)
	for range crowd {
		done.Go(func() {
			arrived.Done()
			defer l.leave(l.enter())
			passed++
			time.Sleep(2 * time.Millisecond)
		})
	}
	arrived.Wait()
	time.Sleep(5 * time.Millisecond) // lets them queue
	least := crowd
	for range 3 {
		before := passed
		l.Unlock()
		time.Sleep(3 * time.Millisecond)
		l.Lock()
		least = min(least, passed-before)
		if passed == crowd {
			break
		}
	}
	l.Unlock()
	if done.Wait(); least > crowd/2 || passed != crowd {
		t.Errorf("at least %d of %d went first each time", least, passed)
	}
}
