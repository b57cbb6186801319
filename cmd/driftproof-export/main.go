// Driftproof-export copies a consumer group to Kafka or to Parquet files. docs/guide/export.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/client/setting"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

var system clock.System

type options struct {
	Kafka   kafkaCmd   `cmd:"" help:"Copy each event to a Kafka topic, at least once."`
	Parquet parquetCmd `cmd:"" help:"Copy each event to Parquet files, exactly once."`

	Lease       time.Duration `default:"10s" help:"How long the shares of a copy that has died wait for another, and how long Kafka may confirm nothing."`
	ReportEvery time.Duration `default:"1m" help:"How often to log the rate and the lag."`

	Version kong.VersionFlag `help:"Print the version."`
}

// A job is one copy of the program.
type job struct {
	options
	ctx      context.Context
	client   *driftproof.Client // nil until dial
	progress progress
}

func (j *job) dial() (err error) {
	if j.ReportEvery <= 0 {
		return errors.New("--report-every must be above zero")
	}
	j.client, err = driftproof.Dial(j.ctx, driftproof.Config{Lease: j.Lease})
	return err
}

// consume calls export for each share that this copy gets, until it is told to stop.
func (j *job) consume(group string, export func(*driftproof.Share) error) error {
	go j.progress.report(j.ctx, j.client, group, j.ReportEvery)
	return j.client.Consume(j.ctx, group, export)
}

// finishing returns a context for the work that is in hand. It ends when the share may have gone to another copy.
func (j *job) finishing(share *driftproof.Share) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	stop := context.AfterFunc(share.Draining(), func() { system.AfterFunc(j.Lease, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}

func warnOfMissed(page driftproof.FeedPage) {
	for _, m := range page.Missed {
		slog.Warn("the group has skipped events, which the export lacks", "shard", m.Shard, "before", m.Before)
	}
}

func run(ctx context.Context) error {
	for i, arg := range os.Args[1:] { // the parser's errors would repeat a key
		if err := setting.RefuseKey(fmt.Sprint("argument ", i+1), arg); err != nil {
			return err
		}
	}
	j := &job{ctx: ctx}
	err := kong.Parse(&j.options, kong.Name("driftproof-export"), kong.Vars{"version": "driftproof-export " + version.String()},
		kong.Description("Copies a consumer group to Kafka or to Parquet files. It finds the cluster through DRIFTPROOF_ADDR and the other variables of the client.")).Run(j)
	if j.client != nil {
		err = errors.Join(err, j.client.Close())
	}
	return err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "driftproof-export:", err)
		os.Exit(1)
	}
}
