package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

// The ranges leave room for every load in reach, and keep the lab's own arithmetic from overflowing.
const (
	maxCount   = 1 << 30
	maxRate    = 1e9
	maxPayload = 1 << 20
)

func (s *Scenario) validate() error {
	fleet, traffic := &s.Fleet, &s.Traffic
	errs := []error{
		within("warmup", s.Warmup.Duration, 0, 24*time.Hour),
		within("duration", s.Duration.Duration, time.Second, 24*time.Hour),
		within("cluster.servers", s.Cluster.Servers, 1, 7),
		within("cluster.gateways", s.Gateways(), 0, 1000),
		within("cluster.storage_sets", s.Cluster.StorageSets, 0, 16),
		within("cluster.zones", s.Cluster.Zones, 0, fault.MaxZones),
		within("cluster.zone_round_trip", s.Cluster.ZoneRoundTrip.Duration, 0, 10*time.Second),
		within("cluster.sync_delay", s.Cluster.SyncDelay.Duration, 0, 10*time.Second),
		within("cluster.gateway_cores", s.Cluster.GatewayCores, 0, 1024),
		fleet.UDP.validate("fleet.udp"),
		within("fleet.machines", fleet.Machines, 1, 100_000),
		within("fleet.workers", fleet.Workers, max(fleet.Machines, 1), maxCount),
		within("fleet.shards", fleet.Shards, len(traffic.Hot)+1, maxCount),
		within("fleet.lease", fleet.Lease.Duration, time.Second, time.Hour),
		within("fleet.clock_offset", fleet.ClockOffset.Duration, 0, 50*365*24*time.Hour),
		within("fleet.clock_drift", fleet.ClockDrift, 0, 0.99),
		within("traffic.rate", traffic.Rate, 0, maxRate),
		within("traffic.zipf", traffic.Zipf, 0, 10),
		within("traffic.hot_moves_every", traffic.HotMovesEvery.Duration, 0, 24*time.Hour),
		within("traffic.preload", traffic.Preload, 0, 1<<40),
		within("traffic.group", traffic.Group, 1, 10_000),
		within("traffic.payload.median", traffic.Payload.Median, 1, maxPayload),
		within("traffic.payload.p99", traffic.Payload.P99, traffic.Payload.Median, maxPayload),
		within("traffic.payload.max", traffic.Payload.Max, traffic.Payload.P99, maxPayload),
	}
	errs = append(errs, s.validateHistory())
	if n := fleet.Partitions; n < 0 || n > 0 && (fleet.Shards%n != 0 || fleet.ShareConnection) {
		errs = append(errs, fmt.Errorf("fleet.partitions is %d: it must divide fleet.shards, and does not go with fleet.share_connection", n))
	}
	if size := s.Cluster.NodesPerSet(); size != 3 && size != 5 {
		errs = append(errs, fmt.Errorf("cluster.set_size is %d: it must be 3 or 5", size))
	}
	if s.Cluster.DrainServers && s.Cluster.StorageSets == 0 {
		errs = append(errs, errors.New("cluster.drain_servers needs cluster.storage_sets above 0"))
	}
	if s.Cluster.ZoneRoundTrip.Duration > 0 && s.Cluster.Zones == 0 {
		errs = append(errs, errors.New("cluster.zone_round_trip needs cluster.zones"))
	}
	if s.Cluster.GatewayCores > 0 && s.Gateways() == 0 {
		errs = append(errs, errors.New("cluster.gateway_cores needs cluster.gateways above 0"))
	}
	var hot float64
	for _, rate := range traffic.Hot {
		errs = append(errs, within("traffic.hot", rate, 1, maxRate))
		hot += rate
	}
	if hot > traffic.Rate {
		errs = append(errs, fmt.Errorf("traffic.hot adds up to %.0f, but traffic.rate, which includes it, is %.0f", hot, traffic.Rate))
	}
	var after time.Duration
	for i, p := range s.Phases {
		errs = append(errs, in("phase", i, within("at", p.At.Duration, after, 24*time.Hour)), in("phase", i, within("scale", p.Scale, 0, 1000)))
		after = p.At.Duration
	}
	for i, r := range s.Readers {
		errs = append(errs, in("reader", i, s.validateReader(r)))
	}
	for i, f := range s.Faults {
		errs = append(errs, in("fault", i, f.validate()), in("fault", i, s.validateTarget(f.Target)))
	}
	for _, field := range slices.Sorted(maps.Keys(s.Expect)) {
		errs = append(errs, validateBound(field, s.Expect[field]))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateHistory() error {
	const longest = 10 * 8760 * time.Hour
	h := &s.History
	errs := []error{
		within("history.trim_after", cmp.Or(h.TrimAfter.Duration, time.Second), time.Second, longest),
		within("history.retention", cmp.Or(h.Retention.Duration, longest), 10*time.Second, longest),
		within("history.trim_every", h.TrimEvery.Duration, 0, longest),
		within("history.erase_at", h.EraseAt.Duration, 0, longest),
		within("history.archive_after", h.ArchiveAfter.Duration, 0, longest),
		within("history.bucket_delay", h.BucketDelay.Duration, 0, 10*time.Second),
		within("history.past", h.Past.Duration, 0, longest),
		within("history.past_rate", h.PastRate, 0, maxRate),
		within("history.window_bytes", cmp.Or(h.WindowBytes, 64<<20), 16<<10, 64<<20),
		within("history.fan_in", cmp.Or(h.FanIn, 2), 2, 16),
		within("history.small_group", h.SmallGroup, 0, 64<<20),
	}
	switch hasPast := h.Past.Duration > 0; {
	case hasPast != (h.PastRate > 0):
		errs = append(errs, errors.New("history.past and history.past_rate need each other"))
	case hasPast && h.BucketDelay.Duration == 0:
		errs = append(errs, errors.New("history.past needs history.bucket_delay"))
	case hasPast && s.Cluster.StorageSets > 0:
		errs = append(errs, errors.New("history.past does not go with cluster.storage_sets: only the servers get a past"))
	}
	if h.TrimAfter.Duration > 0 && (s.Expires() || slices.ContainsFunc(s.Readers, func(r Reader) bool { return r.Kind == Group })) {
		errs = append(errs, errors.New("history.trim_after does not go with a group, or with a history.retention that is less than ten minutes longer than the run"))
	}
	if s.CheckAge() > 0 {
		if slices.ContainsFunc(s.Readers, func(r Reader) bool { return r.Kind == Feed }) {
			errs = append(errs, errors.New("history.trim_after, or a retention that deletes events, does not go with a feed reader: the lab follows each server's feed itself"))
		}
		if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == AddServer || f.Do == RemoveServer || f.Do == ReplaceServer }) {
			errs = append(errs, errors.New("history.trim_after, or a retention that deletes events, does not go with a fault that changes the members"))
		}
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateReader(r Reader) error {
	kinds, picks := []ReaderKind{Tail, History, Feed, Group, Prefix, Subject}, []Pick{PickTraffic, PickEven, PickHot}
	switch {
	case !slices.Contains(kinds, r.Kind):
		return unknown("kind", r.Kind, kinds)
	case !slices.Contains(picks, r.Pick):
		return unknown("pick", r.Pick, picks)
	case r.Pick == PickHot && len(s.Traffic.Hot) == 0:
		return errors.New(`pick = "hot" needs an entry in traffic.hot`)
	case r.At.Duration != 0 && (r.Kind == Tail || r.Kind == History || r.Kind == Subject):
		return fmt.Errorf("the key at does not go with kind = %q", r.Kind)
	case r.At.Duration < 0:
		return fmt.Errorf("at is %v: it must not be negative", r.At)
	case r.Kind == Subject && s.History.Past.Duration == 0:
		return fmt.Errorf("kind = %q needs history.past", r.Kind)
	case r.Kind == History || r.Kind == Subject:
		return errors.Join(within("rate", r.Rate, 0.001, maxRate), within("count", r.Count, 1, 1_000_000))
	case r.Rate != 0:
		return fmt.Errorf("the key rate does not go with kind = %q", r.Kind)
	case r.Kind == Group:
		return within("count", r.Count, 1, 1024)
	}
	return within("count", r.Count, 1, 1_000_000)
}

func (s *Scenario) validateTarget(t Target) error {
	switch {
	case t.Kind == Machines && t.Count(s.Fleet.Machines) > s.Fleet.Machines:
		return fmt.Errorf("the target %q is more than fleet.machines", t)
	case t.Kind == Shards && t.Count(s.Fleet.Shards) > s.Fleet.Shards:
		return fmt.Errorf("the target %q is more than fleet.shards", t)
	case t.Kind == Shards && s.Fleet.Partitions > 0:
		return fmt.Errorf("the target %q does not go with fleet.partitions", t)
	case t.Kind == HotOwner && len(s.Traffic.Hot) == 0:
		return fmt.Errorf("the target %q needs an entry in traffic.hot", t)
	case t.Kind == Gateways && t.Count(s.Gateways()) > s.Gateways():
		return fmt.Errorf("the target %q is more than cluster.gateways", t)
	case (t.Kind == StorageNode || t.Kind == Set) && s.Cluster.StorageSets == 0:
		return fmt.Errorf("the target %q needs cluster.storage_sets above 0", t)
	case t.Kind == Zone && s.Cluster.Zones < 2:
		return fmt.Errorf("the target %q needs cluster.zones above 1", t)
	case t.Kind == Gateway && s.Gateways() == 0:
		return fmt.Errorf("the target %q needs cluster.gateways above 0", t)
	case (t.Kind == Follower || t.Kind == Followers) && s.Cluster.Servers == 1:
		return fmt.Errorf("the target %q needs cluster.servers above 1", t)
	}
	return nil
}

func validateBound(field string, b Bound) error {
	switch fields := report.Fields(); {
	case !slices.Contains(fields, field):
		return unknown("[expect] field", field, fields)
	case b.Min == nil && b.Max == nil:
		return fmt.Errorf("expect.%s needs min or max", field)
	case b.Min != nil && b.Max != nil && *b.Min > *b.Max:
		return fmt.Errorf("expect.%s has its min above its max", field)
	}
	return nil
}

func within[T int | int64 | float64 | time.Duration](key string, v, low, high T) error {
	if v >= low && v <= high {
		return nil
	}
	return fmt.Errorf("%s is %v: it must be from %v to %v", key, v, low, high)
}

// in names the block of a repeated table, counted from 1, that an error is about.
func in(table string, i int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("[[%s]] number %d: %w", table, i+1, err)
}

func unknown[T ~string](key string, value T, known []T) error {
	return fmt.Errorf("unknown %s %q: use one of %s", key, value, list(known))
}

func list[T ~string](values []T) string {
	names := make([]string, len(values))
	for i, v := range values {
		names[i] = string(v)
	}
	return strings.Join(names, ", ")
}
