package operations

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

func TestASlowDiskShowsInItsStageAndAReaderUnderItsKey(t *testing.T) {
	t.Parallel()
	const delay = 120 * time.Millisecond
	c := open(t, local.Config{Servers: 1, StorageSets: 1, Secure: true})
	server, disks := c.Servers[0], map[string][]func(time.Duration){}
	disks["commit"] = append(disks["commit"], faultsOf(t, server).SetSyncDelay)
	for _, n := range c.Sets[0] {
		disks["store"] = append(disks["store"], faultsOf(t, n).SetSyncDelay)
	}
	check(t, c.Start(deadline(t)))
	c.addSet(c.Sets[0])
	c.set("drain", "0")
	for stage, delays := range disks {
		lease, err := c.client().Acquire(deadline(t), stage)
		check(t, err)
		for _, set := range delays {
			set(delay)
		}
		line := regexp.MustCompile(`slowest append.* ` + stage + `=(\S+) .*set=1 shard_id=\d+ token=\d+ seq=\d+ status=stored client=127.0.0.1:\d+ key=\S`)
		eventually(t, func() error { // a second's slowest may be a copy that the client has sent again
			_, err = lease.Append(fmt.Append(nil, lease.Next()), payload(stage, lease.Next()))
			check(t, err)
			for _, found := range line.FindAllStringSubmatch(readFile(t, server.LogFile), -1) {
				if took, _ := time.ParseDuration(found[1]); took >= delay {
					return nil
				}
			}
			return fmt.Errorf("the log names no append that was slow in the stage %s: %q", stage, regexp.MustCompile("slowest.*").FindAllString(readFile(t, server.LogFile), -1))
		})
		for _, set := range delays {
			set(0)
		}
		if sum := c.scrape(server)[fmt.Sprintf("driftproof_door_append_stage_seconds_sum{stage=%q}", stage)]; sum < delay.Seconds() {
			t.Errorf("the histogram of %s sums up to %v s", stage, sum)
		}
	}

	config, admin := c.config(), c.client().Admin()
	key, secret, err := admin.CreateKey(deadline(t), driftproof.Key{Name: "greedy", Role: driftproof.RoleRead})
	check(t, err)
	config.Key = secret
	for range 3 {
		readAll(t, dial(t, config), "store")
	}
	labels := fmt.Sprintf(`{key="greedy",key_id="%d"}`, key.ID)
	c.shows(server, map[string]float64{"key_read_pages_total" + labels: 3})
	if bytes := c.scrape(server)["driftproof_key_read_bytes_total"+labels]; int(bytes) < 3*len(payload("store", 1)) {
		t.Errorf("three reads count for %v bytes", bytes)
	}
	check(t, admin.RevokeKey(deadline(t), key.ID))
	if _, shown := c.scrape(server)["driftproof_key_read_pages_total"+labels]; shown {
		t.Error("a key that is revoked still has a series")
	}
}
