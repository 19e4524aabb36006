package budget

import (
	"cmp"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// formerSaved is how formats 1 to 3 kept the limits that were found by trial.
type formerSaved struct {
	Limits [numLimits]struct {
		Hidden  int           `cbor:"2,keyasint"` // how much of the stated limit the host does not honour
		Rate    float64       `cbor:"4,keyasint"`
		Refused float64       `cbor:"5,keyasint"` // zero if Rate stands for no limit
		Round   time.Duration `cbor:"6,keyasint"`
	} `cbor:"2,keyasint"`
	HiddenLimit  int           `cbor:"3,keyasint"`
	HiddenWindow time.Duration `cbor:"4,keyasint"`
}

// UnmarshalCBOR also reads the rows of formats 1 to 3.
func (s *Saved) UnmarshalCBOR(data []byte) error {
	type plain Saved
	var former formerSaved
	if err := cmp.Or(cbor.Unmarshal(data, (*plain)(s)), cbor.Unmarshal(data, &former)); err != nil {
		return err
	}
	keep := func(r Route, limit float64, round time.Duration) {
		if p := &s.Paces[paceOf(r)]; p.Limit == 0 || limit < p.Limit {
			*p = SavedPace{Rate: limit * (1 - margin), Limit: limit, Round: round, Hold: max(round, minHold)}
		}
	}
	if former.HiddenLimit > 0 {
		keep(General, float64(former.HiddenLimit)/former.HiddenWindow.Seconds(), former.HiddenWindow)
	}
	for r := range Route(numLimits) {
		if old, l := former.Limits[r], s.Limits[r]; old.Refused > 0 {
			keep(r, old.Rate, old.Round)
		} else if old.Hidden > 0 {
			keep(r, float64(l.Limit-old.Hidden)/l.Window.Seconds(), l.Window)
		}
	}
	return nil
}
