package verify

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/binary"
	"fmt"
	"math/big"
	"strings"

	"github.com/mr-tron/base58"
	"gitlab.com/yawning/secp256k1-voi/secec"

	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Key is a public key as opaque bytes, not UTF-8. It is comparable, and its form is fixed so that
// it can be stored: a curve byte, then X and Y. Keeping Y saves a square root for each signature.
// A key of any other kind, and of any length, is otherKind, its multicodec and its multikey. It verifies nothing.
// "" means none, and verifies nothing.
type Key string

const (
	curveK256 = 1
	curveP256 = 2
	otherKind = 3

	keyBytes        = 65
	compressedBytes = 33
	signatureBytes  = 64
	// Decoding base58 takes quadratic time. The longest ML-DSA key takes 3,544 characters, and no PLC operation has room for more than this.
	maxKeyTextBytes = 8 << 10
	minKeyBytes     = 32

	uncompressedTag = 4 // starts the standard encoding of X and Y
)

// multicodecs start a multikey.
var multicodecs = [...]string{curveK256: "\xe7\x01", curveP256: "\x80\x24"}

// otherKinds names some multicodecs, for messages only.
var otherKinds = map[uint64]string{0xed: "Ed25519", 0x1201: "P-384", 0x1205: "RSA", 0x1210: "ML-DSA-44", 0x1211: "ML-DSA-65", 0x1212: "ML-DSA-87"}

// ParseKey reads a multikey ("zQ3s...", "zDna...") or a did:key. The result may be Unsupported.
func ParseKey(s string) (Key, error) {
	multikey := strings.TrimPrefix(s, "did:key:")
	raw := decodeMultibase(multikey)
	for curve := byte(curveK256); curve <= curveP256; curve++ {
		if point, ok := bytes.CutPrefix(raw, []byte(multicodecs[curve])); ok && len(point) == compressedBytes {
			return newKey(curve, point)
		} else if ok {
			return "", flaw.Malformed("%.80q is not a compressed point", s)
		}
	}
	// The table of multicodecs has every public key from 0x80 up, and so no bare point passes for one.
	if _, n := binary.Uvarint(raw); n >= 2 && len(raw)-n >= minKeyBytes {
		return Key(string(append([]byte{otherKind}, raw[:n]...)) + multikey), nil
	}
	return "", flaw.Malformed("%.80q is not a multikey", s)
}

// Unsupported reports whether k is of a kind whose signatures we cannot check.
func (k Key) Unsupported() bool { return k != "" && k[0] == otherKind }

// other splits a key that is Unsupported.
func (k Key) other() (multicodec uint64, multikey string) {
	multicodec, n := binary.Uvarint([]byte(k[1:min(len(k), 1+binary.MaxVarintLen64)]))
	return multicodec, string(k[1+max(n, 0):])
}

// Err says why k is Unsupported, or returns nil.
func (k Key) Err() error {
	if !k.Unsupported() {
		return nil
	}
	multicodec, _ := k.other()
	if name := otherKinds[multicodec]; name != "" {
		return fmt.Errorf("%w: %s", ErrKeyKind, name)
	}
	return fmt.Errorf("%w: multicodec %#x", ErrKeyKind, multicodec)
}

// ParseKeyEntry reads a DID document's verification method from its type and publicKeyMultibase.
// The legacy types name the curve, and hold a bare point, compressed or not.
func ParseKeyEntry(methodType, multibase string) (Key, error) {
	switch methodType {
	case "Multikey":
		return ParseKey(multibase)
	case "EcdsaSecp256k1VerificationKey2019":
		return newKey(curveK256, decodeMultibase(multibase))
	case "EcdsaSecp256r1VerificationKey2019":
		return newKey(curveP256, decodeMultibase(multibase))
	}
	return "", flaw.Malformed("key type %.80q is not supported", methodType)
}

// decodeMultibase returns nil unless s is "z" and base58.
func decodeMultibase(s string) []byte {
	digits, ok := strings.CutPrefix(s, "z")
	if !ok || len(digits) > maxKeyTextBytes {
		return nil
	}
	raw, err := base58.Decode(digits)
	if err != nil {
		return nil
	}
	return raw
}

func newKey(curve byte, point []byte) (Key, error) {
	var err error
	if curve == curveK256 {
		point, err = k256().expand(point)
	} else {
		point, err = expandP256(point)
	}
	if err != nil {
		return "", flaw.Malformed("public key: %w", err)
	}
	return Key(append([]byte{curve}, point[1:]...)), nil
}

func expandK256InGo(point []byte) ([]byte, error) {
	public, err := secec.NewPublicKey(point)
	if err != nil {
		return nil, err
	}
	return public.Bytes(), nil
}

func expandP256(point []byte) ([]byte, error) {
	if x, y := elliptic.UnmarshalCompressed(elliptic.P256(), point); x != nil {
		point = make([]byte, keyBytes)
		point[0] = uncompressedTag
		x.FillBytes(point[1:33])
		y.FillBytes(point[33:])
	}
	_, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	return point, err
}

func (k Key) wellFormed() bool { return len(k) == keyBytes && (k[0] == curveK256 || k[0] == curveP256) }

// String returns the multikey, or "" for none.
func (k Key) String() string {
	if k.Unsupported() {
		_, multikey := k.other()
		return multikey
	} else if !k.wellFormed() {
		return ""
	}
	raw := append([]byte(multicodecs[k[0]]), 2|k[keyBytes-1]&1)
	return "z" + base58.Encode(append(raw, k[1:compressedBytes]...))
}

// verify accepts only the 64-byte form with the low S, on both curves.
func (k Key) verify(digest [32]byte, sig []byte) error {
	if !k.wellFormed() || len(sig) != signatureBytes {
		return ErrSignature
	}
	point := [keyBytes]byte{uncompressedTag}
	copy(point[1:], k[1:])
	if k[0] == curveK256 && k256().verify(point, digest, sig) || k[0] == curveP256 && verifyP256(point, digest, sig) {
		return nil
	}
	return ErrSignature
}

var p256HalfOrder = new(big.Int).Rsh(elliptic.P256().Params().N, 1)

func verifyP256(point [keyBytes]byte, digest [32]byte, sig []byte) bool {
	public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point[:])
	r, s := new(big.Int).SetBytes(sig[:32]), new(big.Int).SetBytes(sig[32:])
	return err == nil && s.Cmp(p256HalfOrder) <= 0 && ecdsa.Verify(public, digest[:], r, s)
}
