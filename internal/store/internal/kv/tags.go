// Package kv has the layout of the store's keys, and the plain rows that its packages pass each other.
package kv

// Every key starts with the shard's two bytes and one of these tags. Numbers
// are big-endian, except app IDs, which need no order and are varints.
const (
	TagApp          = 'a' // an app row's key, in format 1
	TagAppInfo      = 'b' // app -> App
	TagTally        = 'c' // host, 0, Tally -> sum
	TagIdentity     = 'd' // DID -> multikey, 0, host
	TagHeader       = 'e' // -> Header
	TagRetired      = 'f' // the ID of a purged repo whose items are still in the apps' logs; the value is its DID, if known
	TagIntent       = 'g' // ID of a copy, stage or run that is not published yet
	TagHostRepo     = 'h' // host, 0, repo: the loaded repos of a host
	TagInbox        = 'i' // repo, rev, kind, hash -> lookup number, frame
	TagLog          = 'j' // app, end position -> items, or the ID of a run
	TagRun          = 'k' // ID, end offset -> items
	TagRow          = 'l' // copy, path -> record, or nothing for a deleted one
	TagFilters      = 'm' // -> every filter of collections that the shard has had
	TagOwner        = 'n' // repo -> served or not, DID
	TagHosts        = 'o' // rows of the hosts that this shard owns
	TagPack         = 'p' // copy, last path -> compressed records
	TagOldPublished = 'q' // ID of a stage of format 1
	TagOldStage     = 'r' // ID, last key -> a batch of app rows
	TagState        = 's' // DID -> actor.State
	TagTimer        = 't' // time, DID
	TagTroubled     = 'u' // Tally, DID: the repos that are behind, parked or failing
	TagWanted       = 'w' // host, 0, class, DID
	TagOpened       = 'x' // ID of a layer that is or was open, an app row's key
	TagLayers       = 'v' // the list of layers
	TagStage        = 'y' // ID, then a block or the summary
	TagMerged       = 'z' // the same
)

// The change log and its consumers.
const (
	TagAck       = 'A' // consumer -> its last ack
	TagChange    = 'C' // position -> entry
	TagAdmitted  = 'D' // name -> a mark of when an operator dropped or resumed that consumer
	TagErasure   = 'E' // position of a purge -> the newest of the repo's entries that is left
	TagLoad      = 'L' // load number -> DID
	TagMark      = 'M' // consumer, any branch, load number, position -> withheld or not; then slot -> HandleCheck; then position -> Doubt
	TagConsumer  = 'N' // consumer -> Consumer
	TagFork      = 'T' // the remainder of a timeline -> Fork
	TagAside     = 'X' // what is kept of erased accounts for some consumers; see aside.go
	TagChangeRun = 'R' // position -> ID of the run with the entry's ops, whose keys end in last paths
)

// Backups.
const (
	TagBackupNote = 1   // -> BackupNote; only in a backup, and left over by its restore
	TagBackup     = 'B' // the hash of a backup's note
	TagFolded     = 'F' // copy, last path -> how many backups had begun when a fold last wrote or deleted that pack
)

// The operator's orders.
const (
	TagExclusion = 'O' // Exclusion, DID or host
	TagOrder     = 'Q' // orders.Topic, DID, host or digest -> place, status
	TagDropped   = 'W' // -> how many of the shard's erasures this replica's layers are rid of
)

// TagSeal has a store.Seal under the present ID of each repo that was lately deleted.
const TagSeal = 'S'

// TagLabels has the labels, and the places in their streams; see package labels.
const TagLabels = 'G'

// Stages and merged layers lie in spans of their own, with these bits set in the shard's number. Tables then
// hold one kind of data: what is soon deleted, what never changes, or the rest.
const StageSpan, MergedSpan, SpansEnd = 0x4000, 0x8000, 0xc000

// SpanStarts has the lowest tag of each of a shard's spans.
var SpanStarts = []byte{0, TagStage, TagMerged}

// AppendPrefix appends what starts the keys of shard s under a tag.
func AppendPrefix(dst Key, s uint16, tag byte) Key {
	switch tag {
	case TagStage:
		s |= StageSpan
	case TagMerged:
		s |= MergedSpan
	}
	return append(dst, byte(s>>8), byte(s), tag)
}
