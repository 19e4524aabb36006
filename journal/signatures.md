# Signatures: libsecp256k1 where it is installed, secp256k1-voi elsewhere

Checking a 5.4 KB commit costs 114-130 µs, of which 17-21 µs is everything but the signature. Nearly all real keys are
K-256, which the standard library lacks, and we write no cryptography. So the choice of library is the cost of a commit.

## Libraries

One core of a shared AMD EPYC machine, Go 1.26, three runs, a different key for each signature, parsing the key included.

| Library | µs a signature | Allocations |
|---|---|---|
| secp256k1-voi (2023-09-25), from X and Y | 107-122 | 13 |
| secp256k1-voi, from the compressed key | 121-128 | 12 |
| gnark-crypto v0.19.2 | 129-144 | 36 |
| decred v4.4.1 | 136-158 | 13 |
| libsecp256k1 from Debian 12, one cgo call | 43-45 | |

The first four rows come from a throwaway program. The last is `BenchmarkSignature`, in which voi took 105-110 µs.
gnark-crypto v0.23.0 needs a newer Go. erigontech/secp256k1 was not available, and was not measured.

voi is the default because it is the fastest that needs only Go. Its last commit is old, but indigo uses it too, and the two builds pass
the same vectors. `-tags libsecp256k1` takes a whole commit from 114-130 to 65-72 µs.

## The form of a key

`Key` is a curve byte, X and Y: 32 bytes more in each repo's state than the compressed form, and no square root for each
signature. That saves about 6 µs, which is within the spread of the table's first two rows; it is half of the 13 µs that parsing a
compressed key takes.

Wrong guess: that parsing X and Y would be free. voi takes 6-7 µs over it, because building a public key inverts a Z that is 1.
A cache of the last 16,384 parsed keys saves that for repos that commit often: 3% of a whole commit.
Calling voi's point arithmetic directly would avoid it too, but that is writing ECDSA ourselves.

## In a whole node

One node and the simulator on an 8-core virtual machine, 15,000 commits/s, alternating: 221, 229 and 236 µs of CPU a commit
with the default build, and 173, 178 and 162 with `-tags libsecp256k1`. The C library is what would meet 200 µs on that
hardware. The default stays pure Go, so that Go is all it takes to build.

## A second search

Signatures were still over half of a commit, so we looked again. With all 8 virtual cores busy voi takes 124 to 139 µs, against 85 to 93 on one, probably since two share a physical core.

| Tried, three alternating runs on 8 busy cores | µs a signature |
|---|---|
| voi | 124-139 |
| With a profile for the compiler | 136-144 |
| With `GOAMD64=v3` | 124-137 |
| gnark-crypto v0.23.0, its Go version lowered by hand for the trial | 135-144 |

On one core gnark-crypto v0.21.0 and v0.22.0 took 129 to 138 µs and decred v4.4.1 took 119 to 146. decred has merged a 64-bit field but not released it; its main branch was not available to us, nor was islishude/secp256k1.

Wrong guess: that profile-guided optimisation would inline the field arithmetic and win. A whole node built with its own profile took 238 and 240 µs a commit, against 219 twice without. So there is no `default.pgo`.

## Loading the C library at run time

The tag meant that nobody got the fast path unless they read this far. The ordinary build now opens the library if the system has it.

| Way | For | Against |
|---|---|---|
| cgo and `dlopen` | One call out of Go for a signature. A build without cgo stays static. | The README asks only for Go. On a machine with no C compiler cgo is off, and the library would be ignored in silence. |
| **purego** | Works with and without cgo. | Three calls out of Go for a signature. A build without cgo now needs the dynamic linker, so the tag `static` gives that up again. |

Only purego was built. `BenchmarkSignature` on one core of a machine with all 32 busy, three runs each: voi 155 to 171 µs, and the library 64 to 69 µs with cgo
and 63 to 71 without. That is 0.41 of the time, the same ratio as the linked library had (43 to 45 against 105 to 110), so the two extra calls are lost in the noise
and there was nothing for the other way to win.

The context comes from `secp256k1_context_create`, not from the static one, which versions before 0.2 lack. The tests run every vector through both libraries.

The library also decompresses keys, which voi does in 14 to 18 µs for each entry of the directory's export. It is given only the 33-byte form, since it would also accept the hybrid one.
