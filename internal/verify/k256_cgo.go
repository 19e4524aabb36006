//go:build libsecp256k1

package verify

/*
#cgo LDFLAGS: -lsecp256k1
#cgo noescape verify_compact
#cgo nocallback verify_compact
#include <secp256k1.h>

// One function, so that a signature costs one call out of Go. The library refuses a high S.
static int verify_compact(const unsigned char *point, const unsigned char *digest, const unsigned char *sig) {
	const secp256k1_context *ctx = secp256k1_context_static;
	secp256k1_pubkey key;
	secp256k1_ecdsa_signature parsed;
	return secp256k1_ec_pubkey_parse(ctx, &key, point, 65)
		&& secp256k1_ecdsa_signature_parse_compact(ctx, &parsed, sig)
		&& secp256k1_ecdsa_verify(ctx, &parsed, digest, &key);
}
*/
import "C"

// K256Library names the code that checks K-256 signatures in this build.
const K256Library = "libsecp256k1"

// The library asks for this before its static context is used. It aborts if it was built wrongly.
func init() { C.secp256k1_selftest() }

func verifyK256(point [keyBytes]byte, digest [32]byte, sig []byte) bool {
	return C.verify_compact((*C.uchar)(&point[0]), (*C.uchar)(&digest[0]), (*C.uchar)(&sig[0])) == 1
}
