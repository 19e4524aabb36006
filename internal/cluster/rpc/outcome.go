package rpc

// Outcome is one item of an answer whose items may fail one by one. Its error crosses to another node as a handler's does.
type Outcome[T any] struct {
	Value   T        `cbor:"1,keyasint,omitempty"`
	Failure *failure `cbor:"2,keyasint,omitempty"`
}

// OutcomeOf has the value only if there is no error.
func OutcomeOf[T any](c *Endpoint, value T, err error) Outcome[T] {
	if err != nil {
		return Outcome[T]{Failure: c.pack(err)}
	}
	return Outcome[T]{Value: value}
}

// Open undoes OutcomeOf. Call it once.
func (o Outcome[T]) Open(c *Endpoint) (T, error) { return o.Value, c.unpack(o.Failure) }
