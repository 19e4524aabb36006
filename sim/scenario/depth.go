package scenario

// These steps are for data that is larger than memory.

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// restingCores is what a node may use and still be at rest. Its spare merges go on for days.
const restingCores = 0.6

// awaitRest gives a load's whole cost, with the work that the nodes put off until after it.
func (r *run) awaitRest(ctx context.Context, s Step) error {
	all, cpu := r.processes.Nodes(), r.processes.Usage().CPU
	for end := time.Now().Add(s.For.D()); time.Now().Before(end) && syncx.Sleep(ctx, time.Second); {
		before := cpu
		if cpu = r.processes.Usage().CPU; (cpu - before).Seconds() < restingCores*float64(len(all)) {
			break
		}
	}
	var disk int64
	for _, n := range all {
		size, err := n.DiskBytes()
		if err != nil {
			return err
		}
		disk += size
	}
	if records := float64(r.net.Stats().ExportRecords); cpu > 0 {
		r.figures.Ratio("rested_cpu_per_record_us", float64(cpu.Microseconds()), records)
		r.figures.Ratio("rested_bytes_per_record", float64(disk)/float64(min(replicas, len(all))), records)
	}
	return context.Cause(ctx)
}

// limitMemory holds each node to a share of its data's size, page cache included, until the steps end.
func (r *run) limitMemory(ctx context.Context, s Step) error {
	ctx, stop := context.WithCancel(ctx)
	type bound struct{ data, most int64 }
	bounds, ended := make([]bound, len(r.processes.Nodes())), make(chan error, 1)
	go func() {
		ended <- r.processes.Each(ctx, func(ctx context.Context, n *nodes.Node) (err error) {
			b := &bounds[n.Index]
			if b.data, err = n.DiskBytes(); err == nil {
				b.most, err = n.BoundCache(ctx, int64(float64(b.data)/s.Times))
			}
			return err
		})
	}()
	r.liftLimit = func() error {
		stop()
		if err := <-ended; err != nil {
			return fmt.Errorf("step limit-memory: %w", err)
		}
		least := math.Inf(1)
		for _, b := range bounds {
			r.figures.Raise("limited_data_mb", float64(b.data)/1e6)
			r.figures.Raise("limited_memory_mb", float64(b.most)/1e6)
			least = min(least, float64(b.data)/float64(max(b.most, 1)))
		}
		r.figures["data_to_memory"] = least
		return nil
	}
	return nil
}
