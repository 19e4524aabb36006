package verify

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp/atptest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// withEachK256 runs fn with each library that checks K-256 signatures. The caller must not be parallel.
func withEachK256[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, fn func(T)) {
	usual := k256
	defer func() { k256 = usual }()
	t.Run(goK256.library, func(t T) {
		k256 = func() k256Checker { return goK256 }
		fn(t)
	})
	t.Run("libsecp256k1", func(t T) {
		k256 = usual
		if _, err := loadLibsecp256k1(); err != nil {
			testenv.Missing(t, "libsecp256k1")
		}
		require.Equal(t, "libsecp256k1", K256Library())
		fn(t)
	})
}

func TestSignatureVectors(t *testing.T) { withEachK256(t, checkSignatureVectors) }

func checkSignatureVectors(t *testing.T) {
	for _, v := range atptest.Vectors[struct {
		Comment, MessageBase64, SignatureBase64, DIDDocSuite, PublicKeyDID, PublicKeyMultibase string
		ValidSignature                                                                         bool
	}](t, "crypto/signature-fixtures.json") {
		key, err := ParseKey(v.PublicKeyDID)
		require.NoError(t, err)
		require.Equal(t, v.PublicKeyDID, "did:key:"+key.String())
		for _, form := range [][2]string{
			{"Multikey", key.String()},
			{v.DIDDocSuite, v.PublicKeyMultibase},
			{v.DIDDocSuite, "z" + base58.Encode([]byte("\x04"+key[1:]))},
		} {
			same, err := ParseKeyEntry(form[0], form[1])
			require.NoError(t, err)
			require.Equal(t, key, same)
		}
		message, _ := base64.RawStdEncoding.DecodeString(v.MessageBase64)
		sig, _ := base64.RawStdEncoding.DecodeString(v.SignatureBase64)
		require.Equal(t, v.ValidSignature, key.verify(sha256.Sum256(message), sig) == nil, v.Comment)
	}
}

// signed returns a key, and a digest and signature that indigo made with it.
func signed(t testing.TB, private atcrypto.PrivateKey) (Key, [32]byte, []byte) {
	public, err := private.PublicKey()
	require.NoError(t, err)
	key, err := ParseKey(public.DIDKey())
	require.NoError(t, err)
	sig, err := private.HashAndSign([]byte(key))
	require.NoError(t, err)
	return key, sha256.Sum256([]byte(key)), sig
}

func TestDIDKeyVectors(t *testing.T) {
	type vector struct{ PrivateKeyBytesHex, PrivateKeyBytesBase58, PublicDIDKey string }
	check := func(v vector, private atcrypto.PrivateKey) {
		key, digest, sig := signed(t, private)
		require.Equal(t, v.PublicDIDKey, "did:key:"+key.String())
		require.NoError(t, key.verify(digest, sig))
	}
	for _, v := range atptest.Vectors[vector](t, "crypto/w3c_didkey_K256.json") {
		raw, _ := hex.DecodeString(v.PrivateKeyBytesHex)
		private, err := atcrypto.ParsePrivateBytesK256(raw)
		require.NoError(t, err)
		check(v, private)
	}
	for _, v := range atptest.Vectors[vector](t, "crypto/w3c_didkey_P256.json") {
		raw, _ := base58.Decode(v.PrivateKeyBytesBase58)
		private, err := atcrypto.ParsePrivateBytesP256(raw)
		require.NoError(t, err)
		check(v, private)
	}
}

var curves = map[string]func(secret []byte) (atcrypto.PrivateKey, error){
	"K-256": func(secret []byte) (atcrypto.PrivateKey, error) { return atcrypto.ParsePrivateBytesK256(secret) },
	"P-256": func(secret []byte) (atcrypto.PrivateKey, error) { return atcrypto.ParsePrivateBytesP256(secret) },
}

func nthSigned(t testing.TB, curve string, n int) (Key, [32]byte, []byte) {
	secret := sha256.Sum256([]byte{byte(n)})
	private, err := curves[curve](secret[:])
	require.NoError(t, err)
	return signed(t, private)
}

func TestBothLibrariesReadTheSamePoints(t *testing.T) {
	rng, valid := rand.New(rand.NewPCG(1, 2)), 0
	for i := range 2000 {
		point := []byte{byte(i % 8)}
		for range compressedBytes - 1 {
			point = append(point, byte(rng.Uint32())|byte(i%3/2*0xff)) // A third are over the field's size.
		}
		want, err := goK256.expand(point)
		have, libraryErr := k256().expand(point)
		require.Equal(t, want, have)
		require.Equal(t, err == nil, libraryErr == nil)
		if err == nil {
			valid++
			want[0] = 6 | want[keyBytes-1]&1
			_, err = k256().expand(want)
			require.Error(t, err, "the hybrid form")
		}
	}
	require.Greater(t, valid, 100)
}

func TestAnyChangeBreaksASignature(t *testing.T) { withEachK256(t, breakSignatures) }

func breakSignatures(t *testing.T) {
	for curve := range curves {
		key, digest, sig := nthSigned(t, curve, 0)
		other, _, _ := nthSigned(t, curve, 1)
		require.NoError(t, key.verify(digest, sig))
		for _, wrong := range []Key{other, "", key[:64], key[:64] + Key([]byte{key[64] ^ 1}), Key([]byte{3 - key[0]}) + key[1:], "\x03" + key[1:]} {
			require.ErrorIs(t, wrong.verify(digest, sig), ErrSignature)
		}
		for _, wrong := range [][]byte{nil, sig[:63], append(sig, 0), make([]byte, 64), []byte(strings.Repeat("\xff", 64))} {
			require.ErrorIs(t, key.verify(digest, wrong), ErrSignature)
		}
		for i := range sig {
			sig[i] ^= 1
			require.ErrorIs(t, key.verify(digest, sig), ErrSignature)
			sig[i] ^= 1
		}
		require.ErrorIs(t, key.verify([32]byte{}, sig), ErrSignature)
	}
}

func FuzzKey(f *testing.F) {
	for curve := range curves {
		key, _, _ := nthSigned(f, curve, 0)
		f.Add(key.String())
		f.Add("z" + base58.Encode([]byte("\x04"+key[1:])))
	}
	f.Add("z1") // the point at infinity
	f.Add("z")
	f.Add("zé")
	f.Fuzz(func(t *testing.T, s string) {
		for _, method := range []string{"Multikey", "EcdsaSecp256k1VerificationKey2019", "EcdsaSecp256r1VerificationKey2019", "RsaKey"} {
			key, err := ParseKeyEntry(method, s)
			if err != nil {
				require.ErrorIs(t, err, ErrMalformed)
				continue
			}
			again, err := ParseKey(key.String())
			require.NoError(t, err)
			require.Equal(t, key, again)
			_, err = atcrypto.ParsePublicMultibase(key.String())
			require.NoError(t, err)
		}
	})
}

func BenchmarkSignature(b *testing.B) { withEachK256(b, checkSignatures) }

func checkSignatures(b *testing.B) {
	for curve := range curves {
		b.Run(curve, func(b *testing.B) {
			var keys [256]Key
			var digests [256][32]byte
			var sigs [256][]byte
			for i := range keys {
				keys[i], digests[i], sigs[i] = nthSigned(b, curve, i)
			}
			for i := uint8(0); b.Loop(); i++ {
				if err := keys[i].verify(digests[i], sigs[i]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
