package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/query"
)

type recoverCmd struct {
	client
	Lost         []string `arg:"" optional:"" help:"The peer address or id of every node that is lost for good."`
	Backup       string   `placeholder:"URL" xor:"backup" help:"The backup in a bucket for shards that have no copy left (default: the newest scheduled one)."`
	NoBackup     bool     `xor:"backup" help:"Fetch such shards from the hosts."`
	Exclusions   string   `type:"path" placeholder:"FILE" xor:"list" help:"The latest list of exclusions, unless the schedule of backups keeps it."`
	NoExclusions bool     `xor:"list" help:"Say that the shards have lost no order to erase, untrack or hide."`
	Yes          bool     `help:"Do it. Without this, the command only says what would be lost."`

	AcceptPartial bool `xor:"only" help:"Only accept what recovered shards may lack: let apps and exports read them, and end the alert."`
	AllTracked    bool `xor:"only" help:"Only say that a mirror of chosen accounts has them all again, after a restore or a recovery."`
}

func (c *recoverCmd) Run(ctx context.Context, out io.Writer) (err error) {
	if c.AllTracked && len(c.Lost) > 0 {
		return usageError{errors.New("--all-tracked is for after the recovery, and takes no node")}
	}
	order := engine.Recovery{Lost: c.Lost, Backup: c.Backup, NoBackup: c.NoBackup, Confirmed: c.Yes, AcceptPartial: c.AcceptPartial, AllTracked: c.AllTracked}
	if c.NoExclusions || c.Exclusions != "" {
		order.Exclusions = new(query.Exclusions)
	}
	if c.Exclusions != "" {
		if *order.Exclusions, err = readExclusions(c.Exclusions); err != nil {
			return usageError{err}
		}
	}
	var r engine.RecoveryReport
	if err := c.await(ctx, http.MethodPost, "/v1/cluster/recover", order, &r); err != nil {
		return err
	}
	say := func(applies bool, format string, args ...any) {
		if applies && err == nil {
			_, err = fmt.Fprintf(out, format+"\n", args...)
		}
	}
	say(r.Lost != nil, "These nodes are removed, and their disks can never return: %s.", strings.Join(r.Lost, ", "))
	say(r.FromCopy != nil, "Shards %v go on from the copy that is left, which may lack the last acknowledged writes.", r.FromCopy)
	say(r.MayBeOld != nil, "%d of those copies may lack much more, such as which repos were tracked since, because their nodes were down or out of touch: %v.", len(r.MayBeOld), r.MayBeOld)
	say(r.FromBackup != nil, "Shards %v go back to the backup of %s. Apps lose what they have stored there since, and get the net change of each repo.", r.FromBackup, r.BackedUp.Format(time.RFC3339))
	say(r.FromHosts != nil, "Shards %v begin empty. They lose the repos of dead hosts and those that nobody lists, the apps' private keys and logs, and which repos were tracked.", r.FromHosts)
	say(r.LosesTracks, "Accounts that you tracked may be forgotten, so answers carry the reason `loss`. Track again any that are missing, and then run `atmirror cluster recover --all-tracked`.")
	say(r.MayBeOld != nil || r.FromBackup != nil || r.FromHosts != nil, "Exports and the apps' reads fail until those shards have caught up with the hosts that answer. `atmirror cluster recover`, with no node, says what they wait for or lack.")
	say(r.FromCopy != nil || r.FromBackup != nil || r.FromHosts != nil, "A consumer that may have been sent a lost write needs those shards' repos again. The ready sinks see to that; others are refused until they do, or are resumed.")
	for _, shard := range slices.Sorted(maps.Keys(r.Refilling)) {
		say(true, "Shard %d is not whole: %s.", shard, r.Refilling[shard])
	}
	say(c.Yes || c.AcceptPartial || c.AllTracked, "Done.")
	proposes := len(r.Lost)+len(r.FromCopy)+len(r.FromBackup)+len(r.FromHosts) > 0 || r.Unfinished
	say(!c.Yes && !c.AcceptPartial && !c.AllTracked && !proposes && !r.LosesTracks && r.Refilling == nil, "No shard needs to be recovered, and none waits for anything.")
	say(!c.Yes && proposes, "Nothing has been changed. Make sure that the lost nodes are switched off, and add --yes.")
	return err
}
