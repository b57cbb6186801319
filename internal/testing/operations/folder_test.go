package operations

import (
	"os"
	"testing"

	"github.com/driftproof/driftproof"
)

func TestANodeWhoseFolderIsGoneIsNotCalledFull(t *testing.T) {
	c, _ := startOneSet(t)
	leader, _ := c.roles()
	check(t, os.Rename(c.Sets[0][0].Dir, c.Sets[0][0].Dir+".moved"))
	c.says(driftproof.Degraded, "may have been deleted or unmounted")

	check(t, os.Rename(leader.Dir, leader.Dir+".moved"))
	select {
	case <-leader.Done():
	case <-deadline(t).Done():
		t.Fatal("the leader runs on without its folder")
	}
	log, err := os.ReadFile(leader.LogFile)
	check(t, err)
	check(t, contains(string(log), "the data folder has been deleted or moved"))
	put(t, c.client(), "dock", 1)
}
