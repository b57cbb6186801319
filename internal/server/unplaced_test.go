package server_test

import (
	"io"
	"math"
	"net/http"
	"path"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// eventsInBundles counts the events that some segments' bundles claim.
func (c *oldCluster) eventsInBundles(from *disk.Mem, dir string) (events int) {
	copied := c.newDisk()
	c.check(copied.MkdirAll(bundlelog.Dir))
	for _, name := range from.Files() {
		if path.Dir(name) == path.Join("sets/1", dir) {
			data, err := disk.ReadFile(from, name)
			c.check(err)
			c.check(disk.Replace(copied, path.Join(bundlelog.Dir, path.Base(name)), func(w io.Writer) error {
				_, err := w.Write(data)
				return err
			}))
		}
	}
	log, err := bundlelog.Open(bundlelog.Config{FS: copied})
	c.check(err)
	defer log.Close()
	for _, name := range log.Names(bundlelog.Windows{End: math.MaxUint64}) {
		var bundle wire.Bundle
		if body, err := log.Get(name, bundlelog.AnySum, nil); err == nil && bundle.Parse(body) == nil {
			for _, a := range bundle.Appends {
				events += int(a.Count)
			}
		}
	}
	return events
}

// backUp reports whether a backup was taken.
func (c *oldCluster) backUp() bool {
	req, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+c.sockets.to[c.Doors[0]].String()+backup.Reach{}.Target(), nil)
	c.check(err)
	req.Header.Set("Authorization", "Bearer "+c.Admin)
	resp, err := http.DefaultClient.Do(req)
	c.check(err)
	defer resp.Body.Close()
	return backup.ReadAnswer(resp, resp.Body, func(r io.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	}) == nil
}

// loseAllButTheFirstNode empties the disks of the set's other nodes.
func (c *oldCluster) loseAllButTheFirstNode() {
	for i := len(c.Doors) + 1; i < len(c.disks); i++ {
		c.disks[i] = c.newDisk()
	}
}

// No window is sealed until the cluster has version 4, at which the state keeps its verdicts.
func TestBundlesOfAnEarlierReleaseMakeALostRunAgain(t *testing.T) {
	t.Parallel()
	c := openKeptCluster(t, "testdata/v2/cluster.zip", 0)
	c.check(c.startAll())
	c.check(c.servers[len(c.Doors)].Stop())
	c.client = c.door(0, c.Admin)
	for range 3 {
		c.until("a backup has sealed a window", c.backUp)
	}
	c.stopAll()
	c.loseAllButTheFirstNode()
	c.check(c.startAll())
	if loss := c.findLoss(); loss.Streams+loss.Missing > 0 {
		t.Fatalf("the loss is %+v", loss)
	}
	c.wantWhole()
}

// Before version 4 the state kept no verdict of a sealed window.
func TestBundlesThatHaveNoVerdictOutlastAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := openKeptCluster(t, "testdata/v3/away.zip", 0)
	away := c.disks[len(c.Doors)]
	held := c.eventsInBundles(away, bundlelog.Dir)
	c.loseAllButTheFirstNode()
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	c.acceptGapsOnly()
	c.awaitHealth()
	if aside := c.eventsInBundles(away, catalog.AbandonedDir); aside != held || held == 0 {
		t.Errorf("of %d events in bundles, %d were set aside", held, aside)
	}
}
