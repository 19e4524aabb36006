package virtual

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	members "github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
)

// The seed's lowest two bits say what is lost.
const (
	twoNodes = iota
	allCopies
	allCopiesAndNoBackup
	onlyCutOff // The lost nodes are the majority, and go on by themselves.
	kindsOfLoss
)

func TestRecoveryOfShards(t *testing.T) { playSeeds(t, "TestRecoveryChild", kindsOfLoss) }

func TestRecoveryChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t, kind, d := a.t, *from%kindsOfLoss, rand.New(rand.NewPCG(*from, 9))
		a.size, a.cfg.Shards = 5, 5
		a.cfg.Backups.To, a.cfg.Backups.Every = folder, time.Hour
		a.found("")
		a.commit(0, time.Minute)
		status := a.awaitBalance()
		holders := status.Shards[d.IntN(a.cfg.Shards)].Voters
		if kind == twoNodes {
			holders = holders[:2]
		}
		isLost := func(n *engine.Node) bool { return slices.Contains(holders, n.Cluster().Name()) }
		lost := slices.DeleteFunc(slices.Clone(a.nodes), func(n *engine.Node) bool { return !isLost(n) })
		a.nodes = slices.DeleteFunc(a.nodes, isLost)
		node := a.nodes[0]

		consumer, keeper := a.follow(false), a.follow(true)
		defer func() { _, _ = consumer.stop(), keeper.stop() }()
		for shard := range a.cfg.Shards {
			_, err := node.OpenConsumer(a.ctx, shard, changelog.Opening{Name: "dropped"})
			require.NoError(t, err)
		}
		time.Sleep(3 * time.Second)
		a.save()
		require.NoError(t, node.DropConsumer(a.ctx, "dropped"))
		const excluded = 8
		var list query.Exclusions
		for i := range excluded {
			names := pick(i%2 == 0, &list.Erased, &list.Blocked)
			*names = append(*names, a.did(i)...)
			slices.Sort(*names)
		}
		list.BlockedHosts = []string{"https://spam.example"}
		require.NoError(t, node.Exclude(a.ctx, list))
		a.commit(excluded, time.Minute)
		heads := make([]uint64, a.cfg.Shards)
		for shard := range heads {
			page, err := node.Reader("hoard").Log(a.ctx, shard, 0, 1, 0)
			require.NoError(t, err)
			heads[shard] = page.Head
		}
		time.Sleep(3 * time.Second)
		var mends []func()
		for _, n := range lost {
			if kind != onlyCutOff {
				a.kill(n)
			}
			for _, other := range a.nodes {
				mends = append(mends, a.net.Cut(machineOf(n), machineOf(other)), a.net.Cut(machineOf(other), machineOf(n)))
			}
		}
		time.Sleep(5 * time.Second)

		order := engine.Recovery{Lost: holders[1:], NoBackup: kind == allCopiesAndNoBackup, Confirmed: true}
		_, err := node.Recover(a.ctx, order)
		require.ErrorContains(t, err, "name them as lost: "+holders[0])
		order.Lost, order.Confirmed = holders, false
		plan, err := node.Recover(a.ctx, order)
		require.NoError(t, err)
		rebuilt, forked := slices.Concat(plan.FromBackup, plan.FromHosts), slices.Concat(plan.FromCopy, plan.FromBackup, plan.FromHosts)
		require.True(t, plan.FromCopy != nil && (rebuilt == nil) == (kind == twoNodes) && (plan.FromHosts != nil) == order.NoBackup, "%+v", plan)

		stopWatching := a.watch(excluded, forked)
		order.Confirmed = true
		hasty, cancel := context.WithCancel(a.ctx)
		defer cancel()
		after := time.Duration(d.IntN(400)) * time.Millisecond
		go func() {
			for node.Cluster().Recovered(forked[0]).At == 0 && syncx.Sleep(hasty, 10*time.Millisecond) {
			}
			time.AfterFunc(after, cancel)
		}()
		if _, err := node.Recover(hasty, order); err != nil {
			require.Error(t, hasty.Err(), "%v %v", err, holders)
			a.within(time.Minute, "the second try", func() bool { _, err := a.nodes[1].Recover(a.ctx, order); t.Log(err); return err == nil })
		}
		for _, mend := range mends {
			mend()
		}
		_, err = node.Reader("hoard").Sum(a.ctx, [][]byte{[]byte("records")})
		require.Equal(t, rebuilt != nil, errors.Is(err, query.ErrLoading), "%v", err)
		time.Sleep(10 * time.Second)
		stopWatching()
		for _, n := range lost {
			require.ErrorIs(t, n.Cluster().Err(), pick(kind == onlyCutOff, members.ErrRemoved, members.ErrClosed))
		}

		want := a.commit(excluded, 10*time.Minute)
		require.Equal(t, list, a.exclusions())
		consumers, err := node.Consumers(a.ctx)
		require.True(t, err == nil && len(consumers) == 2, "%+v %v", consumers, err)
		for _, shard := range forked {
			_, err := node.Reader("hoard").Log(a.ctx, shard, heads[shard], 1, 0)
			require.ErrorIs(t, err, query.ErrLogGone)
		}
		time.Sleep(3 * time.Second)
		if err := consumer.stop(); kind == twoNodes {
			require.NoError(t, err)
		} else if err != nil {
			require.ErrorIs(t, err, changelog.ErrRestored)
		}
		for i := excluded; i < a.world.NumRepos() && consumer.stop() == nil; i++ {
			require.Equal(t, want[a.did(i)[0]], consumer.revs[a.did(i)[0]])
		}
		require.NoError(t, keeper.stop())
		require.Subset(t, forked, keeper.replaced)
		for i := excluded; i < a.world.NumRepos(); i++ {
			require.Equal(t, want[a.did(i)[0]], keeper.revs[a.did(i)[0]])
		}
		a.awaitBalance()
		progress, err := node.Progress(a.ctx)
		require.NoError(t, err)
		require.Equal(t, progress.Records, a.firstCount(time.Second))
		a.restartAll()
		want = a.commit(excluded, time.Minute)
		a.save()
		a.killAll()
		a.size = 3
		restored := a.found(folder)
		for i := excluded; i < a.world.NumRepos(); i++ {
			require.Equal(t, want[a.did(i)[0]], restored[a.did(i)[0]])
		}
	})
}

// restartAll is a power cut.
func (a *archived) restartAll() {
	var configs []engine.Config
	for _, n := range a.nodes {
		a.sockets[n].End()
	}
	for _, n := range slices.Clone(a.nodes) {
		cfg := a.configs[machineOf(n)]
		cfg.FS = cfg.FS.(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
		a.configs[machineOf(n)].FS = cfg.FS
		a.kill(n)
		cfg.Net = a.net.Process(machineOf(n))
		a.configs[machineOf(n)] = cfg
		configs = append(configs, cfg)
	}
	a.nodes = syncx.Together(configs, func(cfg engine.Config) *engine.Node {
		n, err := engine.Start(a.ctx, cfg)
		assert.NoError(a.t, err)
		return n
	})
	for i, n := range a.nodes {
		a.sockets[n] = configs[i].Net.(*memnet.Process)
	}
}

func machineOf(n *engine.Node) (machine int) {
	for peerAddress(machine) != n.Cluster().Name() {
		machine++
	}
	return machine
}

// watch checks that the first repos are never served, and that the shards which are not forked keep applying commits.
func (a *archived) watch(excluded int, forked []int) (stop func()) {
	ctx, cancel := context.WithCancel(a.ctx)
	var wg sync.WaitGroup
	for i := range a.world.NumRepos() {
		node, repo := a.nodes[0], a.world.Repo(i)
		wg.Go(func() {
			for i < excluded && syncx.Sleep(ctx, 10*time.Millisecond) {
				if info, _ := node.Repo(ctx, repo.DID()); info.Loaded && info.Active {
					a.t.Errorf("repo %d is served, though it is excluded", i)
					return
				}
			}
			for i >= excluded && !slices.Contains(forked, node.Cluster().ShardOf(repo.DID())) && ctx.Err() == nil {
				assert.NoError(a.t, a.world.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(i)}))
				time.Sleep(2 * time.Second)
				if info, err := node.Repo(a.ctx, repo.DID()); info.Rev != atp.Rev(repo.State().Rev) {
					a.t.Errorf("repo %d, of a sound shard, is late: %v", i, err)
				}
			}
		})
	}
	return func() { cancel(); wg.Wait() }
}

// revisions is a consumer that stays connected.
type revisions struct {
	revs     map[string]atp.Rev
	replaced []int        // the shards of the replacements that it was sent
	stop     func() error // returns what has ended it before
}

func (a *archived) follow(replace bool) *revisions {
	ctx, cancel := context.WithCancel(a.ctx)
	ended, service := make(chan error, 1), feed.NewService(a.nodes[0])
	r := &revisions{map[string]atp.Rev{}, nil, sync.OnceValue(func() error { cancel(); return <-ended })}
	options := feed.Options{Name: pick(replace, "keeper", "revisions"), Replace: replace, Sole: true, Spec: feed.Spec{Detail: changelog.Full}}
	read := func() error {
		sub, err := service.Open(ctx, options)
		if err != nil {
			return err
		}
		defer sub.Close()
		reader := feed.Read(sub, func(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil })
		for ctx.Err() == nil {
			chunk, _, err := reader.Next(time.After(time.Second))
			if err != nil {
				return err
			}
			for _, item := range chunk.Value {
				part, err := changelog.DecodePart(item.Data)
				assert.True(a.t, err == nil && (part.Since == 0 || part.Since == r.revs[part.DID]), "a change does not follow the last")
				if r.revs[part.DID] = part.Rev; part.Kind == changelog.Replace {
					r.replaced = append(r.replaced, chunk.Shard)
				}
			}
			if cursor := reader.Cursor(); cursor != nil {
				options.From = slices.Clone(cursor)
				sub.Ack(cursor)
			}
		}
		return nil
	}
	go func() {
		err := read()
		for ; ; err = read() {
			if lost, ok := errors.AsType[*feed.LostError](err); ok && replace {
				maps.DeleteFunc(r.revs, func(did string, _ atp.Rev) bool { return client.Lost{Shards: lost.Shards, Of: lost.Of}.Has(did) })
				for _, shard := range lost.Shards {
					options.From[shard] = changelog.Empty
				}
			} else if !errors.Is(err, changelog.ErrForked) {
				break
			}
		}
		ended <- pick(ctx.Err() == nil, err, nil)
	}()
	return r
}
