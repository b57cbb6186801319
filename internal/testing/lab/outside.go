package lab

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// Outside is a fault that no host caused, such as a pulled cable. The checker must know of it, or
// it would count the workers that it hit as healthy.
type Outside struct {
	do scenario.Action
	on []string // hosts or processes
	// It started at when or, if that is zero, this far into the timed part.
	when     time.Time
	at       time.Duration
	duration time.Duration // 0: it was never undone
}

var outsideActions = []scenario.Action{
	scenario.Kill, scenario.Stop, scenario.PowerLoss, scenario.Pause, scenario.Partition, scenario.SlowNet, scenario.SlowDisk,
	scenario.DiskFull, scenario.Wipe, scenario.ClockFreeze,
}

// UnmarshalText reads a form such as "do=partition on=east1,east2 at=20s for=8s".
func (o *Outside) UnmarshalText(text []byte) error {
	var timed bool
	for field := range strings.FieldsSeq(string(text)) {
		var err error
		switch key, value, _ := strings.Cut(field, "="); key {
		case "do":
			if o.do = scenario.Action(value); !slices.Contains(outsideActions, o.do) {
				err = fmt.Errorf("use one of %v", outsideActions)
			}
		case "on":
			o.on = strings.Split(value, ",")
		case "at":
			if o.at, err = time.ParseDuration(value); err != nil {
				o.when, err = ParseTime(value)
			}
			timed = true
		case "for":
			o.duration, err = time.ParseDuration(value)
		default:
			err = errors.New("the keys are do, on, at and for")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", field, err)
		}
	}
	if o.do == "" || o.on == nil || !timed {
		return fmt.Errorf(`%q needs do, on and at, as in "do=partition on=east1,east2 at=20s for=8s"`, text)
	}
	return nil
}

// ParseTime reads Unix seconds, which may have a fraction, or RFC 3339.
func ParseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < 1e10 {
		return time.UnixMilli(int64(seconds * 1000)), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%q is neither Unix seconds nor a time such as 2030-01-02T15:04:05Z", text)
	}
	return t, nil
}

func (r *run) addOutside(o Outside) error {
	b := &blow{Number: -1, Fault: scenario.Fault{Do: o.do}, Start: o.when}
	if o.when.IsZero() {
		b.Start = r.epoch.Add(r.scenario.Warmup.Duration + o.at)
	}
	if o.duration > 0 {
		b.End = b.Start.Add(o.duration)
	}
	for _, name := range o.on {
		if host := r.hosts[name]; host != nil {
			b.Hit = append(b.Hit, host.Processes...)
		} else if r.hasProcess(name) {
			b.Hit = append(b.Hit, name)
		} else {
			return fmt.Errorf("--outside names %q, which is neither a host that left a record nor a process such as machine-0 or server-1", name)
		}
	}
	r.blows = append(r.blows, b)
	return nil
}

// hasProcess also knows the machines of a host whose record was lost with it.
func (r *run) hasProcess(name string) bool {
	for _, host := range r.hosts {
		if slices.Contains(host.Processes, name) {
			return true
		}
	}
	index, err := strconv.Atoi(strings.TrimPrefix(name, string(machineRole)+"-"))
	return err == nil && machineRole.name(index) == name && index >= 0 && index < r.scenario.Fleet.Machines
}
