package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A first load meets each account in three lists, in any order. Millions are inactive, and a host has no allowance for those.
func TestAnInactiveAccountCostsNoRequestInWhateverOrderItIsFound(t *testing.T) {
	const host = "https://host.test"
	for _, status := range []string{Takendown, Deactivated} {
		for _, order := range []string{"rhe", "reh", "hre", "her", "erh", "ehr"} {
			w, r := World{Now: 1_000_000, DirectoryRead: true, DirectoryPartial: true}, Repo{DID: "did:plc:a", State: State{ID: 1, Class: Backfill}}
			for _, list := range order {
				switch list {
				case 'r':
					r.Relayed(w, Claim{Status: status, Relay: relayA})
				case 'h':
					r.Listed(w, host, Claim{Status: status})
				case 'e':
					r.Exported(w, Entry{Identity: Identity{Key: "key", Host: host}, Seq: 1})
				}
				r.Settle(w)
				_, wanted := r.Wanted()
				require.False(t, wanted, "%s, in the order %s", status, order)
			}
			require.Equal(t, status, r.Status)
			r.Listed(w, host, Claim{Active: true})
			require.True(t, r.Check, "its return must be seen")
		}
	}
}
