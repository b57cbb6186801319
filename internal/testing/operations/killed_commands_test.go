package operations

import (
	"errors"
	"fmt"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestAKilledResizeThatIsRunAgainResumesItsGroup(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	succeeds(t, c.command("group", "create", "g", "--shares", "1"))
	client, holding, release := c.client(), make(chan struct{}, 8), make(chan struct{})
	go func() {
		_ = client.Consume(t.Context(), "g", func(*driftproof.Share) error { holding <- struct{}{}; <-release; return nil })
	}()
	<-holding
	paused := func() error {
		if pool, err := client.Admin().Pool(deadline(t), "g"); pool.State != driftproof.PoolPaused {
			return fmt.Errorf("the group is %v: %w", pool.State, err)
		}
		return nil
	}
	resize := c.command("group", "resize", "g", "--shares", "2")
	check(t, resize.Start())
	eventually(t, paused)
	_ = errors.Join(resize.Process.Kill(), resize.Wait())
	close(release)
	succeeds(t, c.command("group", "resize", "g", "--shares", "2"))
	if paused() == nil {
		t.Error("a group stays paused after its resize was killed and run again")
	}
}
