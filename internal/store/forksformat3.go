package store

import "time"

// Format3Log is what formats 2 and 3 kept of a log's last restore: the backup's cluster, and its head. It is only read.
type Format3Log struct {
	Former uint32 `cbor:"11,keyasint,omitempty"`
	Backup uint64 `cbor:"12,keyasint,omitempty"`
}

// Format3Consumer is what they had in place of [Consumer.Loss]. Format 2 also had the keys 8, 9 and 11.
type Format3Consumer struct {
	Rewound    time.Duration `cbor:"7,keyasint,omitempty"`
	Restored   bool          `cbor:"10,keyasint,omitempty"`
	AckInDoubt bool          `cbor:"32,keyasint,omitempty"`
}
