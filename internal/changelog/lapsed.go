package changelog

import "github.com/larkfeed/atmirror/internal/store"

// AckHasLapsed reports whether the log no longer reaches back to a consumer's saved ack.
func AckHasLapsed(v store.View, log store.ChangeLog, c store.Consumer) (bool, error) {
	row, err := v.Ack(c.ID)
	if err != nil {
		return false, err
	}
	ack, err := decodeAck(row)
	return err == nil && ack.Position.lapsed(log, c), err
}

// OnlyLapsed reports whether a consumer has fallen out of the log, and has no loss that [Consumers.Resume] would let it past.
func (cs *Consumers) OnlyLapsed(log store.ChangeLog, name string) bool {
	c := cs.byName[name]
	return c != nil && c.Loss == store.NoLoss && !c.Refused && c.Resumed <= c.ack.Position.Log && c.ack.Position.lapsed(log, c.Consumer)
}
