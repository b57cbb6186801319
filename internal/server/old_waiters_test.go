package server_test

import "testing"

// Until the upgrade is finished, a session has one place in a queue, so the waiters beyond the client's 63 spare sessions have none.
func TestMoreWaitersThanSpareSessionsAreAllServedDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	c := openKeptCluster(t, "testdata/v2/cluster.zip", 1)
	c.check(c.startAll())
	c.wantWhole()
	first, err := c.client.Acquire(c.ctx, "queued")
	c.check(err)
	const waiters = 100
	done := make(chan error, waiters)
	for range waiters {
		go func() {
			l, err := c.client.Acquire(c.ctx, "queued")
			if err == nil {
				err = l.Release(c.ctx)
			}
			done <- err
		}()
	}
	c.until("every spare has a place", func() bool {
		info, err := c.client.Describe(c.ctx, "queued")
		return err == nil && info.Waiters == 63
	})
	c.check(first.Release(c.ctx))
	for range waiters {
		c.check(<-done)
	}
}
