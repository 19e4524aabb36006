package atp

import "encoding/binary"

// ShortCID is the start of a CID's digest. It tells whether an unsigned hint names
// a block that is held, and proves nothing. Zero means none.
type ShortCID uint64

// Short shortens c.
func (c CID) Short() ShortCID { return ShortCID(binary.BigEndian.Uint64(c[4:])) }
