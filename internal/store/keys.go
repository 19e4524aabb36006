package store

import (
	"bytes"
	"encoding/binary"
)

// Every key starts with the shard's two bytes and one of these tags. Numbers
// are big-endian, except app IDs, which need no order and are varints.
const (
	tagApp          = 'a' // an app row's key, in format 1
	tagAppInfo      = 'b' // app -> App
	tagTally        = 'c' // host, 0, Tally -> sum
	tagIdentity     = 'd' // DID -> multikey, 0, host
	tagHeader       = 'e' // -> Header
	tagRetired      = 'f' // the ID of a purged repo whose items are still in the apps' logs; the value is its DID, if known
	tagIntent       = 'g' // ID of a copy, stage or run that is not published yet
	tagHostRepo     = 'h' // host, 0, repo: the loaded repos of a host
	tagInbox        = 'i' // repo, rev, kind, hash -> lookup number, frame
	tagLog          = 'j' // app, end position -> items, or the ID of a run
	tagRun          = 'k' // ID, end offset -> items
	tagRow          = 'l' // copy, path -> record, or nothing for a deleted one
	tagFilters      = 'm' // -> every filter of collections that the shard has had
	tagOwner        = 'n' // repo -> served or not, DID
	tagHosts        = 'o' // rows of the hosts that this shard owns
	tagPack         = 'p' // copy, last path -> compressed records
	tagOldPublished = 'q' // ID of a stage of format 1
	tagOldStage     = 'r' // ID, last key -> a batch of app rows
	tagState        = 's' // DID -> actor.State
	tagTimer        = 't' // time, DID
	tagTroubled     = 'u' // Tally, DID: the repos that are behind, parked or failing
	tagWanted       = 'w' // host, 0, class, DID
	tagOpened       = 'x' // ID of a layer that is or was open, an app row's key
	tagLayers       = 'v' // the list of layers
	tagStage        = 'y' // ID, then a block or the summary
	tagMerged       = 'z' // the same
)

// The change log and its consumers.
const (
	tagAck       = 'A' // consumer -> its last ack
	tagChange    = 'C' // position -> entry
	tagAdmitted  = 'D' // name -> a mark of when an operator dropped or resumed that consumer
	tagErasure   = 'E' // position of a purge -> the newest of the repo's entries that is left
	tagLoad      = 'L' // load number -> DID
	tagMark      = 'M' // consumer, any branch, load number, position -> withheld or not
	tagConsumer  = 'N' // consumer -> Consumer
	tagFork      = 'T' // the remainder of a timeline -> Fork
	tagAside     = 'X' // what is kept of erased accounts for some consumers; see aside.go
	tagChangeRun = 'R' // position -> ID of the run with the entry's ops, whose keys end in last paths
)

// Backups.
const (
	tagBackupNote = 1   // -> BackupNote; only in a backup, and left over by its restore
	tagBackup     = 'B' // the hash of a backup's note
	tagFolded     = 'F' // copy, last path -> how many backups had begun when a fold last wrote or deleted that pack
)

// The operator's orders.
const (
	tagExclusion = 'O' // Exclusion, DID or host
	tagDropped   = 'W' // -> how many of the shard's erasures this replica's layers are rid of
)

// An app row's key is its app, then one of these kinds.
const (
	kindCounter = 'c' // key -> sum
	kindIndex   = 'i' // escaped key, 0, 1, repo -> value
	kindPrivate = 'k' // repo, key -> value
	kindPurged  = 'p' // repo, under app 0: a deletion of all its private keys and index entries

	kindExpiring = 'e' // escaped key, 0, 1, minute -> sum; to appKind, a counter
)

// Shard is a shard's number, and the source of its keys.
type Shard uint16

// key is a key or prefix being built. Its methods append, so a key that is
// extended twice must be clipped first.
type key []byte

// Stages and merged layers lie in spans of their own, with these bits set in the shard's number. Tables then
// hold one kind of data: what is soon deleted, what never changes, or the rest.
const stageSpan, mergedSpan, spansEnd = 0x4000, 0x8000, 0xc000

// spanStarts has the lowest tag of each of a shard's spans.
var spanStarts = []byte{0, tagStage, tagMerged}

func (s Shard) key(tag byte) key { return s.appendKey(make(key, 0, 96), tag) }

func (s Shard) appendKey(dst key, tag byte) key {
	switch tag {
	case tagStage:
		s |= stageSpan
	case tagMerged:
		s |= mergedSpan
	}
	return append(dst, byte(s>>8), byte(s), tag)
}

func (k key) u32(n uint32) key  { return binary.BigEndian.AppendUint32(k, n) }
func (k key) u64(n uint64) key  { return binary.BigEndian.AppendUint64(k, n) }
func (k key) app(id uint32) key { return binary.AppendUvarint(k, uint64(id)) }
func (k key) tag(b byte) key    { return append(k, b) }
func (k key) str(s string) key  { return append(k, s...) }
func (k key) host(h string) key { return append(append(k, h...), 0) }
func (k key) clip() key         { return k[:len(k):len(k)] }

// escaped appends b so that it sorts as b does whatever follows.
func (k key) escaped(b []byte) key {
	for {
		i := bytes.IndexByte(b, 0)
		if i < 0 {
			return append(k, b...)
		}
		k, b = append(append(k, b[:i]...), 0, 0xff), b[i+1:]
	}
}

// end returns the first key that does not start with k.
func (k key) end() key {
	end := bytes.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// Space is one app's keys as one repo sees them.
type Space struct {
	App, Repo uint32
}

func (s Space) start(dst key, kind byte) key { return dst.app(s.App).tag(kind) }

func (s Space) counter(dst key, name []byte) key { return append(s.start(dst, kindCounter), name...) }

func (s Space) private(dst key, name []byte) key {
	return append(s.start(dst, kindPrivate).u32(s.Repo), name...)
}

func (s Space) index(dst key, name []byte) key {
	return s.start(dst, kindIndex).escaped(name).tag(0).tag(1).u32(s.Repo)
}

// indexSuffix is the length of what follows the escaped name in an index key.
const indexSuffix = 6

// splitApp returns the app of a row's key, and the rest from its kind on.
func splitApp(k []byte) (app uint32, rest []byte) {
	if len(k) > 0 && k[0] < 0x80 {
		return uint32(k[0]), k[1:]
	}
	id, n := binary.Uvarint(k)
	return uint32(id), k[max(n, 0):]
}

func appOf(k []byte) uint32 {
	app, _ := splitApp(k)
	return app
}

func appKind(k []byte) byte {
	if _, rest := splitApp(k); len(rest) > 0 && rest[0] == kindExpiring {
		return kindCounter
	} else if len(rest) > 0 {
		return rest[0]
	}
	return 0
}

// repoOf returns the repo in the key of any app row but a counter.
func repoOf(k []byte) uint32 {
	_, rest := splitApp(k)
	if rest[0] == kindIndex {
		return binary.BigEndian.Uint32(rest[len(rest)-4:])
	}
	return binary.BigEndian.Uint32(rest[1:])
}
