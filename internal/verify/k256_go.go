package verify

import (
	"hash/maphash"
	"sync/atomic"

	"gitlab.com/yawning/secp256k1-voi/secec"
)

var k256Options = &secec.ECDSAOptions{Encoding: secec.EncodingCompact, RejectMalleable: true}

// k256Keys has the key that signed last in each slot, in about 8 MB. Parsing one
// costs a fifteenth of a signature. An LRU's lock and list cost a fifth of that.
var (
	k256Keys [16 << 10]atomic.Pointer[k256Key]
	k256Seed = maphash.MakeSeed()
)

type k256Key struct {
	point  [keyBytes]byte
	public *secec.PublicKey
}

func verifyK256InGo(point [keyBytes]byte, digest [32]byte, sig []byte) bool {
	slot := &k256Keys[maphash.Bytes(k256Seed, point[:])%uint64(len(k256Keys))]
	key := slot.Load()
	if key == nil || key.point != point {
		key = &k256Key{point: point}
		var err error
		if key.public, err = secec.NewPublicKey(key.point[:]); err != nil {
			return false
		}
		slot.Store(key)
	}
	return key.public.Verify(digest[:], sig, k256Options)
}
