// Driftlab runs a scenario against real Driftproof processes, breaks what it says to break, and
// checks the history. docs/internals/driftlab.md is its manual.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/driftproof/driftproof/internal/testing/lab"
	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/version"
)

const (
	exitError       = 2
	exitMissed      = 3
	exitInterrupted = 130

	description = `Runs a scenario against real Driftproof processes, and checks the history.

Exits with 1 if a promise was broken or could not be checked, 3 if only an [expect] bound was missed, 2 if there was no run to judge, and otherwise 0.

Examples:

  driftlab run scenarios/small.toml
  driftlab run scenarios/bad-disks.toml --report out.json --html out.html
  driftlab run scenarios/harborline.toml --set rate=1000000 --set seed=2 --profiles prof
  driftlab search scenarios/harborline.toml --tls --set duration=20s --set gateway_cores=4`
)

type commands struct {
	Run         runCommand         `cmd:"" help:"Run a scenario on this machine."`
	Search      searchCommand      `cmd:"" help:"Find the highest rate at which a scenario's p99 wait stays within a bound."`
	Host        hostCommand        `cmd:"" help:"Run one host's part of a scenario across machines, and leave a record."`
	ReadBack    readBackCommand    `cmd:"" help:"Read everything back from servers, for a merge that is far from them."`
	Merge       mergeCommand       `cmd:"" help:"Check the hosts' records, and report."`
	Credentials credentialsCommand `cmd:"" help:"Make a CA and a key for runs across machines with TLS."`
	Version     kong.VersionFlag   `help:"Print the version."`
}

type scenarioArgs struct {
	File string   `arg:"" help:"The scenario, a TOML file."`
	Set  []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key, such as rate=1000, seed=2, duration=5m or fault.0.for=3s."`
}

func (a scenarioArgs) load() (*scenario.Scenario, error) { return scenario.Load(a.File, a.Set...) }

type processFlags struct {
	Program  string `type:"existingfile" placeholder:"FILE" help:"Found and run the nodes with this driftproof binary, such as another commit's, and not with the code built in."`
	Profiles string `type:"path" placeholder:"DIR" help:"Write each process's CPU and heap profile of the timed part here."`
	Quiet    bool   `short:"q" help:"Show no progress."`
}

func (f processFlags) options(dir string) lab.Options {
	o := lab.Options{Dir: dir, Program: f.Program, Profiles: f.Profiles}
	if !f.Quiet {
		o.Progress = os.Stderr
	}
	return o
}

type tlsFlag struct {
	TLS string `type:"existingdir" placeholder:"DIR" help:"Use TLS and keys, with a copy of the folder that 'driftlab credentials' made."`
}

type credentialsCommand struct {
	Dir string `arg:"" help:"A new folder. Copy it to every host."`
}

func (c *credentialsCommand) Run() error { return lab.Credentials(c.Dir).Create() }

type reportFlags struct {
	Report string `placeholder:"FILE" help:"Write the report here, as JSON."`
	HTML   string `placeholder:"FILE" help:"Write a page with plots here."`
}

// Validate finds a mistyped folder before the run, and not after it.
func (f reportFlags) Validate() error {
	for _, path := range []string{f.Report, f.HTML} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("cannot write %s: %w", path, err)
		}
	}
	return nil
}

// verdict is the exit code of a run that was judged.
type verdict int

func (v verdict) Error() string { return fmt.Sprint("exit code ", int(v)) }

func (f reportFlags) publish(r *report.Report, runErr error) error {
	if r == nil {
		return runErr
	}
	err := errors.Join(runErr, r.WriteText(os.Stdout), writeFile(f.Report, r.WriteJSON), writeFile(f.HTML, r.WriteHTML))
	if err != nil && r.ExitCode() != 1 {
		return err
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "driftlab:", err)
	}
	return verdict(r.ExitCode())
}

func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}

type runCommand struct {
	scenarioArgs
	reportFlags
	processFlags
	Dir  string `placeholder:"DIR" help:"Put the run's folder here, which chooses the disk. The default is the temporary folder."`
	Keep bool   `help:"Keep data, logs and the record. A failed run's logs and report are always kept."`
	TLS  bool   `help:"Use TLS and keys."`
}

func (c *runCommand) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	return c.publish(c.once(ctx, s))
}

func (c *runCommand) once(ctx context.Context, s *scenario.Scenario) (*report.Report, error) {
	return lab.Run(ctx, s, lab.RunOptions{Options: c.options(c.Dir), TLS: c.TLS, Keep: c.Keep})
}

type hostCommand struct {
	scenarioArgs
	processFlags
	tlsFlag
	Self     string        `required:"" placeholder:"HOST" help:"This host, as the lists name it."`
	Servers  []string      `required:"" placeholder:"HOST" help:"The host of each server."`
	Storage  []string      `placeholder:"HOST" help:"The host of each storage node, set by set."`
	Gateways []string      `placeholder:"HOST" help:"The host of each gateway."`
	Fleet    []string      `required:"" placeholder:"HOST" help:"The hosts that the machines are assigned to."`
	Readers  []string      `placeholder:"HOST" help:"The hosts of the readers, if not the last of the fleet's."`
	Start    string        `required:"" placeholder:"TIME" help:"When the warm-up starts, in Unix seconds or RFC 3339. Leave time for every shard to be granted."`
	Dir      string        `required:"" placeholder:"DIR" help:"The folder for data and logs."`
	Record   string        `required:"" placeholder:"DIR" help:"The folder to leave the record in."`
	Archive  string        `placeholder:"ADDRESS" help:"The archive, as the nodes' own flag takes it, for a scenario with history.archive_after."`
	Port     int           `default:"7400" help:"The first of 100 ports. Without --tls, they are open to whoever can reach them."`
	Bind     string        `placeholder:"IP" help:"Listen on this address, such as 0.0.0.0, and not on that of --self."`
	Zone     string        `placeholder:"NAME" help:"The zone that this host is in. Its nodes and clients are told."`
	Drain    time.Duration `default:"30s" help:"How long events get to finish."`
	Linger   time.Duration `default:"10m" help:"How long servers and storage nodes then stay up to be read from."`
}

func (c *hostCommand) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	start, err := lab.ParseTime(c.Start)
	if err != nil {
		return fmt.Errorf("--start: %w", err)
	}
	return lab.RunPart(ctx, s, lab.Part{
		Self: c.Self, Servers: c.Servers, Storage: c.Storage, Gateways: c.Gateways, Fleet: c.Fleet, Readers: c.Readers, Port: c.Port, Bind: c.Bind,
		Zone: c.Zone, Archive: c.Archive, Start: start, Drain: c.Drain, Linger: c.Linger, Record: c.Record, TLS: lab.Credentials(c.TLS),
	}, c.options(c.Dir))
}

type readBackCommand struct {
	scenarioArgs
	tlsFlag
	Addr  []string    `required:"" placeholder:"HOST:PORT" help:"The door of each server to read, with its host as in --servers. The ports count up from the hosts' --port."`
	Start string      `placeholder:"TIME" help:"What the hosts were given, which says which cluster is meant. It is needed without --tls."`
	Slice check.Slice `placeholder:"I/N" help:"Read only one of N parts of the streams, such as 2/3. For a scenario with drain_servers."`
	Out   string      `required:"" placeholder:"FILE" help:"Where to write the outcome."`
}

func (c *readBackCommand) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	var start time.Time
	if c.Start != "" || c.TLS == "" {
		if start, err = lab.ParseTime(c.Start); err != nil {
			return fmt.Errorf("--start, which is needed without --tls: %w", err)
		}
	}
	return writeFile(c.Out, func(w io.Writer) error {
		return lab.ReadBack(ctx, s, c.Addr, c.Slice, lab.Credentials(c.TLS), start, w)
	})
}

type mergeCommand struct {
	scenarioArgs
	Records []string `arg:"" help:"Each host's record."`
	reportFlags
	tlsFlag
	ReadBack []string      `type:"existingfile" placeholder:"FILE" help:"What read-back wrote. The servers that these leave out are read from now."`
	Outside  []lab.Outside `sep:"none" placeholder:"FAULT" help:"A fault that the hosts did not cause, such as 'do=partition on=east1,east2 at=20s for=8s'."`
	Skew     time.Duration `default:"100ms" help:"How far apart the hosts' wall clocks may be."`
}

func (c *mergeCommand) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	r, err := lab.Merge(ctx, s, lab.MergeOptions{
		Records: c.Records, ReadBacks: c.ReadBack, Outside: c.Outside, Skew: c.Skew, TLS: lab.Credentials(c.TLS),
	})
	if r != nil && r.ExitCode() == 1 && c.Report == "" {
		c.Report = filepath.Join(c.Records[0], lab.ReportFile)
		fmt.Fprintln(os.Stderr, "driftlab: the report is in", c.Report)
	}
	return c.publish(r, err)
}

func main() {
	lab.RunIfChild()
	os.Exit(run(os.Args[1:]))
}

func run(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parser := kong.Must(new(commands), kong.Name("driftlab"), kong.Description(description),
		kong.BindTo(ctx, (*context.Context)(nil)), kong.Vars{"version": version.String()})
	command, err := parser.Parse(args)
	if err == nil {
		err = command.Run()
	}
	switch v, judged := errors.AsType[verdict](err); {
	case judged || err == nil:
		return int(v)
	case ctx.Err() != nil:
		fmt.Fprintln(os.Stderr, "driftlab: interrupted")
		return exitInterrupted
	}
	fmt.Fprintln(os.Stderr, "driftlab:", err)
	return exitError
}
