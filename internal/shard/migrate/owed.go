package migrate

import "github.com/larkfeed/atmirror/internal/store"

// countOwed is no numbered migration, since each lead needs it until version.Eighth lets the count be stored.
func (mg *Migrator) countOwed() error {
	counted := false
	if mg.Log.Locked(func(h *store.Header) { counted = h.Owed.Counted }); counted {
		return nil
	}
	owed, err := mg.View.CountOwed()
	if err == nil {
		mg.Log.Note(func(h *store.Header) { h.Owed = owed })
	}
	return err
}
