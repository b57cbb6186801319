package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

type searchCommand struct {
	runCommand
	P99       time.Duration `name:"p99" default:"10ms" help:"The longest p99 wait that passes. No event may be unconfirmed, and no healthy lease lost."`
	Runs      int           `default:"3" help:"How many runs in a row must pass at a rate."`
	Within    float64       `default:"0.05" help:"Stop once a rate that failed is at most this share above one that passed."`
	SameFleet bool          `help:"Change only the rates. Otherwise the numbers of workers, shards and readers change with them."`
}

func (c *searchCommand) Run(ctx context.Context) error {
	base, err := c.load()
	if err != nil {
		return err
	}
	if c.P99 <= 0 || c.Runs < 1 || !(c.Within >= 0.001) {
		return errors.New("--p99 must be above 0, --runs at least 1, and --within at least 0.001")
	}
	search := lab.Search{P99: c.P99, Runs: c.Runs, Within: c.Within, SameFleet: c.SameFleet}
	search.Run = func(s *scenario.Scenario) (*report.Report, error) {
		r, err := c.once(ctx, s)
		if err != nil {
			return nil, err
		}
		if r.Setup.Filesystem == report.Tmpfs {
			return nil, errors.New("a run on tmpfs meets no bound on time: choose a real disk with --dir")
		}
		fmt.Printf("%s  %.0f events/s, %d workers: %s\n", map[bool]string{true: "pass", false: "fail"}[search.Passes(r)], s.Traffic.Rate, s.Fleet.Workers, r.Line())
		return r, nil
	}
	best, rate, err := search.Highest(base)
	switch {
	case best == nil && err == nil:
		fmt.Printf("no rate had a p99 of %v or less\n", c.P99)
		return verdict(exitMissed)
	case rate > 0 && err == nil:
		defer fmt.Printf("the highest rate with a p99 of %v or less is %.0f events/s\n", c.P99, rate)
	}
	return c.publish(best, err)
}
