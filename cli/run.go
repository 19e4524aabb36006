package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/backlinks"
	node "github.com/larkfeed/atmirror/internal/engine"
)

type runCmd struct {
	Data          string   `group:"Node" type:"path" placeholder:"DIR" help:"Directory for this node's data. Required."`
	Listen        string   `group:"Node" default:"${listen}" placeholder:"ADDR" help:"HTTP address (default ${default}). Beyond loopback it needs a password."`
	Password      string   `group:"Node" placeholder:"TEXT" help:"Password of the HTTP user admin. Other users can see a flag, so prefer the variable."`
	ReadPassword  string   `group:"Node" placeholder:"TEXT" help:"Password that allows status, metrics, reads and Jetstream's streams, but no change, backup or feed. Prefer the variable."`
	Public        []string `group:"Node" placeholder:"PATH" help:"Serve the protocol's reads, Jetstream's streams or an app's reads under these paths to anyone, with CORS, like /xrpc/."`
	Backlinks     bool     `group:"Node" help:"Index the links in all records, and serve them as Constellation does. Give it to every node."`
	Cache         byteSize `group:"Node" placeholder:"SIZE" help:"Memory for the block cache, like 4GiB."`
	IdentityCache byteSize `group:"Node" placeholder:"SIZE" help:"Most memory for identities, at 84 bytes each (default a ninth of memory, up to 4GiB)."`
	LogLevel      string   `group:"Node" default:"info" enum:"debug,info,warn,error" placeholder:"LEVEL" help:"debug, info (default), warn or error."`
	LogJSON       bool     `group:"Node" name:"log-json" help:"Log JSON lines."`

	Relay        []string `group:"Network" placeholder:"URL" help:"Relay to follow; repeat for several. Required."`
	RelayIsHost  []string `group:"Network" placeholder:"URL" help:"A --relay that is only a host, and so has a say only over its own accounts."`
	PLC          string   `group:"Network" name:"plc" placeholder:"URL" help:"PLC directory. Required."`
	PLCExport    string   `group:"Network" name:"plc-export" placeholder:"URL" help:"Directory to read the export from, if not that one."`
	Contact      string   `group:"Network" placeholder:"TEXT" help:"Your email address or URL, sent in the User-Agent. Some hosts require it."`
	HostLimit    []string `group:"Network" placeholder:"HOST=N/TIME" help:"Most requests for a host, such as pds.example.com=3000/5m."`
	IgnoreBans   bool     `group:"Network" help:"Mirror the hosts that a relay has banned, too."`
	RelaysOnly   bool     `group:"Network" help:"Read no host's own stream when the relays fail it."`
	AllowNet     []string `group:"Network" placeholder:"CIDR" help:"Private network in which hosts may be reached, over plain HTTP too."`
	DNS          string   `group:"Network" name:"dns" placeholder:"IP:PORT" help:"DNS server for handles, in place of the system's. With one, handles may end in .test."`
	Labeler      []string `group:"Network" placeholder:"DID" help:"Moderation service whose labels are verified and kept."`
	SeedFrom     string   `group:"Network" placeholder:"URL" help:"Another mirror to backfill from. Only signatures are trusted."`
	SeedPassword string   `group:"Network" placeholder:"TEXT" help:"That mirror's password. Prefer the variable."`
	DIDs         string   `group:"Network" name:"dids" type:"path" placeholder:"FILE" help:"Mirror only the repos in this file, one DID a line, and those tracked later."`
	Exclusions   string   `group:"Network" type:"path" placeholder:"FILE" help:"Have a new or restored mirror erase, untrack and hide what this list names, before anything is served. Later starts only check it."`
	Chosen       bool     `group:"Network" help:"Mirror only tracked repos, with no file to start from."`
	WholeNetwork bool     `group:"Network" help:"Turn a mirror of chosen repos into one of the whole network."`
	Collections  []string `group:"Network" placeholder:"NSID" help:"Have a new mirror keep only these collections, like app.bsky.feed.post,app.bsky.graph.*"`

	SignalCollection string `group:"Network" env:"ATMIRROR_SIGNAL_COLLECTION,TAP_SIGNAL_COLLECTION" placeholder:"NSID" help:"Mirror only the repos that have a record of this collection, and those tracked."`

	FeedKeep time.Duration `group:"Feed" placeholder:"TIME" help:"How long the log of changes is kept (default 72h)."`
	FeedSize byteSize      `group:"Feed" placeholder:"SIZE" help:"Most log of changes, over all shards (default a tenth of the disk, up to 400GB)."`

	TapCollections []string      `group:"Tap" env:"ATMIRROR_TAP_COLLECTIONS,TAP_COLLECTION_FILTERS" placeholder:"NSID" help:"Send only these collections on /channel."`
	TapAckTimeout  time.Duration `group:"Tap" env:"ATMIRROR_TAP_ACK_TIMEOUT,TAP_RETRY_TIMEOUT" placeholder:"TIME" help:"How long an app may take over an event, before it is sent again (default 1m)."`
	TapWebhook     string        `group:"Tap" env:"ATMIRROR_TAP_WEBHOOK,TAP_WEBHOOK_URL" placeholder:"URL" help:"Post each event to this URL, in place of /channel."`
	TapPassword    string        `group:"Tap" env:"ATMIRROR_TAP_PASSWORD,TAP_ADMIN_PASSWORD" placeholder:"TEXT" help:"Password that opens only Tap's routes, and is sent to the webhook. Prefer the variable."`

	BackupTo    string        `group:"Backups" placeholder:"URL" help:"Keep backups and exclusions in this folder, like s3://bucket/mirror."`
	BackupEvery time.Duration `group:"Backups" placeholder:"TIME" help:"Time from one backup to the next (default 24h)."`
	BackupKeep  time.Duration `group:"Backups" placeholder:"TIME" help:"Age at which a backup is deleted, unless a later one builds on it (default 336h, which is 14 days)."`

	PeerListen string        `group:"Cluster" placeholder:"ADDR" help:"Address for other nodes. Without it the node runs alone."`
	Advertise  string        `group:"Cluster" placeholder:"ADDR" help:"Address at which other nodes reach this one, if not --peer-listen."`
	Join       []string      `group:"Cluster" placeholder:"ADDR" help:"Peer addresses of the cluster to found or join."`
	Secret     string        `group:"Cluster" placeholder:"TEXT" help:"Secret that all nodes share, of 16 characters or more. Prefer the variable."`
	OldSecret  string        `group:"Cluster" placeholder:"TEXT" help:"Secret that is also accepted, while the nodes get a new one. Prefer the variable."`
	Zone       string        `group:"Cluster" placeholder:"NAME" help:"This node's zone or rack. Each shard's copies are spread over the zones."`
	Shards     int           `group:"Cluster" placeholder:"N" help:"Shards of a new cluster (default 64). Fixed for its life."`
	DeadAfter  time.Duration `group:"Cluster" placeholder:"TIME" help:"Silence after which a node is replaced (default 5m)."`
	SealDir    string        `group:"Cluster" placeholder:"DIR" help:"Directory in memory that outlasts the process, which lets a node restart while another is down (default /dev/shm)."`
	CopyRate   byteSize      `group:"Cluster" placeholder:"SIZE" help:"Most bytes a second for rebuilds and backups, each way (default 1GiB)."`
	LogLimit   byteSize      `group:"Cluster" placeholder:"SIZE" help:"Raft log kept for a node that is down (default 16GiB)."`
	Replicas   int           `group:"Cluster" placeholder:"N" help:"Copies of each shard, once there are that many nodes (default 3)."`
}

func (c *runCmd) Run(ctx context.Context, p *Program, parsed *kong.Context, logs logOutput) error {
	cfg, err := c.config(p)
	if err != nil {
		return usageError{err}
	}
	cfg.Logger = c.logger(logs)
	if stray := strayVariables(parsed.Model); stray != nil {
		cfg.Logger.Warn("these variables name no setting, and are ignored", "variables", stray)
	}
	engine, err := atmirror.Start(ctx, cfg)
	if err != nil {
		if ctx.Err() != nil && !errors.Is(err, node.ErrDiskFull) {
			return nil // It was told to stop before it had started.
		}
		return unlessRemoved(err, cfg.Logger)
	}
	cfg.Logger.Info("running", "status_page", "http://"+engine.Addr()+"/status/", "data", cfg.Dir)
	select {
	case <-ctx.Done():
		cfg.Logger.Info("stopping")
	case <-engine.Done():
		err = engine.Err()
	}
	return unlessRemoved(errors.Join(err, engine.Close()), cfg.Logger)
}

// unlessRemoved makes a removal a success, even if the node could not close its files,
// or a service manager would start it again for ever.
func unlessRemoved(err error, logger *slog.Logger) error {
	if !errors.Is(err, atmirror.ErrRemoved) {
		return err
	}
	logger.Warn(err.Error())
	return nil
}

// plain returns the settings that need no checking here.
func (c *runCmd) plain(p *Program) atmirror.Config {
	return atmirror.Config{
		Dir: c.Data, Listen: c.Listen, Password: c.Password, ReadPassword: c.ReadPassword, Public: trimmed(c.Public),
		CacheBytes: int64(c.Cache), IdentityCacheBytes: int64(c.IdentityCache),
		Relays: trimmed(c.Relay), RelayIsHost: trimmed(c.RelayIsHost), PLC: strings.TrimSpace(c.PLC), PLCExport: strings.TrimSpace(c.PLCExport), SeedFrom: strings.TrimSpace(c.SeedFrom), SeedPassword: c.SeedPassword, DNS: c.DNS, Labelers: trimmed(c.Labeler),
		HostLimits: trimmed(c.HostLimit), IgnoreBans: c.IgnoreBans, RelaysOnly: c.RelaysOnly, Contact: strings.TrimSpace(c.Contact), Chosen: c.Chosen || c.DIDs != "" || c.SignalCollection != "", WholeNetwork: c.WholeNetwork, Collections: trimmed(c.Collections),
		PeerListen: c.PeerListen, Advertise: c.Advertise, Join: trimmed(c.Join), Secret: c.Secret, OldSecret: c.OldSecret, Zone: strings.TrimSpace(c.Zone),
		Shards: c.Shards, Replicas: c.Replicas, DeadAfter: c.DeadAfter, SealDir: c.SealDir, CopyBytes: int64(c.CopyRate), LogBytes: int64(c.LogLimit),
		TapCollections: trimmed(c.TapCollections), TapAckTimeout: c.TapAckTimeout, TapWebhook: strings.TrimSpace(c.TapWebhook), TapPassword: c.TapPassword, FeedAge: c.FeedKeep, FeedBytes: int64(c.FeedSize),
		BackupTo: strings.TrimSpace(c.BackupTo), BackupEvery: c.BackupEvery, BackupKeep: c.BackupKeep,
		SignalCollection: strings.TrimSpace(c.SignalCollection), Apps: p.Apps, Routes: p.Routes,
	}
}

func (c *runCmd) config(p *Program) (cfg atmirror.Config, err error) {
	if cfg = c.plain(p); c.Backlinks {
		backlinks.Enable(&cfg)
	}
	var missing []string
	for _, need := range []struct {
		flag  string
		given bool
	}{{"--data", cfg.Dir != ""}, {"--relay", len(cfg.Relays) > 0}, {"--plc", cfg.PLC != ""}} {
		if !need.given {
			missing = append(missing, need.flag)
		}
	}
	if missing != nil {
		return cfg, fmt.Errorf("missing %s. No outside address is a default; to mirror the public network:\n"+
			"  %s run --data ./data --relay https://relay1.us-east.bsky.network --plc https://plc.directory --contact you@example.com", strings.Join(missing, ", "), p.Name)
	}
	for _, text := range trimmed(c.AllowNet) {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return cfg, fmt.Errorf("--allow-net: %q is not a network, like 10.0.0.0/8 or 127.0.0.1/32", text)
		}
		cfg.AllowNet = append(cfg.AllowNet, prefix)
	}
	if c.DIDs != "" {
		if cfg.DIDs, err = readDIDs(c.DIDs); err != nil {
			return cfg, err
		}
		if len(cfg.DIDs) == 0 && !c.Chosen {
			return cfg, fmt.Errorf("%s holds no DIDs; to start with none, add --chosen", c.DIDs)
		}
	}
	if cfg.Exclusions, err = c.exclusions(); err != nil {
		return cfg, err
	}
	return cfg, errors.Join(cfg.Validate(), checkTapVariables(cfg.Chosen))
}

func (c *runCmd) exclusions() (atmirror.Exclusions, error) {
	if c.Exclusions == "" {
		return atmirror.Exclusions{}, nil
	}
	list, err := readExclusions(c.Exclusions)
	return atmirror.Exclusions(list), err
}

func (c *runCmd) logger(logs logOutput) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(c.LogLevel)) // Kong has checked it.
	options := &slog.HandlerOptions{Level: level}
	if c.LogJSON {
		return slog.New(slog.NewJSONHandler(logs, options))
	}
	return slog.New(slog.NewTextHandler(logs, options))
}

// trimmed tidies a list that was typed as "a, b,".
func trimmed(list []string) (out []string) {
	for _, s := range list {
		if s = strings.TrimSpace(s); s != "" {
			out = append(out, s)
		}
	}
	return out
}

// byteSize is an amount of memory, written with its unit.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n < 1e6 || n > 1<<50 || strings.Contains(string(text), ",") {
		return errors.New("give a size of at least 1MB with its unit, like 512MiB or 1.5GB")
	}
	*b = byteSize(n)
	return nil
}
