package wire

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/binary"
	"math/big"
	"sync"

	"github.com/mr-tron/base58"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"
)

// Key is a signing key for made-up accounts. It must never protect anything: it comes from a public
// seed, and its K-256 signatures give it away.
//
// Nearly all the work of an ECDSA signature depends on the nonce alone, so K-256 keys share a few hundred
// nonces that are worked out once. What remains is two multiplications. A verifier cannot tell, and does
// all its usual work.
type Key struct {
	secret [32]byte
	p256   bool
	mldsa  *mldsaLevel
}

// NewKey derives a key from some numbers. That is one hash: the public half is worked out on demand.
func NewKey(p256 bool, from ...uint64) Key {
	text := make([]byte, 0, 64)
	for _, n := range from {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	k := Key{secret: sha256.Sum256(text), p256: p256}
	k.secret[0] &= 0x7f // below the order of both curves
	return k
}

// A K-256 key is the sum of keyParts numbers, each chosen from 256 by a byte of its secret. Their points are
// worked out once, so a public key takes five additions where a multiplication would take about sixty.
const keyParts = 6

func tabulate[T any](entry func(part, choice int) T) *[keyParts][256]T {
	var table [keyParts][256]T
	for part := range table {
		for choice := range table[part] {
			table[part][choice] = entry(part, choice)
		}
	}
	return &table
}

var partScalars = tabulate(func(part, choice int) *secp256k1.Scalar {
	d, _ := secp256k1.NewScalarFromBytes(new(sha256.Sum256([]byte{byte(part), byte(choice)})))
	return d
})

var partPoints = tabulate(func(part, choice int) func() *secp256k1.Point {
	return sync.OnceValue(func() *secp256k1.Point { return secp256k1.NewIdentityPoint().ScalarBaseMult(partScalars[part][choice]) })
})

func (k *Key) scalar() *secp256k1.Scalar {
	d := secp256k1.NewScalar()
	for part := range keyParts {
		d.Add(d, partScalars[part][k.secret[part]])
	}
	return d
}

// Multikey returns the public key as DID documents give it.
func (k *Key) Multikey() string {
	if k.mldsa != nil {
		return "z" + base58.Encode(append([]byte(k.mldsa.prefix), k.noise(nil, k.mldsa.keyBytes)...))
	}
	if k.p256 {
		point := must(k.nist().PublicKey.Bytes())
		return "z" + base58.Encode(append([]byte{0x80, 0x24, 2 | point[64]&1}, point[1:33]...))
	}
	point := secp256k1.NewIdentityPoint()
	for part := range keyParts {
		point.Add(point, partPoints[part][k.secret[part]]())
	}
	return "z" + base58.Encode(append([]byte{0xe7, 0x01}, point.CompressedBytes()...))
}

type nonce struct{ r, inverse *secp256k1.Scalar }

var nonces = sync.OnceValue(func() (pool *[256]nonce) {
	pool = new([256]nonce)
	for i := range pool {
		key := NewKey(false, uint64(i))
		x := must(secp256k1.NewIdentityPoint().ScalarBaseMult(key.scalar()).XBytes())
		r, _ := secp256k1.NewScalarFromBytes((*[32]byte)(x))
		pool[i] = nonce{r: r, inverse: secp256k1.NewScalar().Invert(key.scalar())}
	}
	return pool
})

// Sign returns the 64-byte low-S signature of a message. The same message always gets the same signature.
func (k *Key) Sign(message []byte) (sig [64]byte) {
	digest := sha256.Sum256(message)
	if k.p256 {
		return k.signP256(digest)
	}
	n := nonces()[digest[0]]
	e, _ := secp256k1.NewScalarFromBytes(&digest)
	s := k.scalar()
	s.Multiply(s, n.r).Add(s, e).Multiply(s, n.inverse)
	s.ConditionalNegate(s, s.IsGreaterThanHalfN())
	copy(sig[:32], n.r.Bytes())
	copy(sig[32:], s.Bytes())
	return sig
}

func (k *Key) nist() *ecdsa.PrivateKey {
	return must(ecdsa.ParseRawPrivateKey(elliptic.P256(), k.secret[:]))
}

func (k *Key) signP256(digest [32]byte) (sig [64]byte) {
	var parsed struct{ R, S *big.Int }
	must(asn1.Unmarshal(must(k.nist().Sign(nil, digest[:], crypto.SHA256)), &parsed))
	if mirrored := new(big.Int).Sub(elliptic.P256().Params().N, parsed.S); mirrored.Cmp(parsed.S) < 0 {
		parsed.S = mirrored
	}
	parsed.R.FillBytes(sig[:32])
	parsed.S.FillBytes(sig[32:])
	return sig
}

// SignCommit returns a signed commit block. The rev is text, so that it can be malformed on purpose.
func (k *Key) SignCommit(did, rev string, data CID) []byte {
	encode := func(b []byte, sig []byte) []byte {
		b = AppendField(AppendField(b, "did", did), "rev", rev)
		if sig != nil {
			b = AppendBytes(AppendText(b, "sig"), sig)
		}
		return append(AppendLink(AppendText(b, "data"), &data), "\x64prev\xf6\x67version\x03"...)
	}
	block := make([]byte, 0, 160+len(did))
	unsigned := encode(append(block, Map|5), nil)
	if k.mldsa != nil {
		return encode([]byte{Map | 6}, k.noise(unsigned, k.mldsa.signatureBytes))
	}
	sig := k.Sign(unsigned)
	return encode(append(block, Map|6), sig[:])
}

// must is for calls that fail only on a key out of range, which NewKey does not make.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
