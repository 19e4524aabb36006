package wire

import "crypto/sha3"

// mldsaLevel is the multicodec prefix and the sizes of one strength of ML-DSA.
type mldsaLevel struct {
	prefix                   string
	keyBytes, signatureBytes int
}

var mldsaLevels = [...]mldsaLevel{{"\x90\x24", 1312, 2420}, {"\x91\x24", 1952, 3309}}

// AsMLDSA returns a key that looks like one of ML-DSA-44 or ML-DSA-65. Its public half and its commits'
// signatures are noise of the right length, since the protocol does not say yet how such commits are signed.
func (k *Key) AsMLDSA() Key {
	return Key{secret: k.secret, mldsa: &mldsaLevels[int(k.secret[1])%len(mldsaLevels)]}
}

func (k *Key) noise(from []byte, size int) []byte {
	return sha3.SumSHAKE128(append(k.secret[:], from...), size)
}
