// Package cli is the command line of every program that embeds the engine: run a
// node, ask one how it is doing, and look after a cluster.
//
//	func main() {
//		cli.Main(cli.Program{Name: "myapp", Apps: []atmirror.AppConfig{...}})
//	}
//
// A setting comes from its flag, else its ATMIRROR_ variable, else the TOML file
// named by --config, else its default.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/usage"
)

// Program describes a binary.
type Program struct {
	Name        string
	Description string
	// Apps and Routes are as in [atmirror.Config].
	Apps   []atmirror.AppConfig
	Routes func(*http.ServeMux, *atmirror.Engine)
	// Commands are added to the shared ones.
	Commands []Command
}

// Command is a program's own subcommand.
type Command struct {
	Name, Help string
	// Flags points to a struct with kong's tags and a Run method that returns an
	// error. Run may ask for a context.Context and for the io.Writer to print to.
	Flags any
}

// commands is the grammar that every program shares.
type commands struct {
	Config  string           `help:"TOML file of settings, named like the flags." placeholder:"FILE" type:"path"`
	Version kong.VersionFlag `help:"Show the program's version."`

	Run         runCmd         `cmd:"" help:"Run a node."`
	Status      statusCmd      `cmd:"" help:"Show lag, progress, nodes, hosts and alerts."`
	Repo        repoCmd        `cmd:"" help:"Show one repo, and why it is behind."`
	List        listCmd        `cmd:"" help:"List the repos that are behind, parked or failing, or the unreachable hosts."`
	Resync      resyncCmd      `cmd:"" help:"Fetch a repo again, or all of a host's."`
	Track       trackCmd       `cmd:"" help:"Start mirroring repos."`
	Untrack     untrackCmd     `cmd:"" help:"Delete repos from the mirror, and stop following them."`
	Erase       eraseCmd       `cmd:"" help:"Remove people from the mirror, tell its consumers, and wait until its disks are wiped."`
	Unerase     uneraseCmd     `cmd:"" help:"Let erased accounts be tracked again."`
	Hide        hideCmd        `cmd:"" help:"Hide an account, or all of a host's."`
	Unhide      unhideCmd      `cmd:"" help:"Take that back."`
	Exclusions  exclusionsCmd  `cmd:"" help:"Export or import the list of what is erased, untracked or hidden."`
	Collections collectionsCmd `cmd:"" help:"Show or change the collections that the mirror keeps."`
	Consumers   consumersCmd   `cmd:"" help:"List or drop the feed's consumers."`
	Apps        appsCmd        `cmd:"" help:"List or drop the state of Go apps."`
	Sink        sinkCmd        `cmd:"" help:"Copy the mirror into a database, and keep it current."`
	Export      exportCmd      `cmd:"" help:"Write the records as Parquet files."`
	Cluster     clusterCmd     `cmd:"" help:"List, drain or remove nodes."`
	Backup      backupCmd      `cmd:"" help:"Save a running cluster to a file or a bucket."`
	Backups     backupsCmd     `cmd:"" help:"List the backups in a bucket."`
	Restore     restoreCmd     `cmd:"" help:"Found a new cluster from a backup."`
}

// usageError is a mistake in the command line or the settings.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// Main runs the program with the process's arguments, and exits: with 2 after a
// mistake in them, and 1 after any other failure. The first SIGINT or SIGTERM
// stops it gracefully, and a second at once.
func Main(p Program) {
	tuneGC()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := p.Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	if err == nil {
		os.Exit(0)
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", p.Name, err)
	if _, ok := errors.AsType[usageError](err); ok {
		os.Exit(2)
	}
	os.Exit(1)
}

// logOutput tells the log's writer from the results', which is a plain io.Writer.
type logOutput struct{ io.Writer }

func (p Program) parser(ctx context.Context, stdout, stderr io.Writer, exit func(int)) (*kong.Kong, error) {
	options := []kong.Option{
		kong.Name(p.Name),
		kong.Description(p.Description),
		kong.Writers(stdout, stderr),
		kong.Exit(exit),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.PostBuild(bindVariables),
		kong.ValueFormatter(helpWithVariable),
		kong.Resolvers(&configFile{}),
		kong.Vars{"listen": atmirror.DefaultListen, "version": p.Name + " " + version()},
		kong.Bind(&p, logOutput{stderr}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)),
	}
	for _, c := range p.Commands {
		options = append(options, kong.DynamicCommand(c.Name, c.Help, "", c.Flags))
	}
	return kong.New(&commands{}, options...)
}

// Run runs one command. Results go to stdout, and logs to stderr.
func (p Program) Run(ctx context.Context, args []string, stdout, stderr io.Writer) error {
	var helped bool
	parser, err := p.parser(ctx, stdout, stderr, func(int) { helped = true })
	if err != nil {
		return err
	}
	parsed, err := parser.Parse(p.spelledOut(args))
	switch {
	case helped:
		return nil
	case err != nil:
		return usageError{explainParseError(p.Name, args, err)}
	}
	if err := checkRepeats(parsed); err != nil {
		return usageError{err}
	}
	if err = parsed.Run(); usage.IsMistake(err) {
		return usageError{err}
	}
	return err
}

// spelledOut turns "help run" into "run --help", and "version" into "--version".
func (p Program) spelledOut(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case slices.ContainsFunc(p.Commands, func(c Command) bool { return c.Name == args[0] }):
	case args[0] == "help", args[0] == "version":
		return append(slices.Clone(args[1:]), "--"+args[0])
	}
	return args
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version + " " + info.GoVersion
	}
	return "(unknown)"
}

var secretFlag = regexp.MustCompile(`^--(.*password|.*secret|database|tap-webhook)$`)

func explainParseError(program string, args []string, err error) error {
	if e, ok := errors.AsType[configError](err); ok {
		return e // Kong would blame whichever flag it was resolving.
	}
	for _, arg := range args {
		flag, _, _ := strings.Cut(arg, "=")
		if secretFlag.MatchString(flag) && (strings.HasPrefix(err.Error(), flag+":") || strings.HasPrefix(err.Error(), "unexpected argument")) {
			return fmt.Errorf("an argument is out of place, and is not shown since it may be a part of %s: write %[1]s='TEXT', or use its variable", flag)
		}
		if tap := explainTapSetting(strings.TrimPrefix(flag, "--")); tap != nil && strings.HasPrefix(err.Error(), "unknown flag "+flag) {
			err = tap
		}
	}
	if e, ok := errors.AsType[*kong.ParseError](err); ok && e.Context != nil && e.Context.Selected() != nil {
		program += " " + e.Context.Selected().Path()
		for _, flag := range e.Context.Flags() {
			if slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg+"=", "-"+flag.Name+"=") }) {
				err = fmt.Errorf("-%s needs two dashes: --%[1]s", flag.Name)
			}
		}
	}
	return fmt.Errorf("%w\nSee `%s --help`", err, program)
}
