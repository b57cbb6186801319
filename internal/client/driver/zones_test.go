package driver

import (
	"testing"
	"time"
)

// The client's zone has lost its link to the leader's, so only the doors of the third are of use.
func TestDatagramsTryEachZoneBeforeASecondDoorOfAny(t *testing.T) {
	repeat(t, 10, 12, 1, func(c *cluster) {
		c.config.Zone, c.spread = "here", time.Hour
		here, leaders, third := c.gateways[:4], c.gateways[4:8], c.gateways[8:]
		for zone, doors := range map[string][]string{"here": here, "leaders": leaders, "third": third} {
			c.change(func(d *door) { d.zone = zone }, doors...)
		}
		c.startWithDatagrams()
		c.set(cutOff, here...)
		c.set(unreachable, append(c.servers, leaders...)...)
		took := c.append()
		c.want(took <= 3*time.Second, "an append took %v, which is more than a crowd's four tries", took)
	})
}

func TestTheZoneOfADoorThatMissesTheLeaderIsTriedLast(t *testing.T) {
	repeat(t, 10, 6, 1, func(c *cluster) {
		c.config.Zone, c.spread = "here", time.Hour
		here := c.gateways[:3]
		c.change(func(d *door) { d.zone = "here" }, here...)
		c.startWithDatagrams()
		c.set(cutOff, here...)
		took := c.append()
		c.want(took <= 600*time.Millisecond, "an append took %v, which is more than a crowd's first try", took)
	})
}
