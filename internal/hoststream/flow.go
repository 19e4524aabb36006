package hoststream

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

const (
	// maxHosts bounds each table of hosts. Only one with a loaded repo gets into any.
	maxHosts = 1 << 16
	// maxNamed is how many of a host's listed commits are watched at a time.
	maxNamed = 8

	// A flow has stopped once missedCommits were to be expected, and leastSilence has passed. By chance
	// alone that happens once in three million commits. It is short of the 3 s that a listing waits for the stream.
	missedCommits, leastSilence = 15, 1500 * time.Millisecond
	// A flow's rate is its mean over about flowMemory, and over no less than leastSpan.
	flowMemory, leastSpan = time.Minute, 5 * time.Second
	// awaitedFor is how long one report of a replay holds fetches back.
	awaitedFor = 3 * tick
)

// Report is what a node has seen since its last one.
type Report struct {
	Relayed map[string]Count  `cbor:"1,keyasint,omitempty"`
	Missed  map[string]Missed `cbor:"2,keyasint,omitempty"`
	// Replaying has the hosts whose streams are about to bring what the relays have not.
	Replaying []string `cbor:"3,keyasint,omitempty"`
	// Behind, from version.Seventh, says that some shard of the node has a backlog. So what it lacks, or gets late, is no fault of the relays.
	Behind bool `cbor:"4,keyasint,omitempty"`
}

// Count is some of a host's commits.
type Count struct {
	Commits int     `cbor:"1,keyasint"`
	Newest  atp.Rev `cbor:"2,keyasint"`
}

// Missed is a commit that a host has named and no stream has brought. Named is 0 if its revision is unknown.
type Missed struct {
	Held  atp.Rev `cbor:"1,keyasint"`
	Named atp.Rev `cbor:"2,keyasint"`
	// Repos counts those in the report that have missed one.
	Repos int `cbor:"3,keyasint"`
}

// Sightings is where a node's shards and the service meet. The zero value is ready.
type Sightings struct {
	mu      sync.Mutex
	relayed map[string]Count
	named   map[string][]named   // oldest first
	awaited map[string]time.Time // until when
}

type named struct {
	Missed
	at    time.Time
	check func() (missing, mayCome bool)
}

// Relayed counts a commit that a relay has brought.
func (s *Sightings) Relayed(host string, rev atp.Rev) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.relayed[host]
	put(&s.relayed, host, Count{c.Commits + 1, max(c.Newest, rev)})
}

// Named notes that a host has named a commit which is not held. check is asked a moment
// later whether that is still so, and if so whether a relay may yet bring it.
func (s *Sightings) Named(host string, m Missed, check func() (missing, mayCome bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if waiting := s.named[host]; len(waiting) < maxNamed {
		put(&s.named, host, append(waiting, named{m, time.Now(), check}))
	}
}

// Awaited reports whether a host's own stream may be about to bring commits that are missing.
func (s *Sightings) Awaited(host string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.awaited[host])
}

func (s *Sightings) await(host string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	put(&s.awaited, host, now.Add(awaitedFor))
}

func put[V any](table *map[string]V, host string, value V) {
	if *table == nil {
		*table = map[string]V{}
	}
	if _, has := (*table)[host]; has || len(*table) < maxHosts {
		(*table)[host] = value
	}
}

func (s *Sightings) take(now time.Time) (r Report) {
	due := map[string][]named{}
	s.mu.Lock()
	r.Relayed, s.relayed = s.relayed, nil
	for host, n := range s.named {
		if now.Sub(n[0].at) >= leastSilence {
			due[host] = n
		}
	}
	for host, until := range s.awaited {
		if now.After(until) {
			delete(s.awaited, host)
		}
	}
	s.mu.Unlock()
	for host, waiting := range due {
		done := 0
		for ; done < len(waiting) && now.Sub(waiting[done].at) >= leastSilence; done++ {
			n := waiting[done]
			if missing, mayCome := n.check(); missing && mayCome {
				break
			} else if missing {
				earlier := r.Missed[host]
				put(&r.Missed, host, Missed{min(n.Held, cmp.Or(earlier.Held, n.Held)), max(n.Named, earlier.Named), earlier.Repos + 1})
			}
		}
		s.mu.Lock()
		if s.named[host] = s.named[host][done:]; len(s.named[host]) == 0 {
			delete(s.named, host)
		}
		s.mu.Unlock()
	}
	return r
}

// flow is the commits that the relays bring of one host, or of all.
type flow struct {
	began, heardAt time.Time
	weight         float64 // the commits so far, each counting less with age
	newest         atp.Rev
	falseAlarms    int
}

func (f *flow) add(c Count, now time.Time) {
	if f.began.IsZero() {
		f.began = now
	}
	f.weight = f.weight*fading(now.Sub(f.heardAt)) + float64(c.Commits)
	f.heardAt, f.newest = now, max(f.newest, c.Newest)
}

func fading(age time.Duration) float64 { return math.Exp(-age.Seconds() / flowMemory.Seconds()) }

// rate is in commits a second, as of the last one.
func (f *flow) rate() float64 {
	return f.weight / flowMemory.Seconds() / (1 - fading(max(f.heardAt.Sub(f.began), leastSpan)))
}

// stopped judges a silence. Commits come in bursts, so each false alarm doubles what it takes.
func (f *flow) stopped(silence time.Duration) bool {
	const mostDoublings = 6
	return silence >= leastSilence && f.weight >= missedCommits &&
		f.rate()*silence.Seconds() >= float64(int(missedCommits)<<min(f.falseAlarms, mostDoublings))
}
