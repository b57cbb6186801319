package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof"
)

// Every server's log goes back, and their runs do not. What is appended afterward must be read back as it was sent.
func TestAppendsAfterALossOfTheLogAreNotTakenForOldRuns(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.check(c.write(100))
	for _, l := range c.leases {
		c.check(l.Release(c.ctx))
	}
	saved := t.TempDir()
	for _, n := range c.layout.Servers {
		c.stop(n)
		c.check(os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(filepath.Join(n.Dir, "log"))))
		c.start(n)
	}
	lost, err := c.client.Acquire(c.ctx, "lost")
	c.check(err)
	for range 60 {
		_, err := lost.Append(nil, make([]byte, 16<<10))
		c.check(err)
	}
	for _, n := range c.layout.Servers {
		c.until("the events are in merged runs", func() bool { return len(c.files(n, "*-L2-*")) >= 2 })
	}
	c.check(c.client.Close())
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.check(os.RemoveAll(filepath.Join(n.Dir, "log")))
		c.check(os.CopyFS(filepath.Join(n.Dir, "log"), os.DirFS(filepath.Join(saved, n.Name))))
		c.check(os.RemoveAll(n.WitnessDir))
		c.start(n)
	}
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
	for i := range c.leases {
		c.leases[i], err = c.client.Acquire(c.ctx, streamName(i))
		c.check(err)
	}
	c.check(c.write(500))
	if info, err := c.client.Describe(c.ctx, "lost"); err == nil && info.Next > 1 {
		t.Fatalf("the log did not go back: %+v", info)
	}
	c.readBack()
	c.wantAgreement()
}
