//go:build !libsecp256k1

package verify

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"gitlab.com/yawning/secp256k1-voi/secec"
)

// K256Library names the code that checks K-256 signatures in this build.
const K256Library = "secp256k1-voi"

var k256Options = &secec.ECDSAOptions{Encoding: secec.EncodingCompact, RejectMalleable: true}

// k256Keys has the keys that signed last, in about 8 MB. Parsing one costs a
// fifteenth of a signature.
var k256Keys, _ = lru.New[[keyBytes]byte, *secec.PublicKey](16 << 10)

func verifyK256(point [keyBytes]byte, digest [32]byte, sig []byte) bool {
	public, ok := k256Keys.Get(point)
	if !ok {
		var err error
		if public, err = secec.NewPublicKey(point[:]); err != nil {
			return false
		}
		k256Keys.Add(point, public)
	}
	return public.Verify(digest[:], sig, k256Options)
}
