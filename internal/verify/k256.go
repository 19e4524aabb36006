package verify

import "sync"

// k256Checker checks K-256 signatures in their 64-byte form, and refuses a high S.
type k256Checker struct {
	library string
	verify  func(point [keyBytes]byte, digest [32]byte, sig []byte) bool
	// expand turns a point into its uncompressed form, if it is on the curve.
	expand func(point []byte) ([]byte, error)
}

var goK256 = k256Checker{"secp256k1-voi", verifyK256InGo, expandK256InGo}

// k256 is the system's libsecp256k1 wherever that is installed, since it takes less than half the time.
var k256 = sync.OnceValue(func() k256Checker {
	if checker, err := loadLibsecp256k1(); err == nil {
		return checker
	}
	return goK256
})

// K256Library names the code that checks K-256 signatures in this process.
func K256Library() string { return k256().library }
