package store

import (
	"bytes"
	"encoding/binary"
)

// Every key starts with the shard's two bytes and one of these tags. Numbers
// are big-endian, except app IDs, which need no order and are varints.
const (
	tagApp       = 'a' // app, then one of the kinds below
	tagAppInfo   = 'b' // app -> App
	tagTally     = 'c' // host, 0, Tally -> sum
	tagIdentity  = 'd' // DID -> multikey, 0, host
	tagHeader    = 'e' // -> Header
	tagRetired   = 'f' // the ID of a purged repo whose items are still in the apps' logs
	tagIntent    = 'g' // ID of a copy, stage or run that is not published yet
	tagHostRepo  = 'h' // host, 0, repo: the loaded repos of a host
	tagInbox     = 'i' // repo, rev, kind, hash -> lookup number, frame
	tagLog       = 'j' // app, end position -> items, or the ID of a run
	tagRun       = 'k' // ID, end offset -> items
	tagRow       = 'l' // copy, path -> record, or nothing for a deleted one
	tagOwner     = 'n' // repo -> served or not, DID
	tagHosts     = 'o' // rows of the hosts that this shard owns
	tagPack      = 'p' // copy, last path -> compressed records
	tagPublished = 'q' // ID of a stage that readers must merge
	tagStage     = 'r' // ID, last key -> a batch of app rows
	tagState     = 's' // DID -> actor.State
	tagTimer     = 't' // time, DID
	tagTroubled  = 'u' // Tally, DID: the repos that are behind, parked or failing
	tagWanted    = 'w' // host, 0, class, DID
)

// The change log and its consumers.
const (
	tagAck       = 'A' // consumer -> its last ack
	tagChange    = 'C' // position -> entry
	tagErasure   = 'E' // position of a purge -> the newest of the repo's entries that is left
	tagLoad      = 'L' // load number -> DID
	tagMark      = 'M' // consumer, load number, position -> withheld or not
	tagConsumer  = 'N' // consumer -> Consumer
	tagChangeRun = 'R' // position -> ID of the run with the entry's ops, whose keys end in last paths
)

// The kinds of an app's rows.
const (
	kindCounter = 'c' // key -> sum
	kindIndex   = 'i' // escaped key, 0, 1, repo -> value
	kindPrivate = 'k' // repo, key -> value
)

// Shard is a shard's number, and the source of its keys.
type Shard uint16

// key is a key or prefix being built. Its methods append, so a key that is
// extended twice must be clipped first.
type key []byte

func (s Shard) key(tag byte) key { return append(make(key, 0, 96), byte(s>>8), byte(s), tag) }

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
	Shard     Shard
	App, Repo uint32
}

func (s Space) start(dst key, kind byte) key {
	return append(dst, byte(s.Shard>>8), byte(s.Shard), tagApp).app(s.App).tag(kind)
}

func (s Space) counter(dst key, name []byte) key { return append(s.start(dst, kindCounter), name...) }

func (s Space) private(dst key, name []byte) key {
	return append(s.start(dst, kindPrivate).u32(s.Repo), name...)
}

func (s Space) index(dst key, name []byte) key {
	return s.start(dst, kindIndex).escaped(name).tag(0).tag(1).u32(s.Repo)
}

// indexSuffix is the length of what follows the escaped name in an index key.
const indexSuffix = 6

// appKind returns the kind of an app's row.
func appKind(k []byte) byte {
	_, n := binary.Uvarint(k[3:])
	return k[3+n]
}
