package check

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

var repoMention = regexp.MustCompile(`repo (\d+) did:`)

// Mentioned returns the repos that these lines of a report name, each once.
func Mentioned(net *sim.Network, lines []string) []sim.Repo {
	var repos []sim.Repo
	seen := map[int]bool{}
	for _, line := range lines {
		for _, m := range repoMention.FindAllStringSubmatch(line, -1) {
			if i, _ := strconv.Atoi(m[1]); !seen[i] {
				seen[i] = true
				repos = append(repos, net.Repo(i))
			}
		}
	}
	return repos
}

var eventNames = map[sim.EventKind]string{
	sim.EventCommit: "commit", sim.EventSync: "sync", sim.EventStatus: "status", sim.EventIdentity: "identity",
	sim.EventRollback: "rollback", sim.EventRumor: "rumor",
}

// Story writes all that is known of one repo in order of time: what the account
// did, what its host and the directory were asked, and what came on the feed.
func (l *Ledger) Story(w io.Writer, repo sim.Repo, requests []sim.Request) {
	type line struct {
		at   time.Time
		text string
	}
	var lines []line
	for _, e := range repo.History(0) {
		lines = append(lines, line{e.At, fmt.Sprintf("truth  %s %q..%q, %d ops, %s %s", eventNames[e.Kind], e.Since, e.Rev, len(e.Ops), e.Status, e.Damage)})
	}
	for _, r := range requests {
		lines = append(lines, line{r.At, fmt.Sprintf("asked  %s: %d in %s, rev %q, %d records, since=%t whole=%t",
			r.Endpoint, r.Status, r.Took.Round(time.Millisecond), r.Rev, r.Records, r.Since, r.Whole)})
	}
	for _, a := range l.view(repo.Index).arrivals {
		lines = append(lines, line{a.at(), fmt.Sprintf("feed   %s %q..%q", a.kind(), a.since, a.rev)})
	}
	slices.SortStableFunc(lines, func(a, b line) int { return a.at.Compare(b.at) })
	base, size := repo.Base()
	fmt.Fprintf(w, "%s began at %q with %d records, and is now %+v\n", describe(repo), base, size, repo.State())
	for _, line := range lines {
		fmt.Fprintln(w, line.at.UTC().Format(clock), line.text)
	}
}

// Refusals writes, for the first hosts that refused a request, the requests that led up to the first refusal.
func (log *RequestLog) Refusals(w io.Writer) {
	const before, after = 150, 20
	written := 0
	for _, host := range log.net.Hosts() {
		requests := host.Log()
		for first, r := range requests.All() {
			if r.Status != http.StatusTooManyRequests {
				continue
			}
			fmt.Fprintf(w, "\nhost %d refused its request %d\n", host.Index, first+1)
			for i := max(0, first-before); i < min(first+after, requests.Len()); i++ {
				r := requests.At(i)
				fmt.Fprintf(w, "%s %d %s: %d in %s\n", r.At.UTC().Format(clock), i+1, r.Endpoint, r.Status, r.Took.Round(time.Millisecond))
			}
			written++
			break
		}
		if written == keptViolations {
			return
		}
	}
}

// About returns, by repo, what the hosts and the directory were asked about some repos.
func (log *RequestLog) About(repos []sim.Repo) map[int][]sim.Request {
	found, logs := map[int][]sim.Request{}, []*sim.Log{log.net.DirectoryLog()}
	for _, repo := range repos {
		found[repo.Index] = nil
	}
	for _, host := range log.net.Hosts() {
		logs = append(logs, host.Log())
	}
	for _, requests := range logs {
		for _, r := range requests.All() {
			if others, wanted := found[r.Repo]; wanted {
				found[r.Repo] = append(others, r)
			}
		}
	}
	return found
}

// busiestHosts is how many hosts' requests the evidence counts.
const busiestHosts = 8

// Rates writes how often each method of the relay and of the busiest hosts was asked for, by ten seconds from began.
func (log *RequestLog) Rates(w io.Writer, began time.Time) {
	write := func(server string, requests iter.Seq2[int, sim.Request]) {
		counts := map[string][]int{}
		for _, r := range requests {
			what, window := fmt.Sprint(r.Endpoint, " ", r.Status), max(0, int(r.At.Sub(began).Seconds())/windowSeconds)
			for len(counts[what]) <= window {
				counts[what] = append(counts[what], 0)
			}
			counts[what][window]++
		}
		for _, what := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(w, "by 10 s: %s, %s: %v\n", server, what, counts[what])
		}
	}
	write("relay", slices.All(log.net.RelayRequests()))
	hosts := slices.SortedStableFunc(slices.Values(log.net.Hosts()), func(a, b *sim.Host) int { return b.Log().Len() - a.Log().Len() })
	for _, host := range hosts[:min(len(hosts), busiestHosts)] {
		write(fmt.Sprint("host ", host.Index), host.Log().All())
	}
}
