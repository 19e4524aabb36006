package layers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/storetest"
)

func TestMergesChangeNoFingerprint(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	all := func() (rows []Fingerprint) {
		for from := []byte{}; from != nil; {
			run, next, err := Fingerprints(m.View, from, nil, time.Now())
			require.NoError(t, err)
			rows, from = append(rows, run...), next
		}
		return rows
	}
	for repo := range uint32(6) {
		m.Draft(1+repo%3, 4000, 1).Publish()
	}
	purge := m.Begin(3)
	purge.Purge()
	purge.Publish()
	m.Lead()
	before := all()
	require.NotEmpty(t, before)
	m.MergeRange(1, 4)
	require.Equal(t, before, all())
	m.MergeAll()
	require.Equal(t, before, all())
}
