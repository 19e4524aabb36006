package virtual

import (
	"math/rand/v2"

	"github.com/larkfeed/atmirror/sim"
)

// drawHostStreams leaves half of the networks without hosts' own streams, so that sweeps alone must make up
// for the relays. In most others the relays fail for long enough that those streams are read, and these then misbehave.
func drawHostStreams(seed uint64, c *sim.Config, length sim.Duration) {
	d := dice{rand.New(rand.NewPCG(seed, 35))}
	switch roll := d.IntN(8); {
	case roll < 4:
		for i := range c.Hosts {
			c.Hosts[i].NoStream = true
		}
	case roll < 7:
		outage := sim.Fault{Kind: oneOf(d, "host-mute", "relay-down", "relay-silence"), Count: 2, At: d.upTo(length), For: 10*second + d.upTo(length)}
		c.Faults = append(c.Faults, outage)
		for range d.IntN(4) {
			f := sim.Fault{
				Kind: oneOf(d, "stream-disconnect", "stream-expire", "stream-stall", "stream-renumber", "stream-flood", "stream-slander", "stream-slander", "stream-defy"),
				At:   outage.At + d.upTo(10*second), Every: second + d.upTo(8*second),
			}
			if f.Kind == "stream-flood" {
				f.Host, f.Count, f.Every = "0", 100, 0
			}
			c.Faults = append(c.Faults, f)
		}
	}
}
