package store

import (
	"crypto/sha256"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func (s Shard) backupKey(note []byte) kv.Key {
	sum := sha256.Sum256(note)
	return append(s.Key(kv.TagBackup), sum[:]...)
}

// NoteUpload records that a mark has been, or is about to be, stored outside the cluster.
func (w *Writes) NoteUpload(mark string) { w.Set(w.Shard.backupKey([]byte(mark)), nil) }

// HasUploaded reports whether the shard's history leads through that.
func (v View) HasUploaded(mark string) (bool, error) {
	return v.Get(v.Shard.backupKey([]byte(mark)), func([]byte) error { return nil })
}
