package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/larkfeed/atmirror/audit/judge"
	"github.com/larkfeed/atmirror/audit/record"
)

func printReport(out io.Writer, rec *record.Record, report *judge.Report) {
	length := rec.Quiet.Sub(rec.Began).Seconds()
	fmt.Fprintf(out, "seed %d: %d repos, %d commits in %.0f s (%.0f a second), frames of %d bytes\n", rec.Seed, len(rec.Repos),
		rec.Stats.Commits, length, float64(rec.Stats.Commits)/length, rec.Stats.FrameBytes/max(rec.Stats.Frames, 1))
	fmt.Fprintf(out, "the network ran at most %v late, and dropped %d slow readers; its faults: %v\n",
		rec.Stats.MaxLate.Round(time.Millisecond), rec.Stats.SlowDrops, rec.Faults)
	fmt.Fprintf(out, "checked: %v\nthe most used of a rate limit: %.0f%%\n", report.Checked, 100*report.PeakUse)
	if rec.Settled != 0 {
		fmt.Fprintf(out, "matched %.1f s after the traffic ended, on %d nodes\n", rec.Settled.Sub(rec.Quiet).Seconds(), len(rec.Finishers))
	}

	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "\nat\twindow\tpromised\tp50\tp99\tmax\tlate (in repair)\ttimed\tbackfill/s\trefetches\tfolded\tanswers")
	for _, w := range report.Windows {
		if w.Commits == 0 && w.Length < time.Second { // as before a mark at the very start
			continue
		}
		promised := "-"
		if w.MaxLag > 0 {
			promised = w.MaxLag.String()
		}
		fmt.Fprintf(table, "%.0f\t%s\t%s\t%.2f\t%.2f\t%.2f\t%d (%d)\t%.0f%%\t%.0f\t%d\t%d\t%d\n", w.At.Sub(rec.Began).Seconds(), w.Name, promised,
			w.P50.Seconds(), w.P99.Seconds(), w.Max.Seconds(), w.Late, w.LateByRepair, 100*float64(w.Timed)/float64(max(w.Commits, 1)),
			float64(w.Backfilled)/max(w.Length.Seconds(), 1), w.Refetches, w.Folded, w.Answers)
	}
	table.Flush()
	printDelays(out, rec, report)

	for _, rule := range slices.Sorted(maps.Keys(report.Violations)) {
		v := report.Violations[rule]
		fmt.Fprintf(out, "\n%s: %d\n", rule, v.Count)
		for _, example := range v.Examples {
			fmt.Fprintf(out, "  %s\n", example)
		}
	}
}

// printDelays gives how far each consumer was behind the first client.
func printDelays(out io.Writer, rec *record.Record, report *judge.Report) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nbehind the first client: p99, max")
	for _, feed := range rec.Feeds {
		fmt.Fprintf(table, "\t%s", feed.Name)
	}
	for _, w := range report.Windows {
		fmt.Fprintf(table, "\n%s", w.Name)
		for _, delay := range w.Delays {
			fmt.Fprintf(table, "\t%.2f, %.2f", delay.P99.Seconds(), delay.Max.Seconds())
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// printTimeline gives each second's lag, and each node's megabytes with R if it was ready and B if it called the cluster balanced.
func printTimeline(out io.Writer, rec *record.Record, report *judge.Report) {
	samples := map[[2]int]string{}
	for _, s := range rec.Samples {
		text := fmt.Sprint(s.DataBytes / 1e6)
		if s.Ready {
			text += "R"
		}
		if s.Balanced {
			text += "B"
		}
		samples[[2]int{int(s.At.Sub(rec.Began).Seconds()), s.Node}] = text
	}
	for n, second := range report.Seconds {
		fmt.Fprintf(out, "%4d mean %5.2f max %5.2f", n, second.Mean.Seconds(), second.Max.Seconds())
		for node := range rec.Nodes {
			fmt.Fprintf(out, " %6s", samples[[2]int{n, node}])
		}
		fmt.Fprintln(out)
	}
}

// printConnections gives each connection of each consumer, and each request that got no answer.
func printConnections(out io.Writer, rec *record.Record) {
	since := func(t record.Time) float64 { return t.Sub(rec.Began).Seconds() }
	for _, feed := range rec.Feeds {
		for _, c := range feed.Conns {
			fmt.Fprintf(out, "%.2f %.2f %s %s from change %d %s\n", since(c.At), since(c.Ended), rec.Nodes[c.Node], feed.Name, c.First, c.Error)
		}
	}
	for _, f := range rec.Failures {
		fmt.Fprintf(out, "%.2f %.2f %s failed: %s\n", since(f.Start), since(f.End), rec.Nodes[f.Node], f.Text)
	}
}
