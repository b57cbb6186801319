// Package cli is the driftproof command. It is a package so that other programs can run nodes by
// executing themselves.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/logqueue"
	"github.com/driftproof/driftproof/internal/version"
)

// commands is the grammar. Each command's Help method holds its details and examples.
type commands struct {
	Connection connection       `embed:"" group:"connection"`
	Version    kong.VersionFlag `help:"Print the version."`

	Append   appendCmd   `cmd:"" group:"use" help:"Append each line of standard input to a shard's stream."`
	Publish  publishCmd  `cmd:"" group:"use" help:"Publish each line of standard input to an inbox."`
	Read     readCmd     `cmd:"" group:"use" help:"Print a stream's events."`
	Feed     feedCmd     `cmd:"" group:"use" help:"Print the events of all streams."`
	Run      runCmd      `cmd:"" group:"use" help:"Run a command while holding a shard."`
	Describe describeCmd `cmd:"" group:"use" help:"Show a shard's holder, token, cursor and tail."`
	Watch    watchCmd    `cmd:"" group:"use" help:"Print a shard's holder whenever it changes."`
	Shards   shardsCmd   `cmd:"" group:"use" help:"List shards."`

	Status    statusCmd    `cmd:"" group:"operate" help:"Show whether the cluster is healthy, and why not."`
	Hot       hotCmd       `cmd:"" group:"operate" help:"List the shards that get the most events, or the most bytes."`
	Verify    verifyCmd    `cmd:"" group:"operate" help:"Check that all copies of the state and of the history agree."`
	Backup    backupCmd    `cmd:"" group:"operate" help:"Copy the cluster to a folder, a bucket or a file, while it runs."`
	Pool      poolCmd      `cmd:"" group:"operate" help:"Manage pools of shards."`
	Group     groupCmd     `cmd:"" group:"operate" help:"Manage consumer groups."`
	Inbox     inboxCmd     `cmd:"" group:"operate" help:"Manage inboxes, which take events from anyone."`
	Revoke    revokeCmd    `cmd:"" group:"operate" help:"End a shard's lease."`
	Trim      trimCmd      `cmd:"" group:"operate" help:"Delete a stream's oldest events."`
	Erase     eraseCmd     `cmd:"" group:"operate" help:"Remove trimmed events from every disk and from the archive."`
	Retention retentionCmd `cmd:"" group:"operate" help:"Manage the rules that delete old events."`
	Member    memberCmd    `cmd:"" group:"operate" help:"Manage the cluster's servers."`
	Leader    leaderCmd    `cmd:"" group:"operate" help:"Say in which zones the leader should be."`
	Reopen    reopenCmd    `cmd:"" group:"operate" help:"Change how long a recovered or restored cluster waits for earlier leases."`
	Set       setCmd       `cmd:"" group:"operate" help:"Manage the storage sets, which hold the events."`
	Archive   archiveCmd   `cmd:"" group:"operate" help:"Manage the object storage that takes old runs."`
	Upgrade   upgradeCmd   `cmd:"" group:"operate" help:"End a rolling upgrade."`
	Key       keyCmd       `cmd:"" group:"operate" help:"Manage API keys."`

	Dev     devCmd     `cmd:"" group:"deploy" help:"Run a whole cluster on this machine."`
	Init    initCmd    `cmd:"" group:"deploy" help:"Make a new cluster's id, certificates, admin key and config files."`
	Enroll  enrollCmd  `cmd:"" group:"deploy" help:"Make the certificate and config file of one more node."`
	Cert    certCmd    `cmd:"" group:"deploy" help:"Renew or revoke certificates, and replace the CA."`
	Found   foundCmd   `cmd:"" group:"deploy" help:"Create a first server's data folder, once."`
	Backups backupsCmd `cmd:"" group:"deploy" help:"List and prune the backups in a folder or a bucket."`
	Restore restoreCmd `cmd:"" group:"deploy" help:"Make a new cluster from a backup."`
	Server  serverCmd  `cmd:"" group:"deploy" help:"Run a server."`
	Storage storageCmd `cmd:"" group:"deploy" help:"Run a storage node."`
	Gateway gatewayCmd `cmd:"" group:"deploy" help:"Run a gateway."`

	Clock      clockCmd      `cmd:"" group:"tools" help:"Give processes a false clock, for tests."`
	Completion completionCmd `cmd:"" group:"tools" help:"Print a shell's completion script."`
	Complete   completeCmd   `cmd:"" hidden:""`
	Guard      guardCmd      `cmd:"" hidden:""`
}

const description = `Replicated fenced leases and numbered appends.

To try it:

    driftproof dev &
    echo hello | driftproof append greetings
    driftproof read greetings`

var groups = []kong.Group{
	{Key: "use", Title: "Leases and streams:"},
	{Key: "operate", Title: "Operating a cluster:"},
	{Key: "deploy", Title: "Running nodes:"},
	{Key: "tools", Title: "Tools:"},
	{Key: "connection", Title: "Reaching the cluster:"},
}

// Exit codes. Those about leases lie where commands under `run` rarely put their own.
const (
	exitFailure       = 1
	exitUsage         = 2
	exitBusy          = 75
	exitLost          = 76
	exitCannotExecute = 126
	exitNoSuchCommand = 127
	exitSignalled     = 128 // plus the signal's number
)

// exitError ends the program with a code of its choice, and silently if err is nil.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return fmt.Sprint(e.err) }
func (e *exitError) Unwrap() error { return e.err }

// misuse marks a mistake on the command line, which no second try can fix. It returns nil for nil.
func misuse(err error) error {
	if err == nil {
		return nil
	}
	return &exitError{exitUsage, err}
}

// app is what every command is given.
type app struct {
	// ctx ends at the first SIGINT or SIGTERM.
	ctx context.Context
	// keepSignals takes away the default, which is that a second such signal kills the program.
	keepSignals func() bool
	clock       clock.Clock
	out         *output
	connection  connection
	// log is nil unless the command is a node.
	log *logqueue.Queue
	// reportsOutage is set for a command to which a cluster that is not up is an answer, not a reason to wait.
	reportsOutage bool
}

// RunIfChild runs a node and exits, if internal/local started this process. Otherwise it returns.
func RunIfChild() {
	if local.IsChild() {
		os.Exit(Main(os.Args[1:]))
	}
}

// Main runs the command line, without the program's name, and returns the exit code.
func Main(args []string) int { return MainWithRuns(args, RunShape{}) }

// RunShape overrides where a server's runs begin and end. It is no flag, since servers that disagree
// on it cannot share history. Zero values keep the defaults.
type RunShape struct{ WindowBytes, FanIn, SmallGroup int }

// MainWithRuns is Main for driftlab, whose short scenarios need small runs.
func MainWithRuns(args []string, shape RunShape) int {
	local.ExitWithParent()
	var c commands
	c.Server.shape, c.Storage.shape = shape, shape
	parser := newParser(&c)
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parsed, err := parser.Parse(args)
	if err == nil {
		err = checkConnectionFlags(parsed)
	} else if e, ok := errors.AsType[*kong.ParseError](err); ok {
		parsed = e.Context
	}
	if err = cmp.Or(refuseKeys(parser.Model, args, c.Run.Command), err); err != nil {
		name := parser.Model.Node
		if parsed != nil && parsed.Selected() != nil {
			name = parsed.Selected()
		}
		notef("%v\nSee `%s --help`.", err, name.FullPath())
		return codeForSystemd(name, exitUsage)
	}
	return codeForSystemd(parsed.Selected(), report(os.Stderr, run(parsed, c.Connection)))
}

func newParser(c *commands) *kong.Kong {
	options := []kong.Option{kong.Name("driftproof"), kong.Description(description), kong.ExplicitGroups(groups), kong.PostBuild(trimVariables),
		kong.Vars{"version": fmt.Sprintf("driftproof %s %s %s/%s", version.String(), runtime.Version(), runtime.GOOS, runtime.GOARCH)}, kong.Help(printHelp), kong.KindMapper(reflect.String, kong.MapperFunc(exactString)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, FlagsLast: true, WrapUpperBound: 110})}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decimal)))
	}
	return kong.Must(c, options...)
}

// decimal reads an integer in base ten. Kong's own way takes a leading zero to mean octal.
func decimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, bits := fmt.Sprint(token.Value), target.Type().Bits()
	if digits := strings.ReplaceAll(text, "_", ""); target.CanInt() {
		var n int64
		n, err = strconv.ParseInt(digits, 10, bits)
		target.SetInt(n)
	} else {
		var n uint64
		n, err = strconv.ParseUint(digits, 10, bits)
		target.SetUint(n)
	}
	if err != nil {
		return fmt.Errorf("expected a whole decimal number, but got %q: %w", text, errors.Unwrap(err))
	}
	return nil
}

// exactString keeps an argument's bytes. Kong's own way replaces those that are not UTF-8, which
// would change a file's name, or what `run` passes to its command.
func exactString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(fmt.Sprint(token.Value))
	}
	return err
}

func run(parsed *kong.Context, conn connection) error {
	c, err := clock.FromEnv()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	a := &app{ctx: ctx, keepSignals: context.AfterFunc(ctx, stop), clock: c, out: newOutput(os.Stdout), connection: conn}
	if err = parsed.Run(a); a.log != nil {
		return a.closeLog(err)
	}
	if flushed := a.out.Flush(); err == nil {
		return flushed
	}
	return err
}

func report(stderr io.Writer, err error) int {
	if err == nil {
		return 0
	}
	exit, chosen := errors.AsType[*exitError](err)
	if !chosen || exit.err != nil {
		noteTo(stderr, "%v%s", err, advice(err))
	}
	switch {
	case chosen:
		return exit.code
	case errors.Is(err, driftproof.ErrBusy):
		return exitBusy
	case errors.Is(err, driftproof.ErrLost):
		return exitLost
	}
	return exitFailure
}

// isClient reports whether a command talks to a running cluster.
func isClient(command *kong.Node) bool {
	for ; command != nil; command = command.Parent {
		if command.Group != nil {
			return command.Group.Key == "use" || command.Group.Key == "operate"
		}
	}
	return false
}

// misplaced reports whether a flag means nothing to a command. The connection's flags belong to
// the root, so that they may come before the command's name as well as after it.
func misplaced(flag *kong.Flag, command *kong.Node) bool {
	if flag.Name == zoneFlag && command != nil && configFlag(command) != nil {
		return false
	}
	return flag.Group != nil && flag.Group.Key == "connection" && command != nil && command.Parent != nil && !isClient(command)
}

func checkConnectionFlags(parsed *kong.Context) error {
	for _, step := range parsed.Path {
		if step.Flag != nil && misplaced(step.Flag, parsed.Selected()) {
			if step.Flag.Name == zoneFlag {
				return errors.New("--zone is for nodes and clients; `init`, `enroll` and `restore` take a node's zone after its host, as in db1@eu-west-1a")
			}
			return fmt.Errorf("--%s is for the commands that talk to a running cluster", step.Flag.Name)
		}
	}
	return nil
}

func printHelp(options kong.HelpOptions, parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		flag.Hidden = flag.Hidden || misplaced(flag, parsed.Selected())
	}
	return kong.DefaultHelpPrinter(options, parsed)
}
