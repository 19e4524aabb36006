package changelog

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/store"
)

// AckHasLapsed reports whether the log no longer reaches back to a consumer's saved ack.
func AckHasLapsed(v store.View, log store.ChangeLog, c store.Consumer) (bool, error) {
	row, err := v.Ack(c.ID)
	if err != nil {
		return false, err
	}
	ack, err := decodeAck(row)
	return err == nil && ack.Position.lapsed(log, c), err
}

// tapName is the consumer of Tap's channel, which can neither say what it was sent nor have a repo replaced.
const tapName = "tap"

// CheckResume refuses a consumer that [Consumers.Resume] would not help.
func (cs *Consumers) CheckResume(log store.ChangeLog, name string) error {
	switch c := cs.byName[name]; {
	case name == tapName && (c == nil && log.LostAt != 0 || c != nil && c.Loss == store.CertainLoss):
		return errors.New("Tap's app may hold records that the mirror has lost, and whose deletes it will never send, so it cannot be resumed; empty the app, and drop the consumer") //nolint:staticcheck // It is a name.
	case c != nil && c.Loss == store.NoLoss && !c.Refused && c.Resumed <= c.ack.Position.Log && c.ack.Position.lapsed(log, c.Consumer):
		return errors.New("the consumer has fallen out of the change log, so it cannot be resumed; drop it, or connect with replace=true")
	}
	return nil
}
