package client

import (
	"fmt"
	"strings"
)

const maxContactLen = 200

var commentEscaper = strings.NewReplacer(`\`, `\\`, "(", `\(`, ")", `\)`)

// UserAgent is what the mirror calls itself in every request.
func (cl *Client) UserAgent() string {
	contact := cl.cfg.Contact
	if contact != "" {
		contact = "; contact: " + commentEscaper.Replace(contact)
	}
	return "atmirror (+https://github.com/larkfeed/atmirror" + contact + ")"
}

// CheckContact says why contact cannot stand in a header, or returns nil.
func CheckContact(contact string) error {
	if len(contact) > maxContactLen || strings.ContainsFunc(contact, func(r rune) bool { return r < ' ' || r > '~' }) {
		return fmt.Errorf("the contact must be at most %d printable ASCII characters, like ops@example.com", maxContactLen)
	}
	return nil
}
