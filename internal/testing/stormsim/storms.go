package stormsim

import "time"

// A Storm is a kind of run, which can be had in any size.
type Storm struct {
	Name, About string
	// Workers and Rate are the usual size, for one core of nodes unless the storm gives them more.
	Workers, Rate int
	shape         func(c *Config, workers, rate int)
}

// Config returns the storm's run for a fleet that offers so many events a second.
func (s Storm) Config(workers, rate int) Config {
	c := Config{Seed: 1, Gateways: 4, Cores: 1, Steps: []Step{{Seconds: 20, Workers: workers, Rate: rate}}}
	s.shape(&c, workers, rate)
	return c
}

func with(faults ...Fault) func(*Config, int, int) {
	return func(c *Config, _, _ int) { c.Faults = faults }
}

// Storms lists them all.
var Storms = []Storm{
	{"steady", "no fault", 6000, 1000, with()},
	{"ramp-workers", "the fleet and its rate grow to four times their size, in three steps", 4000, 667, func(c *Config, workers, rate int) {
		c.Steps[0].Seconds = 5
		for times := 2; times <= 4; times++ {
			c.Steps = append(c.Steps, Step{Seconds: 15, Workers: times * workers, JoinOver: 10 * time.Second, Rate: times * rate})
		}
	}},
	{"ramp-rate", "the rate goes from a quarter of the given one to four times that", 4000, 160_000, func(c *Config, workers, rate int) {
		c.Steps = nil
		for quarters := 1; quarters <= 16; quarters *= 2 {
			c.Steps = append(c.Steps, Step{Seconds: 8, Workers: workers, Rate: quarters * rate / 4})
		}
	}},
	{"gateway-dies", "one of the gateways is killed", 10_000, 2000, with(Fault{Second: 5, Kind: KillGateway})},
	{"gateway-silent", "one of the gateways is paused for 7 s, on four cores", 6000, 40_000, func(c *Config, _, _ int) {
		c.Cores, c.GatewayCores, c.Steps[0].Seconds = 2, 2, 16
		c.Faults = []Fault{{Second: 5, Kind: PauseGateway, For: 7 * time.Second}}
	}},
	{"leader-dies", "the leader is killed", 10_000, 2000, with(Fault{Second: 5, Kind: KillLeader})},
	{"no-udp", "a gateway is killed, and no worker has UDP", 6000, 1000, func(c *Config, _, _ int) {
		c.WithoutUDP, c.Faults = 1, []Fault{{Second: 5, Kind: KillGateway}}
	}},
	{"last-udp-dies", "the only gateway is killed, and no datagram reaches a server", 2500, 4000, func(c *Config, _, _ int) {
		c.Gateways, c.Cores, c.Skew, c.ServersWithoutUDP, c.Faults = 1, 3, 3, true, []Fault{{Second: 5, Kind: KillGateway}}
	}},
	{"cold-start", "the whole fleet starts at once, on three cores", 11_200, 0, func(c *Config, _, _ int) {
		c.Cold, c.Cores, c.Steps[0].Seconds = true, 3, 180
		c.StopIf = func(r *Report) bool { return r.UpAfter > 0 }
	}},
	{"newcomers", "the fleet doubles within 5 s", 32_000, 5333, func(c *Config, workers, rate int) {
		c.Steps = []Step{{Seconds: 2, Workers: workers, Rate: rate}, {Seconds: 20, Workers: 2 * workers, JoinOver: 5 * time.Second, Rate: 2 * rate}}
	}},
	{"full-link", "a fifth of the workers share a link that has room for a third of their packets", 16_000, 480_000, func(c *Config, workers, rate int) {
		c.Cores, c.GatewayCores = 8, 32
		c.ThinLink = ThinLink{Workers: 0.2, Packets: 2 * rate / 5 / 3, Queue: 50 * time.Millisecond}
		c.Steps = []Step{{Seconds: 2, Workers: workers, Rate: rate / 6}, {Seconds: 15, Workers: workers, Rate: rate}, {Seconds: 8, Workers: workers, Rate: rate / 6}}
	}},
	{"recall", "the workers fill a gateway's uplink of 40 Mbit/s, and a fifth more join their pool", 20, 20_000, func(c *Config, workers, rate int) {
		c.Gateways, c.Cores, c.Uplink, c.Pool, c.EventSize = 1, 4, 5_000_000, 12*workers, 10_000
		c.Steps = []Step{{Seconds: 8, Workers: workers}, {Seconds: 12, Workers: workers, Rate: rate}, {Seconds: 70, Workers: workers * 6 / 5, Rate: rate}}
	}},
	{"takeover", "ten workers are killed while the rate is three times what the nodes carry", 4000, 750_000, with(Fault{Second: 3, Kind: KillWorkers})},
}

// Find returns the storm of that name.
func Find(name string) (_ Storm, found bool) {
	for _, s := range Storms {
		if s.Name == name {
			return s, true
		}
	}
	return Storm{}, false
}
