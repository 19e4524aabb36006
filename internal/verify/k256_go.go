//go:build !libsecp256k1

package verify

import "gitlab.com/yawning/secp256k1-voi/secec"

// K256Library names the code that checks K-256 signatures in this build.
const K256Library = "secp256k1-voi"

var k256Options = &secec.ECDSAOptions{Encoding: secec.EncodingCompact, RejectMalleable: true}

func verifyK256(point [keyBytes]byte, digest [32]byte, sig []byte) bool {
	public, err := secec.NewPublicKey(point[:])
	return err == nil && public.Verify(digest[:], sig, k256Options)
}
