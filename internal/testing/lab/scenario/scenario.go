// Package scenario reads the TOML files that say who calls the service, how hard, and what breaks
// when. docs/internals/driftlab.md describes the format.
package scenario

import (
	"cmp"
	"fmt"
	"time"
)

// Scenario is one file, with its defaults filled in.
type Scenario struct {
	Name string `toml:"name"`
	Seed uint64 `toml:"seed"`
	// Warmup starts once every shard is held. It is checked but not timed.
	Warmup Duration `toml:"warmup"`
	// Duration is the timed part. Every At counts from its start.
	Duration Duration `toml:"duration"`

	Cluster Cluster          `toml:"cluster"`
	History Storage          `toml:"history"`
	Fleet   Fleet            `toml:"fleet"`
	Traffic Traffic          `toml:"traffic"`
	Phases  []Phase          `toml:"phase,omitempty"` // in order of At
	Readers []Reader         `toml:"reader,omitempty"`
	Faults  []Fault          `toml:"fault,omitempty"`
	Expect  map[string]Bound `toml:"expect,omitempty"` // by dotted report field
}

// Cluster is the service's side.
type Cluster struct {
	Servers int `toml:"servers"`
	// Gateways is nil if the file leaves the number to Scenario.Gateways.
	Gateways *int `toml:"gateways,omitempty"`
	// StorageSets counts the sets beside the servers' own. Each has SetSize nodes, or 3 if that is 0.
	StorageSets int `toml:"storage_sets"`
	SetSize     int `toml:"set_size"`
	// DrainServers leaves all events to those sets.
	DrainServers bool `toml:"drain_servers"`
	// Zones, if set, is how many the processes are spread over. ZoneRoundTrip lies between any two.
	Zones         int      `toml:"zones,omitempty"`
	ZoneRoundTrip Duration `toml:"zone_round_trip,omitempty"`
	// SyncDelay is added to every sync of every node.
	SyncDelay Duration `toml:"sync_delay,omitempty"`
	// GatewayCores, if set, is how many cores the gateways of a host share. All other processes keep off those.
	GatewayCores int `toml:"gateway_cores,omitempty"`
}

// NodesPerSet returns the size of a storage set.
func (c Cluster) NodesPerSet() int { return cmp.Or(c.SetSize, 3) }

// StorageNodes counts the nodes of all storage sets.
func (c Cluster) StorageNodes() int { return c.StorageSets * c.NodesPerSet() }

// Storage says what becomes of stored events. The zero value keeps them all on the servers.
type Storage struct {
	// TrimAfter, if set, is the age at which the lab checks events on every server, and then trims them.
	TrimAfter Duration `toml:"trim_after,omitempty"`
	// Retention, if set, is the age limit of a rule on all streams. See Scenario.Expires.
	Retention Duration `toml:"retention,omitempty"`
	// TrimEvery, if set, is the time between the trims of a stream outside the pool.
	TrimEvery Duration `toml:"trim_every,omitempty"`
	// EraseAt, if set, is when all that has been trimmed is erased.
	EraseAt Duration `toml:"erase_at,omitempty"`
	// ArchiveAfter, if set, is the age at which fully merged runs move to the archive, which is a folder that the servers share.
	ArchiveAfter Duration `toml:"archive_after,omitempty"`
	// BucketDelay, if set, makes the archive a mock of S3 that takes this long for a request.
	BucketDelay Duration `toml:"bucket_delay,omitempty"`
	// Past, if set, is how much made-up history the cluster starts with. It has as many runs as PastRate events a second leave.
	Past     Duration `toml:"past,omitempty"`
	PastRate float64  `toml:"past_rate,omitempty"`
	// WindowBytes and FanIn, if set, make runs small, so that a short scenario takes them through every stage.
	WindowBytes int `toml:"window_bytes,omitempty"`
	FanIn       int `toml:"fan_in,omitempty"`
	// SmallGroup, if set, is the size in bytes up to which windows are merged at once, and not saved up for one larger run.
	SmallGroup int `toml:"small_group,omitempty"`
}

// HasArchive reports whether the cluster has one.
func (h Storage) HasArchive() bool { return h.ArchiveAfter.Duration > 0 || h.BucketDelay.Duration > 0 }

// KeepLocal returns the age at which runs move to the archive. The default is the product's.
func (h Storage) KeepLocal() time.Duration { return cmp.Or(h.ArchiveAfter.Duration, time.Hour) }

// Expires reports whether the age rule may delete events before they are read back. It then covers only the pool.
func (s *Scenario) Expires() bool {
	age := s.History.Retention.Duration
	return age > 0 && age < s.Warmup.Duration+s.Duration.Duration+10*time.Minute
}

// CheckAge returns the age at which events are read back, or 0 if none is deleted and that can wait for the end.
func (s *Scenario) CheckAge() time.Duration {
	if s.Expires() {
		return s.History.Retention.Duration / 4
	}
	return s.History.TrimAfter.Duration
}

// Fleet is the workers' side.
type Fleet struct {
	Machines int `toml:"machines"`
	Workers  int `toml:"workers"`
	// ShareConnection gives a machine's workers one client, which takes far fewer packets and less CPU. It is off because
	// workers in separate processes cannot share one. Turn it on if yours do. See journal/packets.md.
	ShareConnection bool `toml:"share_connection"`
	// These two are driftproof.Config.IdentityDir and driftproof.Pool.ByCount, which say why they are off.
	IdentityDir bool     `toml:"identity_dir"`
	ByCount     bool     `toml:"by_count"`
	Shards      int      `toml:"shards"`
	Lease       Duration `toml:"lease"`
	ClockOffset Duration `toml:"clock_offset"`
	ClockDrift  float64  `toml:"clock_drift"`
	// Partitions, if set, is the number of blocks. The workers then hold those, and not single shards.
	Partitions int `toml:"partitions,omitempty"`
	// OwnSockets gives each worker a UDP socket of its own, even where a machine has thousands, as real workers have. It is off because
	// the fleet then takes more of the cores that the nodes need. Turn it on if there are cores to spare. See journal/append-datagrams.md.
	OwnSockets bool `toml:"own_sockets,omitempty"`
	// UDP holds for all machines, from their start.
	UDP UDP `toml:"udp,inline,omitempty"`
}

// Traffic is the load. Rates are in events a second, and Rate includes Hot.
type Traffic struct {
	Rate           float64   `toml:"rate"`
	Zipf           float64   `toml:"zipf"`
	Hot            []float64 `toml:"hot,omitempty"`
	HotMovesEvery  Duration  `toml:"hot_moves_every"` // 0: never
	Group          int       `toml:"group"`
	Payload        Payload   `toml:"payload,inline"`
	Incompressible bool      `toml:"incompressible"`
	// Preload is how many events are stored before the warm-up.
	Preload int64 `toml:"preload"`
}

// Payload is a log-normal distribution of sizes, in bytes.
type Payload struct {
	Median int `toml:"median"`
	P99    int `toml:"p99"`
	Max    int `toml:"max"`
}

// Phase multiplies every base rate by Scale, from At on.
type Phase struct {
	At    Duration `toml:"at"`
	Scale float64  `toml:"scale"`
}

// Reader is a block of like readers.
type Reader struct {
	Kind  ReaderKind `toml:"kind"`
	Count int        `toml:"count"`
	Pick  Pick       `toml:"pick"`
	Rate  float64    `toml:"rate"` // History and Subject only: reads a second by the whole block
	// At, if set, is when a Feed, Group or Prefix starts to read, from the oldest event.
	At Duration `toml:"at,omitempty"`
}

// ReaderKind says what a reader does.
type ReaderKind string

// The kinds of reader.
const (
	Tail    ReaderKind = "tail"
	History ReaderKind = "history"
	Feed    ReaderKind = "feed"
	Group   ReaderKind = "group"
	Prefix  ReaderKind = "prefix"
	Subject ReaderKind = "subject"
)

// Pick says how a reader chooses its stream.
type Pick string

// The ways to choose.
const (
	PickTraffic Pick = "traffic"
	PickEven    Pick = "even"
	PickHot     Pick = "hot"
)

// Bound limits a report field. Either end may be left out.
type Bound struct {
	Min *float64 `toml:"min,omitempty"`
	Max *float64 `toml:"max,omitempty"`
}

// Duration is a time.Duration that is written as in Go, such as "500ms".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf(`%q is not a duration such as "500ms" or "1m30s"`, text)
	}
	return nil
}

// doorConnections is the most that one door is given, to stay well inside 20,000 open files.
const doorConnections = 13_400

// Connections returns how many connections the workers open.
func (s *Scenario) Connections() int {
	if s.Fleet.ShareConnection {
		return s.Fleet.Machines
	}
	return s.Fleet.Workers
}

// Gateways returns how many gateways to run. If the file does not say, that is none while the
// servers' doors could take the fleet with one server down and half their room left for the
// servers' own work, and otherwise enough for the whole fleet with one to spare. A fault that
// targets a gateway needs some in any case.
func (s *Scenario) Gateways() int {
	if s.Cluster.Gateways != nil {
		return *s.Cluster.Gateways
	}
	needed := s.Connections() > max(s.Cluster.Servers-1, 1)*doorConnections/2
	for _, f := range s.Faults {
		needed = needed || f.Target.Kind == Gateway || f.Target.Kind == Gateways
	}
	if !needed {
		return 0
	}
	return (s.Connections()+doorConnections-1)/doorConnections + 1
}
