package verify

import "crypto/sha256"

// Verify checks the signature of some bytes, by the same rules as a commit's.
func (k Key) Verify(signed, sig []byte) error { return k.verify(sha256.Sum256(signed), sig) }
