package cli

import (
	"errors"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

type clockCmd struct {
	File    string         `arg:"" help:"The control file. It is made if it is missing."`
	Reset   bool           `help:"Jump back to true time first."`
	Offset  *time.Duration `placeholder:"DURATION" help:"Set how far the wall clock is ahead of the others."`
	Rate    *float64       `placeholder:"ERROR" help:"Set the rate error of all clocks: 0.05 runs 5% fast."`
	Step    time.Duration  `placeholder:"DURATION" help:"Make the wall clock jump."`
	StepAll time.Duration  `placeholder:"DURATION" help:"Make the wall, monotonic and boot clocks jump."`
	Freeze  bool           `xor:"freeze" help:"Stop all clocks and timers."`
	Thaw    bool           `xor:"freeze" help:"Let them go on."`
}

func (clockCmd) Help() string {
	return `A node, or a worker that uses the Go client, obeys the control file that DRIFTPROOF_CLOCK names. Changes take effect at once. Write negative values with an equals sign.

Example:

    driftproof clock worker.clock --rate=-0.08
    DRIFTPROOF_CLOCK=worker.clock ./my-worker &
    driftproof clock worker.clock --step=-1h --freeze`
}

const maxRate = 1000

func (c clockCmd) Run(a *app) error {
	if c.Rate != nil && (math.IsNaN(*c.Rate) || *c.Rate < -1 || *c.Rate > maxRate) {
		return &exitError{exitUsage, errors.New("--rate is from -1 (standing still) to 1000")}
	}
	control, err := clock.CreateControl(c.File)
	if err != nil {
		return err
	}
	if c.Reset {
		control.Reset()
	}
	if c.Offset != nil {
		control.SetOffset(*c.Offset)
	}
	if c.Rate != nil {
		control.SetRate(*c.Rate)
	}
	control.Step(c.Step, false)
	control.Step(c.StepAll, true)
	if c.Freeze {
		control.Freeze()
	} else if c.Thaw {
		control.Thaw()
	}
	s := control.Setting()
	a.out.table([][]any{
		{"wall clock ahead by", (s.Skew + s.Offset).Round(time.Millisecond)}, {"other clocks ahead by", s.Skew.Round(time.Millisecond)},
		{"rate error", s.Rate}, {"frozen", s.Frozen},
	})
	return control.Close()
}
