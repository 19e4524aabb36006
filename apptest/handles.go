package apptest

import "strings"

// PointHandle has a handle name a DID, as its DNS record would, or none for "". The handle is verified
// if that account claims it too, by [Account.SetHandle]. No other handle resolves.
func (m *Mirror) PointHandle(handle, did string) { m.owners.Store(strings.ToLower(handle), did) }

func (m *Mirror) ownerOf(handle string) string {
	owner, _ := m.owners.Load(handle)
	did, _ := owner.(string)
	return did
}
