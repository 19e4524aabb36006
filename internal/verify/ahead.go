package verify

import "github.com/larkfeed/atmirror/internal/atp"

// ahead is what Prepare has worked out.
type ahead struct {
	key       Key
	signature error

	ops   []atp.Op
	prev  atp.CID
	proof error
}

// Prepare does the costly checks now, and keeps their results for Verify and
// Prove. A busy repo's commits must be judged in order, but can be prepared on
// many cores at once. key is a guess: under any other the signature is checked again.
func (e *Event) Prepare(key Key) {
	a := &ahead{key: key, signature: e.Verify(key)}
	a.ops, a.prev, a.proof = e.Prove()
	e.ahead = a
}

// Prepared reports whether Prepare has run.
func (e *Event) Prepared() bool { return e.ahead != nil }

// Verify checks the signature of the event's commit.
func (e *Event) Verify(key Key) error {
	if e.ahead != nil && e.ahead.key == key {
		return e.ahead.signature
	}
	c, err := e.Commit()
	if err != nil {
		return err
	}
	return c.Verify(key)
}
