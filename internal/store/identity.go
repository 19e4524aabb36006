package store

import (
	"bytes"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// Identity is a DID's signing key, as a multikey, and its host. The zero value
// stands for a DID whose key is not known.
//
// It repeats two fields of the state in a row of its own. That row is a fifth
// of the size and no commit rewrites it, so all of them can be read in a moment.
type Identity struct{ Key, Host string }

func (w *Writes) putIdentity(did string, s *actor.State) {
	k := w.Shard.Key(kv.TagIdentity).Str(did)
	if s.Key == "" || s.Status == actor.Erased { // Its state keeps them until the purge has ended.
		w.Delete(k)
		return
	}
	w.Set(k, kv.Key(nil).Host(s.Key.String()).Str(s.Host))
}

// SplitIdentity returns the parts of a row, in place.
func SplitIdentity(value []byte) (multikey, host []byte, err error) {
	multikey, host, ok := bytes.Cut(value, []byte{0})
	if !ok {
		return nil, nil, fmt.Errorf("%w: identity", ErrCorrupt)
	}
	return multikey, host, nil
}
