package change

import (
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/version"
)

// A record's FirstSeen is the date of the commit that creates it. Every other change copies it from the record that is held at the path.

// DateCreates gives the records that a commit creates its date, once every node can read that.
func (s *Shard) DateCreates(ops []atp.Op, date time.Time) {
	if !s.dates.Load() {
		if s.Log.Version() < version.Eighth {
			return
		}
		s.dates.Store(true)
	}
	for i := range ops {
		if ops[i].Action == atp.Create {
			ops[i].FirstSeen = atp.MicrosAt(date)
		}
	}
}
