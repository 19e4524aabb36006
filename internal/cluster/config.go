package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/usage"
	"github.com/larkfeed/atmirror/internal/version"
)

// Defaults and limits.
const (
	DefaultShards    = 64
	DefaultReplicas  = 3
	DefaultDeadAfter = 5 * time.Minute // longer than a reboot

	MaxShards   = 4096
	MaxReplicas = 7
)

// Config describes this node. Dir and DB alone make a cluster of one.
type Config struct {
	// Dir is the node's data directory. This package keeps cluster.json and raft/ in it.
	Dir string
	// FS is the file system under Dir. The default is the real one.
	FS vfs.FS
	// DB is the data store. The caller closes it after Close.
	DB *pebble.DB

	// PeerListen is where other nodes connect. Without it no port is opened.
	PeerListen string
	// Advertise is the address at which they do so, if it is not PeerListen.
	Advertise string
	// Join lists peer addresses. An empty node needs it; see the package comment.
	Join []string
	// Secret is shared by all nodes, and needed with PeerListen.
	Secret string
	// OldSecret is also accepted, while the secret is being changed.
	OldSecret string
	// Versions, if set, stands in for the program's.
	Versions version.Range
	// Zone names the nodes that may fail together with this one, if any. See zones.go.
	Zone string

	// Shards and Replicas are fixed when a cluster is created. Zero means the
	// cluster's own, or the default for a new one; any other value must match.
	Shards, Replicas int
	// Apps, if set, lists this node's apps at a cluster version, as name@version. A node passes a shard's lead
	// on while another live replica has all of these and more, or newer ones.
	Apps func(clusterVersion int) []string
	// OnLead is as in package replica, for shards only.
	OnLead func(shard int, lead *replica.Lead)
	// Watcher, OnWrite, OnUnreadable, Sched, Strain, Borrowed and Derived are as in package replica.
	Watcher      replica.Watcher
	OnWrite      func(shard uint16, batch []byte)
	OnUnreadable func(shard uint16, err error)
	Sched        *sched.Scheduler
	// Busy gives the share of the cores that is in use. If it is nil, the machine's are measured.
	Busy     func() float64
	Strain   func() string
	Borrowed func() uint64
	Derived  func() int64
	// Waits, if set, times the kinds of work that package replica cannot see. It must not block.
	Waits func() fitness.Waits
	// Backlog, if set, says how long events wait in the shards that this node leads. It must not block.
	Backlog func() Lateness
	// ReadWhole, if set, returns nil once every row of the local replica of a group has been read. A call that runs
	// out of time is made again.
	ReadWhole func(ctx context.Context, shard int) error
	// OnTrust, if set, is called before this node's disk is trusted, or that of a node in reach. An error keeps it from being so.
	OnTrust func() error
	// OnLoneCopy, if set, is called as the only member starts on a copy of its directory. An error stops it.
	OnLoneCopy func() error
	// LastLed, if set, returns a time at which the data in DB has had a leader, or zero.
	LastLed func() time.Time
	// DeadAfter is how long a node may be silent before it is replaced.
	DeadAfter time.Duration

	// Restore, if set, makes Start create a cluster that is to hold a backup. The node must be empty.
	Restore *Restore

	// Tick, FitnessSlack, LogBytes and SnapshotBytes are as in package replica.
	Tick, FitnessSlack time.Duration
	LogBytes           int64
	SnapshotBytes      int

	// SealDir and SealFS are as in package replica. On a real disk, there is a default.
	SealDir string
	SealFS  vfs.FS

	// Uptime, if set, stands in for the machine's.
	Uptime func() Uptime
	// Net is the real network if nil.
	Net machine.Network
	// Listener and Dial stand in for PeerListen and Net.
	Listener net.Listener
	Dial     peer.Dialer
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

func (cfg *Config) fillDefaults() {
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	cfg.Versions = cmp.Or(cfg.Versions, version.Program())
	cfg.Net = cmp.Or(cfg.Net, machine.TCP)
	if cfg.Uptime == nil && cfg.Net != machine.TCP {
		cfg.Uptime = simulatedUptime
	} else if cfg.Uptime == nil {
		cfg.Uptime = machineUptime
	}
	if !cfg.listens() {
		cfg.SealDir = ""
	} else if cfg.SealFS != nil {
		cfg.SealDir = "/"
	} else if cfg.SealDir == "" && vfs.Root(cfg.FS) == vfs.Default {
		cfg.SealDir = defaultSealDir()
	}
	if cfg.Dial == nil {
		network := cfg.Net
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return network.Dial(ctx, new(net.Dialer), addr)
		}
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.DeadAfter = cmp.Or(cfg.DeadAfter, DefaultDeadAfter)
	var join []string
	for _, addr := range cfg.Join {
		if addr = strings.TrimSpace(addr); addr != "" {
			join = append(join, addr)
		}
	}
	slices.Sort(join)
	cfg.Join = slices.Compact(join)
}

// defaultSealDir passes over the /dev/shm of a container that ends with this process, since Docker and Podman empty that at each start.
func defaultSealDir() string {
	for _, sign := range []string{"/.dockerenv", "/run/.containerenv"} {
		if _, err := os.Stat(sign); err == nil && os.Getpid() == 1 {
			return "/seals"
		}
	}
	return "/dev/shm"
}

func (cfg *Config) listens() bool { return cfg.PeerListen != "" || cfg.Listener != nil }

// Validate reports the mistakes that Start would, of those that can be seen without starting anything.
func (cfg Config) Validate() error {
	cfg.fillDefaults()
	return cfg.check()
}

func (cfg *Config) check() error {
	switch {
	case cfg.Shards < 0 || cfg.Shards > MaxShards:
		return fmt.Errorf("the shard count is %d, and must be from 1 to %d", cfg.Shards, MaxShards)
	case cfg.Replicas < 0 || cfg.Replicas > MaxReplicas:
		return fmt.Errorf("the replica count is %d, and must be from 1 to %d", cfg.Replicas, MaxReplicas)
	case cfg.DeadAfter < 0:
		return fmt.Errorf("the time after which a node counts as dead is negative (%v)", cfg.DeadAfter)
	case !cfg.listens() && (len(cfg.Join) > 0 || cfg.Advertise != ""):
		return errors.New("--join and --advertise need --peer-listen, the address where this node listens to the others")
	}
	if _, _, err := net.SplitHostPort(cfg.PeerListen); err != nil && cfg.PeerListen != "" {
		return fmt.Errorf("--peer-listen: %q is not a host and port, such as 10.0.0.1:2481", cfg.PeerListen)
	}
	for _, addr := range cfg.Join {
		if err := checkAddr(addr); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	return checkZone(cfg.Zone)
}

// checkAddr accepts a host and port that another node could dial.
func checkAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	n, _ := strconv.ParseUint(port, 10, 64)
	odd := strings.ContainsFunc(addr, func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune("/,@?#", r) })
	if err != nil || n == 0 || n > 65535 || odd {
		return fmt.Errorf("%q is not a host and port, such as 10.0.0.1:2481", addr)
	}
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		return fmt.Errorf("%q names no one machine", addr)
	}
	return nil
}

// listen opens the peer port, and returns the address to give to others.
func (cfg *Config) listen() (l net.Listener, addr string, err error) {
	if l = cfg.Listener; l == nil {
		if l, err = cfg.Net.Listen(cfg.PeerListen); err != nil {
			return nil, "", fmt.Errorf("--peer-listen: %w", err)
		}
	}
	addr = cmp.Or(cfg.Advertise, cfg.PeerListen)
	if addr == "" || cfg.Advertise == "" && strings.HasSuffix(addr, ":0") {
		addr = l.Addr().String()
	}
	if err := checkAddr(addr); err != nil {
		_ = l.Close()
		return nil, "", usage.Mistake(fmt.Errorf("%w: set --advertise to the address at which the other nodes reach this one", err))
	}
	return l, addr, nil
}

// fits checks the settings that must agree with the cluster's.
func (cfg *Config) fits(shards, replicas int, whose string) error {
	if cfg.Shards != 0 && shards != 0 && cfg.Shards != shards {
		return usage.Mistake(fmt.Errorf("this node is set to %d shards, but %s has %d, and the count is fixed for a cluster's life: drop --shards or make it %[3]d",
			cfg.Shards, whose, shards))
	}
	if cfg.Replicas != 0 && replicas != 0 && cfg.Replicas != replicas {
		return usage.Mistake(fmt.Errorf("this node is set to %d replicas, but %s has %d: drop the setting or make it %[3]d", cfg.Replicas, whose, replicas))
	}
	return nil
}
