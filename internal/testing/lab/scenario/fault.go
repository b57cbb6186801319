package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Fault is one thing that breaks.
type Fault struct {
	At     Duration `toml:"at"`
	Do     Action   `toml:"do"`
	Target Target   `toml:"target"`
	For    Duration `toml:"for,omitempty"`   // 0: never undone
	Every  Duration `toml:"every,omitempty"` // 0: once
	// Until, if set, is when the repeats end. Each start is put off by a random part of Jitter.
	Until  Duration `toml:"until,omitempty"`
	Jitter Duration `toml:"jitter,omitempty"`
	// InTurn has the repeats go through the machines or gateways in order, as a rolling deploy does.
	InTurn bool `toml:"in_turn,omitempty"`

	// Each of the rest belongs to some actions only: see the table of actions.
	FreezeClock bool     `toml:"freeze_clock,omitempty"`
	From        string   `toml:"from,omitempty"` // "servers", "clients", "zones", or "all", the default
	OneWay      bool     `toml:"one_way,omitempty"`
	Delay       Duration `toml:"delay,omitempty"`
	Age         Duration `toml:"age,omitempty"`
	Reboot      bool     `toml:"reboot,omitempty"`
	File        string   `toml:"file,omitempty"` // "log", "snapshot" or "run"; by default the seed chooses
	By          Duration `toml:"by,omitempty"`
	Clock       string   `toml:"clock,omitempty"` // "both", or "wall", the default
	Rate        float64  `toml:"rate,omitempty"`
	UDP         UDP      `toml:"udp,inline,omitempty"`
	Share       float64  `toml:"share,omitempty"`
}

// Action is what a fault does.
type Action string

// The actions.
const (
	Kill        Action = "kill"
	Stop        Action = "stop"
	PowerLoss   Action = "power_loss"
	Pause       Action = "pause"
	Partition   Action = "partition"
	SlowNet     Action = "slow_net"
	SlowDisk    Action = "slow_disk"
	DiskFull    Action = "disk_full"
	FailSync    Action = "fail_sync"
	Wipe        Action = "wipe"
	Rollback    Action = "rollback"
	Corrupt     Action = "corrupt"
	ClockStep   Action = "clock_step"
	ClockDrift  Action = "clock_drift"
	ClockFreeze Action = "clock_freeze"
	BadUDP      Action = "bad_udp"
	TakeCores   Action = "take_cores"

	AddServer     Action = "add_server"
	RemoveServer  Action = "remove_server"
	ReplaceServer Action = "replace_server"
	Transfer      Action = "transfer"
	Revoke        Action = "revoke"

	ReplaceStorage Action = "replace_storage"
	DrainSet       Action = "drain_set"
)

var (
	anyProcess = []TargetKind{Leader, Follower, Followers, Servers, StorageNode, Set, Gateway, Gateways, Machines, HotOwner, Zone}
	anyDisk    = []TargetKind{Leader, Follower, Followers, Servers, StorageNode, Set}
	oneServer  = []TargetKind{Leader, Follower}
)

// actions gives the targets that each action takes, and the extra keys that it needs and allows.
var actions = map[Action]struct {
	targets       []TargetKind
	needs, allows []string
	final         bool // it cannot be undone, so it takes no `for`
}{
	Kill:          {targets: anyProcess},
	Stop:          {targets: anyProcess},
	PowerLoss:     {targets: anyProcess},
	Pause:         {targets: anyProcess, allows: []string{"freeze_clock"}},
	Partition:     {targets: anyProcess, allows: []string{"from", "one_way"}},
	SlowNet:       {targets: anyProcess, needs: []string{"delay"}},
	SlowDisk:      {targets: anyDisk, needs: []string{"delay"}},
	DiskFull:      {targets: anyDisk},
	FailSync:      {targets: anyDisk},
	Wipe:          {targets: anyDisk},
	Rollback:      {targets: anyDisk, needs: []string{"age"}, allows: []string{"reboot"}},
	Corrupt:       {targets: anyDisk, allows: []string{"file"}},
	ClockStep:     {targets: anyProcess, needs: []string{"by"}, allows: []string{"clock"}},
	ClockDrift:    {targets: anyProcess, needs: []string{"rate"}},
	ClockFreeze:   {targets: anyProcess},
	BadUDP:        {targets: []TargetKind{Machines, HotOwner}, needs: []string{"udp"}},
	TakeCores:     {targets: []TargetKind{""}, needs: []string{"share"}},
	AddServer:     {targets: []TargetKind{""}},
	RemoveServer:  {targets: oneServer, final: true},
	ReplaceServer: {targets: oneServer, final: true},
	Transfer:      {targets: oneServer, final: true},
	Revoke:        {targets: []TargetKind{Shards, HotOwner}, final: true},

	ReplaceStorage: {targets: []TargetKind{StorageNode}, final: true},
	DrainSet:       {targets: []TargetKind{Set}},
}

// Ends reports whether the action ends its process, which is started again when it is undone.
func (a Action) Ends() bool {
	return slices.Contains([]Action{Kill, Stop, PowerLoss, Wipe, Rollback, Corrupt}, a)
}

// Starts returns each moment at which the fault is due in a timed part of the given length, before
// its jitter, for which they leave room.
func (f *Fault) Starts(length time.Duration) []time.Duration {
	var starts []time.Duration
	length = min(length, cmp.Or(f.Until.Duration, length)) - f.Jitter.Duration
	for at := f.At.Duration; at < length; at += f.Every.Duration {
		starts = append(starts, at)
		if f.Every.Duration <= 0 {
			break
		}
	}
	return starts
}

func (f *Fault) validate() error {
	action, ok := actions[f.Do]
	if !ok {
		return unknown("do", f.Do, slices.Sorted(maps.Keys(actions)))
	}
	switch {
	case slices.Contains(action.targets, f.Target.Kind):
	case f.Target.Kind == "":
		return fmt.Errorf("%s needs a target: one of %s", f.Do, list(action.targets))
	case action.targets[0] == "":
		return fmt.Errorf("%s takes no target", f.Do)
	default:
		return fmt.Errorf("%s cannot have the target %q: use one of %s", f.Do, f.Target, list(action.targets))
	}
	given := map[string]bool{
		"freeze_clock": f.FreezeClock, "from": f.From != "", "one_way": f.OneWay, "delay": f.Delay.Duration != 0,
		"age": f.Age.Duration != 0, "reboot": f.Reboot, "by": f.By.Duration != 0, "clock": f.Clock != "", "rate": f.Rate != 0,
		"file": f.File != "", "udp": f.UDP != UDP{}, "share": f.Share != 0,
	}
	for _, key := range slices.Sorted(maps.Keys(given)) {
		needed := slices.Contains(action.needs, key)
		if needed && !given[key] {
			return fmt.Errorf("%s needs the key %s, and not zero", f.Do, key)
		}
		if given[key] && !needed && !slices.Contains(action.allows, key) {
			return fmt.Errorf("the key %s does not go with %s", key, f.Do)
		}
	}
	sides, clocks, files := []string{"all", "servers", "clients", "zones"}, []string{"wall", "both"}, []string{"log", "snapshot", "run"}
	switch {
	case f.From != "" && !slices.Contains(sides, f.From):
		return unknown("from", f.From, sides)
	case f.InTurn && f.Target.Kind != Machines && f.Target.Kind != Gateways:
		return errors.New("in_turn needs the target machines:N or gateways:N")
	case f.From == "zones" && f.Target.Kind != Zone:
		return errors.New(`from = "zones" needs the target zone`)
	case !(f.Share >= 0 && f.Share < 1):
		return fmt.Errorf("share is %v: it must be above 0 and below 1, such as 0.25 for a quarter of the cores", f.Share)
	case f.Clock != "" && !slices.Contains(clocks, f.Clock):
		return unknown("clock", f.Clock, clocks)
	case f.File != "" && !slices.Contains(files, f.File):
		return unknown("file", f.File, files)
	case f.File == "snapshot" && (f.Target.Kind == StorageNode || f.Target.Kind == Set):
		return errors.New("a storage node has no snapshot: use the file log or run")
	case min(f.At.Duration, f.For.Duration, f.Every.Duration, f.Until.Duration, f.Jitter.Duration, f.Delay.Duration, f.Age.Duration) < 0:
		return errors.New("at, for, every, until, jitter, delay and age cannot be negative")
	case f.Every.Duration > 0 && f.Every.Duration < 10*time.Millisecond:
		return errors.New("every must be at least 10ms")
	case action.final && f.For.Duration != 0:
		return fmt.Errorf("%s cannot be undone, so it takes no `for`", f.Do)
	case !(f.Rate > -1 && f.Rate <= 1000):
		return fmt.Errorf("rate is %v: it must be above -1 (use clock_freeze to stop a clock) and at most 1000", f.Rate)
	}
	return f.UDP.validate("udp")
}

// TargetKind is a way to choose whom a fault hits.
type TargetKind string

// The kinds of target.
const (
	Leader      TargetKind = "leader"
	Follower    TargetKind = "follower"
	Followers   TargetKind = "followers"
	Servers     TargetKind = "servers"
	StorageNode TargetKind = "storage"
	Set         TargetKind = "set"
	Gateway     TargetKind = "gateway"
	Gateways    TargetKind = "gateways"
	Machines    TargetKind = "machines"
	HotOwner    TargetKind = "hot-owner"
	Shards      TargetKind = "shards"
	Zone        TargetKind = "zone"
)

// Target says whom a fault hits, such as "leader" or "machines:10%".
type Target struct {
	Kind    TargetKind
	Amount  float64 // Gateways, Machines and Shards only
	Percent bool
}

// Count returns how many of n gateways, machines or shards are meant: at least one.
func (t Target) Count(n int) int {
	if t.Percent {
		return max(1, int(math.Round(t.Amount*float64(n)/100)))
	}
	return int(t.Amount)
}

func (t Target) String() string {
	if t.Amount == 0 {
		return string(t.Kind)
	}
	s := string(t.Kind) + ":" + strconv.FormatFloat(t.Amount, 'f', -1, 64)
	if t.Percent {
		s += "%"
	}
	return s
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) error {
	kind, amount, counted := strings.Cut(string(text), ":")
	*t = Target{Kind: TargetKind(kind)}
	switch t.Kind {
	case "", Leader, Follower, Followers, Servers, StorageNode, Set, Gateway, HotOwner, Zone:
		if !counted {
			return nil
		}
	case Gateways, Machines, Shards:
		amount, t.Percent = strings.CutSuffix(amount, "%")
		t.Amount, _ = strconv.ParseFloat(amount, 64) // the range check below turns a failure down
		if t.Amount > 0 && (t.Percent && t.Amount <= 100 || !t.Percent && t.Amount == float64(int32(t.Amount))) {
			return nil
		}
	}
	return unknown("target", string(text), []string{
		"leader", "follower", "followers", "servers", "storage", "set", "gateway", "gateways:N", "gateways:N%",
		"machines:N", "machines:N%", "hot-owner", "shards:N", "shards:N%", "zone",
	})
}
