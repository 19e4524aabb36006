//go:build (linux || darwin) && (amd64 || arm64) && !static

package verify

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
)

// libraryFiles lists each ABI of libsecp256k1, newest first. The five functions used are the same in all.
func libraryFiles() (files []string) {
	if runtime.GOOS == "darwin" {
		return []string{"/opt/homebrew/lib/libsecp256k1.dylib", "/usr/local/lib/libsecp256k1.dylib"}
	}
	for _, abi := range []string{"6", "5", "2", "1", "0"} {
		files = append(files, "libsecp256k1.so."+abi)
	}
	return files
}

// contextVerify is SECP256K1_CONTEXT_VERIFY. Versions before 0.2 need it, and later ones ignore it.
const contextVerify = 1 | 1<<8

// uncompressed is SECP256K1_EC_UNCOMPRESSED.
const uncompressed = 1 << 1

// libsecp256k1 has the addresses of the library's functions, and a context that threads may share.
type libsecp256k1 struct {
	context, parseKey, writeKey, parseSignature, check uintptr
}

// libraryArgs is what the library reads and writes. It must be on the heap, since stacks move.
type libraryArgs struct {
	parsedKey, parsedSig, sig [64]byte
	digest                    [32]byte
	point                     [keyBytes]byte
	pointBytes                uintptr
	words                     [5]uintptr // A call's arguments go to the heap too.
}

// call reports whether a function gives 1, as a C int in the low half of the result register.
func (a *libraryArgs) call(function uintptr, args ...uintptr) bool {
	result, _, _ := purego.SyscallN(function, a.words[:copy(a.words[:], args)]...)
	return int32(result) == 1
}

var spareLibraryArgs = sync.Pool{New: func() any { return new(libraryArgs) }}

func loadLibsecp256k1() (_ k256Checker, err error) {
	for _, file := range libraryFiles() {
		var handle uintptr
		if handle, err = purego.Dlopen(file, purego.RTLD_NOW|purego.RTLD_LOCAL); err == nil {
			return bindLibsecp256k1(handle)
		}
	}
	return k256Checker{}, err
}

func bindLibsecp256k1(handle uintptr) (_ k256Checker, err error) {
	function := func(name string) uintptr {
		address, missing := purego.Dlsym(handle, "secp256k1_"+name)
		err = errors.Join(err, missing)
		return address
	}
	create := function("context_create")
	lib := libsecp256k1{0, function("ec_pubkey_parse"), function("ec_pubkey_serialize"), function("ecdsa_signature_parse_compact"), function("ecdsa_verify")}
	if err != nil {
		return k256Checker{}, err
	}
	lib.context, _, _ = purego.SyscallN(create, contextVerify) // This runs the library's self-test.
	return k256Checker{"libsecp256k1", lib.verify, lib.expand}, nil
}

func (l libsecp256k1) verify(point [keyBytes]byte, digest [32]byte, sig []byte) bool {
	a := spareLibraryArgs.Get().(*libraryArgs)
	defer spareLibraryArgs.Put(a)
	a.point, a.digest, a.sig = point, digest, [signatureBytes]byte(sig)
	parsedKey, parsedSig := uintptr(unsafe.Pointer(&a.parsedKey)), uintptr(unsafe.Pointer(&a.parsedSig))
	return a.call(l.parseKey, l.context, parsedKey, uintptr(unsafe.Pointer(&a.point)), keyBytes) &&
		a.call(l.parseSignature, l.context, parsedSig, uintptr(unsafe.Pointer(&a.sig))) &&
		a.call(l.check, l.context, parsedSig, uintptr(unsafe.Pointer(&a.digest)), parsedKey)
}

func (l libsecp256k1) expand(point []byte) ([]byte, error) {
	if len(point) != compressedBytes {
		return expandK256InGo(point) // The library also takes the hybrid form, which the protocol does not.
	}
	a := spareLibraryArgs.Get().(*libraryArgs)
	defer spareLibraryArgs.Put(a)
	copy(a.point[:], point)
	a.pointBytes = keyBytes
	parsedKey, encoded := uintptr(unsafe.Pointer(&a.parsedKey)), uintptr(unsafe.Pointer(&a.point))
	if !a.call(l.parseKey, l.context, parsedKey, encoded, compressedBytes) ||
		!a.call(l.writeKey, l.context, encoded, uintptr(unsafe.Pointer(&a.pointBytes)), parsedKey, uncompressed) {
		return nil, errors.New("not a point on the curve")
	}
	return bytes.Clone(a.point[:]), nil
}
