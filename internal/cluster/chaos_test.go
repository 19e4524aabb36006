package cluster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/memdisk"
)

var (
	chaosFirst  = flag.Uint64("chaos.first", 0, "the first seed")
	chaosSeeds  = flag.Uint64("chaos.seeds", 2, "how many seeds to run")
	chaosFaults = flag.Int("chaos.faults", 2, "how many faults a seed")
)

// Faults strike one node at a time, often while replicas are on the move. Node 0
// is spared, and writes throughout.
func TestNoWriteIsLostWhateverHappensToMembers(t *testing.T) {
	t.Parallel()
	for seed := *chaosFirst; seed < *chaosFirst+*chaosSeeds; seed++ {
		runInVirtualTime(t, fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			s := startStore(t, clustertest.Options{Nodes: 3 + rng.IntN(2), Shards: 6})
			oldDisks := map[int]*memdisk.Disk{}
			for range *chaosFaults {
				stop := s.keepWriting(0)
				n := s.Nodes[1+rng.IntN(len(s.Nodes)-1)]
				if oldDisks[n.Index] == nil {
					oldDisks[n.Index] = n.CopyDisk()
				}
				if len(s.Nodes) < 6 && rng.IntN(3) == 0 {
					s.Add().Start()
				}
				time.Sleep(time.Duration(rng.IntN(300)) * time.Millisecond)
				fault := []string{"stop", "power cut", "wipe", "old disk", "isolate"}[rng.IntN(5)]
				t.Log(fault, "at node", n.Index)
				switch disk := n.CopyDisk(); fault {
				case "stop":
					n.Stop()
				case "power cut":
					s.Isolate(n) // so that it acknowledges nothing after the copy
					disk = n.CopyDisk()
					n.Kill()
					n.FS = disk
					s.Heal()
				case "wipe":
					n.Wipe()
				case "old disk":
					n.Kill()
					n.FS, oldDisks[n.Index] = oldDisks[n.Index], disk
				case "isolate":
					s.Isolate(n)
				}
				time.Sleep(time.Duration(rng.IntN(1500)) * time.Millisecond)
				s.Heal()
				s.StartAll()
				s.Await("all to be members", func(status cluster.Status) bool {
					return status.Balanced && len(status.Nodes) == len(s.Nodes) && nodeStatus(status, n).ID == n.Node()
				})
				stop()
				s.requireAll(0, n.Index)
			}
		})
	}
}
