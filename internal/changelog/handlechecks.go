package changelog

import "github.com/larkfeed/atmirror/internal/store"

// HandleChecks is a reader's changes to the checks that its consumer is owed.
type HandleChecks struct {
	Name       string
	Connection store.Connection
	Checks     []store.HandleCheck
}

// PutHandleChecks takes them only from the connection that has the consumer.
func (cs *Consumers) PutHandleChecks(u Update, h HandleChecks) error {
	c := cs.byName[h.Name]
	if c == nil || c.Dropped != 0 {
		return ErrUnknownConsumer
	} else if c.Holder != h.Connection {
		return ErrTakenOver
	}
	for _, check := range h.Checks {
		u.PutHandleCheck(c.ID, check)
	}
	return nil
}
