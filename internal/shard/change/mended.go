package change

import (
	"iter"
	"sync"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// Mended says that a damaged copy has been packed anew with the records that it should have had. As a rule nobody hears of that.
//
// But if a FirstSeen is lost, those who were given it would not get it back with the record's delete, so they must forget it now.
// And damage that passes every checksum may have gone into a version whose build checked no root.
func (p *Prepared) Mended(did string, base *actor.State, packed actor.Counts) {
	lost := packed.FirstSeenSum != base.FirstSeenSum
	p.Logged = changelog.Repaired(new(Describe(app.Status, did, base)), lost)
	silent := sync.OnceValue(func() bool {
		return reads(p.shard.View.Records(base.Copy, "", "", false)) && !reads(p.shard.View.Checked(base))
	})
	for a := range p.apps.Fed {
		if base.HasSeen(a.ID()) && (lost || a.Unchecked() && silent()) {
			p.misled, p.misledBy = append(p.misled, a), did
		}
	}
}

// reads reports whether the entries come to their end with no error.
func reads(entries iter.Seq2[atp.Entry, error]) bool {
	for _, err := range entries {
		if err != nil {
			return false
		}
	}
	return true
}
