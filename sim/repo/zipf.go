package repo

import "math"

// Zipf returns a rank in [0, n) with a chance in proportion to 1/(rank+flat).
func (r *Rand) Zipf(n int, flat float64) int { return min(n-1, int(zipfAt(r.Float(), n, flat))) }

// zipfAt returns the rank below which a share of the draws lie.
func zipfAt(share float64, n int, flat float64) float64 {
	return flat*math.Exp(share*math.Log(1+float64(n)/flat)) - flat
}

const zipfSteps = 256

// zipfLaw is Rand.Zipf for fixed arguments, read from a table. A record takes several draws,
// and Exp and Log would be much of its cost.
type zipfLaw [zipfSteps + 1]float64

func newZipfLaw(n int, flat float64) *zipfLaw {
	var z zipfLaw
	for step := range z {
		z[step] = min(zipfAt(float64(step)/zipfSteps, n, flat), float64(n)-0.001)
	}
	return &z
}

func (z *zipfLaw) draw(r *Rand) int {
	n := r.Uint64()
	step, between := n%zipfSteps, float64(n>>32)/(1<<32)
	return int(z[step] + between*(z[step+1]-z[step]))
}
