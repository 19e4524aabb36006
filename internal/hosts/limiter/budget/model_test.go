package budget

import (
	"testing"
	"time"
)

// modelledHost is a kind of host whose limit must be found by trial.
type modelledHost struct {
	name string
	rate float64 // its true limit, in requests a second
	make func(seed uint64) *world
}

func modelledHosts() (hosts []modelledHost) {
	add := func(name string, l limiter) {
		hosts = append(hosts, modelledHost{name, float64(l.limit) / l.window.Seconds(), func(seed uint64) *world {
			return newWorld(seed, 40*ms, map[Route]*limiter{Repo: new(l)})
		}})
	}
	add("overstated/50-in-1s", limiter{limit: 50, window: time.Second, advertise: 2})
	add("overstated/500-in-10s", limiter{limit: 500, window: 10 * time.Second, advertise: 2})
	add("overstated/3000-in-5m", limiter{limit: 3000, window: 5 * time.Minute, advertise: 2})
	for _, window := range []time.Duration{10 * time.Second, 5 * time.Minute} {
		hosts = append(hosts, modelledHost{"hidden/" + window.String(), 10, func(seed uint64) *world { return bluesky(seed, window) }})
	}
	add("retry-after/50-in-1s", limiter{limit: 50, window: time.Second, bare: true, retry: true})
	add("retry-after/300-in-30s", limiter{limit: 300, window: 30 * time.Second, bare: true, retry: true})
	for _, refusal := range []Outcome{Refused, Unavailable} {
		bare := func(name string, l limiter) {
			l.bare, l.refusal = true, refusal
			add(map[Outcome]string{Refused: "429/", Unavailable: "503/"}[refusal]+name, l)
		}
		bare("50-in-1s", limiter{limit: 50, window: time.Second})
		bare("350-in-7s", limiter{limit: 350, window: 7 * time.Second})
		bare("500-in-10s", limiter{limit: 500, window: 10 * time.Second})
		bare("20-in-10s", limiter{limit: 20, window: 10 * time.Second})
		bare("30-in-1m", limiter{limit: 30, window: time.Minute, aligned: true})
		bare("3000-in-5m", limiter{limit: 3000, window: 5 * time.Minute})
		bare("sliding-200-in-10s", limiter{limit: 200, window: 10 * time.Second, sliding: true})
		bare("sliding-60-in-1m", limiter{limit: 60, window: time.Minute, sliding: true})
		bare("bucket-50-a-second", limiter{limit: 100, window: 2 * time.Second, bucket: true})
		bare("bucket-1-a-second", limiter{limit: 1, window: time.Second, bucket: true})
	}
	return hosts
}

// BenchmarkModelledHosts gives the shares of the allowance that is used and of the requests that are
// refused: in the first three minutes, in the first hour, and in the second.
func BenchmarkModelledHosts(b *testing.B) {
	for _, host := range modelledHosts() {
		b.Run(host.name, func(b *testing.B) {
			var ok, sent [3]float64
			for seed := range uint64(b.N) {
				w := host.make(seed)
				for i, d := range []time.Duration{3 * time.Minute, 57 * time.Minute, time.Hour} {
					w.run(d)
					ok[i], sent[i] = ok[i]+float64(w.ok), sent[i]+float64(w.ok+w.refused)
				}
			}
			ok[1], sent[1] = ok[0]+ok[1], sent[0]+sent[1]
			for i, span := range []string{"3m", "h1", "h2"} {
				b.ReportMetric(100*ok[i]/host.rate/[]float64{180, 3600, 3600}[i]/float64(b.N), span+"-%used")
				b.ReportMetric(100*(1-ok[i]/sent[i]), span+"-%refused")
			}
		})
	}
}
