package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// eachKept runs a test on each of some clusters in testdata, whose README describes them.
func eachKept(t *testing.T, names []string, test func(*oldCluster)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(openKeptCluster(t, "testdata/"+name+".zip", 0))
		})
	}
}

func (c *oldCluster) wantVersion(want int) {
	c.t.Helper()
	if status, err := c.client.Admin().Status(c.ctx); err != nil || status.ClusterVersion != want {
		c.t.Fatalf("the cluster is at version %d, not at %d (%v)", status.ClusterVersion, want, err)
	}
}

func (c *oldCluster) raise() {
	c.until("the upgrade is finished", func() bool { return c.client.Admin().RaiseVersion(c.ctx, version.Newest) == nil })
}

// wantSharesToResume requires that the shares of the kept feed together give exactly the events after their positions.
func (c *oldCluster) wantSharesToResume() {
	got := map[string]driftproof.Seq{}
	for share, position := range c.SharePositions {
		for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Share: share, Shares: len(c.SharePositions), Position: position}) {
			c.check(err)
			for _, e := range page.Events {
				if want := c.Streams[e.Shard].Fed + got[e.Shard]; e.Seq != want {
					c.t.Fatalf("share %d gave event %d of %s, where %d was due", share, e.Seq, e.Shard, want)
				}
				got[e.Shard]++
			}
		}
	}
	for shard, s := range c.Streams {
		if c.SharePositions != nil && s.Fed+got[shard] != s.Next {
			c.t.Errorf("the shares ended %s at %d, not at %d", shard, s.Fed+got[shard], s.Next)
		}
	}
}

func (c *oldCluster) wantRevokedKeyRefused() {
	if c.Revoked == "" {
		return
	}
	client, err := driftproof.Dial(c.ctx, driftproof.Config{Addrs: []string{c.sockets.to[c.Doors[0]].String()}, Cluster: c.Cluster, Key: c.Revoked, NoDiscovery: true})
	if err == nil {
		_, err = client.Describe(c.ctx, "a")
		_ = client.Close()
	}
	if !errors.Is(err, driftproof.ErrUnauthenticated) {
		c.t.Errorf("the revoked key got %v", err)
	}
}

func TestTheDataOfEveryReleaseOpensWhole(t *testing.T) {
	eachKept(t, []string{"v1/cluster", "v2/cluster", "v3/cluster", "v4/cluster", "v4/raised", "v4/founded", "v5/cluster", "v5/raised", "v5/founded",
		"v6/cluster", "v6/raised", "v6/founded", "v7/cluster", "v7/raised", "v7/founded"}, func(c *oldCluster) {
		want := func(at int) {
			c.wantWhole()
			c.wantVersion(at)
			c.wantSharesToResume()
			c.wantRevokedKeyRefused()
		}
		c.check(c.startAll())
		want(version.Oldest)
		c.raise()
		want(version.Newest)

		c.check(c.client.Admin().Erase(c.ctx)) // which seals every window, and has each server write a snapshot
		c.halt()
		c.revive(true)
		c.check(c.startAll())
		want(version.Newest)
		if len(c.StoragePeers) > 0 { // the first release had neither sets nor groups
			c.wantGroupToResume()
		}
		c.check(c.client.Admin().Revoke(c.ctx, "a", c.Streams["a"].Token))
		if _, err := c.client.TryAcquire(c.ctx, "a"); !errors.Is(err, driftproof.ErrBusy) {
			c.t.Errorf("a shard whose holder may still believe in its lease gave %v", err)
		}
	})
}

func TestCopiesFromBeforeTheUpgradeNeedAVouchOnNewMachines(t *testing.T) {
	eachKeptNeedsAVouch(t, func(c *oldCluster) { c.revive(true) })
}

// A witness may be as old as its folder, which only a record could show.
func TestAnUpgradeWithWitnessesAndNoRecordsNeedsAVouch(t *testing.T) {
	eachKeptNeedsAVouch(t, func(*oldCluster) {})
}

// eachKeptNeedsAVouch starts each release's servers with empty records.
func eachKeptNeedsAVouch(t *testing.T, prepare func(*oldCluster)) {
	eachKept(t, []string{"v1/cluster", "v2/cluster", "v3/cluster", "v4/cluster", "v5/cluster", "v6/cluster", "v7/cluster"}, func(c *oldCluster) {
		c.newRecords = true
		prepare(c)
		c.check(c.startAll())
		admin := c.door(0, c.Admin).Admin()
		c.until("the servers wait", func() bool {
			status, _ := admin.Status(c.ctx)
			if status.Leader != 0 {
				c.t.Fatal("the servers have a leader")
			}
			return strings.Contains(fmt.Sprint(status.Reasons), "vouch for the disks that went back")
		})
		for i := range c.Doors {
			options := driftproof.VouchOptions{Above: 1, KeepAllKeys: true, KeepRetention: true, LongestLease: new(time.Duration(0))}
			c.until("a vouch is taken", func() bool { return c.door(i, c.Admin).Admin().VouchWith(c.ctx, uint64(i+1), options) == nil })
		}
		c.until("the cluster is healthy", func() bool {
			status, err := admin.Status(c.ctx)
			return err == nil && status.Health == driftproof.Healthy
		})
		c.wantEvents(c.door(0, c.Admin))
	})
}

func TestServersThatAnEarlierReleaseFoundedStart(t *testing.T) {
	eachKept(t, []string{"v3/unstarted", "v4/unstarted", "v5/unstarted", "v6/unstarted", "v7/unstarted"}, func(c *oldCluster) {
		c.newRecords = true
		c.check(c.startAll())
		c.client = c.door(0, "")
		lease, err := c.client.Acquire(c.ctx, "a")
		c.check(err)
		if seq, err := lease.Append(nil, []byte("first")); seq != 1 || err != nil {
			c.t.Errorf("the first append gave %d, %v", seq, err)
		}
		c.wantVersion(version.Oldest)
	})
}

// Without a leader, a server cannot tell what the end of its log is worth, and its rules are not those of this program.
func TestAServerWithEarlierDataServesNothingUntilItsVersionIsRaised(t *testing.T) {
	eachKept(t, []string{"v2/cluster", "v3/cluster", "v4/cluster", "v5/cluster", "v6/cluster"}, func(c *oldCluster) {
		all := c.disks
		c.disks = all[:1]
		c.check(c.startAll())
		request := fmt.Sprintf(`{"shard": "a", "from": %d, "stale": true}`, c.Streams["a"].First)
		c.until("a stale read is refused for the version", func() bool {
			answer := c.post(0, "Read", request)
			if bytes.Contains(answer, []byte("events")) {
				c.t.Fatalf("a stale read gave %s", answer)
			}
			return bytes.Contains(answer, fmt.Append(nil, "serves once a leader has committed version ", version.Oldest))
		})
		c.stopAll()
		c.disks = all
		c.check(c.startAll())
		c.wantWhole()
	})
}

func TestANewClusterBeginsAtTheNewestVersion(t *testing.T) {
	eachKept(t, []string{"v4/unstarted"}, func(c *oldCluster) { // only for its addresses
		c.found(nil)
		c.client = c.door(0, "")
		_, err := c.client.Acquire(c.ctx, "a")
		c.check(err)
		if err := c.client.Admin().RaiseVersion(c.ctx, version.Oldest); !errors.Is(err, driftproof.ErrInvalid) {
			c.t.Errorf("asking for the earlier version gave %v", err)
		}
		c.wantVersion(version.Newest)
	})
}

// found starts a new cluster on the servers' addresses, from a backup if there is one.
func (c *oldCluster) found(from *backup.Backup) {
	c.Cluster, c.disks, c.bucket = "new", c.disks[:len(c.Doors)], c.newDisk()
	for i := range c.disks {
		c.disks[i], c.witnesses[i] = c.newDisk(), c.newDisk()
		c.check(server.Found("", server.Founding{Cluster: c.Cluster, ID: uint64(i + 1), Members: c.members(), Backup: from, FS: c.disks[i], Witness: c.witnesses[i]}))
	}
	c.check(c.startAll())
}

func (c *oldCluster) wantRestored(b *backup.Backup, err error) {
	c.check(err)
	_, err = b.Renew(c.ctx, clock.System{}, backup.Record{}, 1<<52)
	c.check(err)
	c.Position = nil
	for _, s := range c.Streams {
		s.Next = s.InBackup
	}
	c.found(b)
	c.client = c.door(0, c.Admin)
	c.wantEvents(c.client)
	c.wantSettings(c.client)
	c.wantVersion(version.Newest)
	c.wantAgreement()
	for shard, s := range c.Streams {
		info, err := c.client.Describe(c.ctx, shard)
		if c.check(err); info.Held || string(info.Cursor) != fmt.Sprint(s.Next-1) {
			c.t.Errorf("%s is %+v", shard, info)
		}
	}
	c.wantRevokedKeyRefused()
}

func TestABackupFileOfAnEarlierReleaseIsRestored(t *testing.T) {
	eachKept(t, []string{"v1/cluster", "v3/cluster", "v4/cluster", "v5/cluster", "v6/cluster", "v7/cluster"}, func(c *oldCluster) {
		c.wantRestored(backup.Open(c.ctx, bytes.NewReader(c.read("backup"))))
	})
}

func TestARepositoryOfAnEarlierReleaseIsRestored(t *testing.T) {
	eachKept(t, []string{"v3/cluster", "v4/cluster", "v5/cluster", "v6/cluster", "v7/cluster"}, func(c *oldCluster) {
		repository := backup.Repository{Objects: archive.New(archive.Folder{FS: c.load("backups"), Dir: "."}, clock.System{}),
			Scratch: func() (backup.Scratch, error) { return os.CreateTemp(c.t.TempDir(), "") }}
		if all, err := repository.List(c.ctx); len(all) != 2 || err != nil {
			c.t.Errorf("the repository has %+v (%v)", all, err)
		}
		c.wantRestored(repository.Open(c.ctx, ""))
	})
}

// post calls the HTTP API of a server with the admin key, and returns the body of the answer.
func (c *oldCluster) post(server int, method, request string) []byte {
	url := "http://" + c.sockets.to[c.Doors[server]].String() + "/driftproof.v1.Driftproof/" + method
	req, err := http.NewRequestWithContext(c.ctx, http.MethodPost, url, strings.NewReader(request))
	c.check(err)
	req.Header.Set("Authorization", "Bearer "+c.Admin)
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	c.check(err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	c.check(err)
	return answer
}

// drain returns the events that a feed gives, and its last position.
func (c *oldCluster) drain(options driftproof.FeedOptions) (events int, position []byte, _ error) {
	for page, err := range c.client.Feed(c.ctx, options) {
		if err != nil {
			return 0, nil, err
		}
		events, position = events+len(page.Events), page.Position
	}
	return events, position, nil
}

func TestSharesThatAreSplitInDifferentWaysAreNotMixed(t *testing.T) {
	eachKept(t, []string{"v1/cluster"}, func(c *oldCluster) {
		c.check(c.startAll())
		c.wantWhole()
		_, even, err := c.drain(driftproof.FeedOptions{Shares: 2})
		c.check(err)
		for i, step := range []struct {
			options driftproof.FeedOptions
			refusal string
		}{
			{driftproof.FeedOptions{Position: c.Position, Shares: 2}, "start new shares"},
			{driftproof.FeedOptions{Position: c.Position, Shares: 2, BlockSplit: true}, "start new shares"},
			{driftproof.FeedOptions{Position: even, Shares: 2}, "<nil>"},
			{driftproof.FeedOptions{Position: even, Shares: 2, BlockSplit: true}, "splits the streams evenly"},
			{driftproof.FeedOptions{Position: even, BlockSplit: true}, "is for share 0 of 2"},
			{driftproof.FeedOptions{Shares: 2, Share: 1, BlockSplit: true}, "splits the streams evenly"},
		} {
			if _, _, err := c.drain(step.options); !strings.Contains(fmt.Sprint(err), step.refusal) {
				c.t.Errorf("step %d gave %v", i, err)
			}
		}

		_, whole, err := c.drain(driftproof.FeedOptions{Position: c.Position, BlockSplit: true})
		c.check(err)
		lease, err := c.client.Acquire(c.ctx, "new")
		c.check(err)
		_, err = lease.Append(nil, nil)
		c.check(err)
		if events, _, err := c.drain(driftproof.FeedOptions{Position: whole, BlockSplit: true}); events != 1 || err != nil {
			c.t.Errorf("as the whole feed, a share's position gave %d events (%v)", events, err)
		}
	})
}
