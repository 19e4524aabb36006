package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// A pack follows sumMark and its CRC-32C, unless it is from before version 6.
const sumMark, sumBytes = "\x80\x00s", 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// beginSum leaves room for the sum that endSum fills in.
func beginSum(dst []byte) []byte { return binary.BigEndian.AppendUint32(append(dst, sumMark...), 0) }

func endSum(pack []byte) {
	binary.BigEndian.PutUint32(pack[len(sumMark):], crc32.Checksum(WithoutSum(pack), castagnoli))
}

func hasSum(pack []byte) bool {
	return len(pack) >= len(sumMark)+sumBytes && bytes.HasPrefix(pack, []byte(sumMark))
}

// WithoutSum returns a pack that is read unchecked.
func WithoutSum(pack []byte) []byte {
	if hasSum(pack) {
		return pack[len(sumMark)+sumBytes:]
	}
	return pack
}

func checkSum(pack []byte) error {
	if hasSum(pack) && binary.BigEndian.Uint32(pack[len(sumMark):]) != crc32.Checksum(WithoutSum(pack), castagnoli) {
		return errors.New("its checksum is wrong")
	}
	return nil
}
