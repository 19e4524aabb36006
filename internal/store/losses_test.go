package store

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// afterALoss says what becomes of each thing in a shard that a restore, a recovery or an old disk takes back in time, while
// other shards, nodes and clients remember its future. See journal/what-goes-back-with-a-shard.md.
var afterALoss = map[string]string{
	"it goes back with the rows that it describes, and nothing else remembers it": `
		Header.LastRepo Header.LastID Header.Records Header.Repos Header.ActiveRepos Header.Counted Header.Unkept Header.Refused Header.UnsupportedKeys Header.Owed Header.PurgesComplete
		Header.TheftsSought Header.TracksPlaced Header.TroubledIndexed Header.SearchAt Header.RenewedTo Header.GraceTo Header.GraceFor Header.Clock Header.Ahead Header.Changes
		ChangeLog.Format ChangeLog.Format3Log ChangeLog.Start ChangeLog.Bytes ChangeLog.Trimmed ChangeLog.Began ChangeLog.Format1Loads
		TagHeader TagTally TagRetired TagSeal TagIntent TagHostRepo TagOwner TagTimer TagTroubled TagWanted TagFilters TagDropped TagBackupNote`,
	"it goes back, and the relays, the hosts, the labelers or the directory bring it up to date": `
		Header.Cursors Header.Marks Header.StreamedTo Header.HoleFrom Header.HoleSeenAt Header.SweepOwed Header.DirectoryRead Header.Directory
		Header.DirectoryPartial Header.GapAt Header.VouchedFrom Header.VouchedUntil Header.PolledAt Header.ExportJump Header.JumpRepos
		TagState TagRow TagPack TagInbox TagIdentity TagHosts TagLabels`,
	"it goes back, the apps' reads wait for the refill, and their logs' positions move to the date": `
		Header.LastApp Header.AppFloor TagApp TagLog TagRun TagOpened TagLayers TagStage TagMerged TagOldPublished TagOldStage`,
	"it goes back, and a new timeline stops each reader that has seen more": `
		ChangeLog.Head ChangeLog.Loads ChangeLog.LastConsumer ChangeLog.Named ChangeLog.Unsure ChangeLog.SetAside ChangeLog.Hidden ChangeLog.Lineage
		TagAck TagChange TagChangeRun TagErasure TagLoad TagMark TagFork TagAside TagAdmitted`,
	"it goes back, and the next backup finds no later base": `TagBackup TagFolded`,
	"it goes back, and nobody tells the shard again":        `ChangeLog.Trusted ChangeLog.TrustNoted`,
	"the first leader sets it": `
		Header.Format ChangeLog.Timeline ChangeLog.Era ChangeLog.LostAt ChangeLog.NamedAtLoss ChangeLog.AllNumbered`,
	"it skips every number that was given out in the lost time": `Header.LogFloor Header.Erasures`,
	"it is the mirror's, and shard.Present brings it":           `Header.Scope Header.Narrowed TagAppInfo TagConsumer`,
	"it is the mirror's, and package settings or the list of exclusions brings it": `
		Header.Collections Header.FilterChange Header.Excluded Header.RestoreListed TagExclusion TagOrder`,
}

func TestAllThatAShardStoresHasARuleForALoss(t *testing.T) {
	var stored, ruled []string
	for _, row := range []reflect.Type{reflect.TypeFor[Header](), reflect.TypeFor[ChangeLog]()} {
		for field := range row.Fields() {
			stored = append(stored, row.Name()+"."+field.Name)
		}
	}
	files, err := filepath.Glob("internal/kv/*.go")
	require.NoError(t, err)
	for _, file := range files {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, tag := range regexp.MustCompile(`\b(Tag\w+) += `).FindAllSubmatch(source, -1) {
			stored = append(stored, string(tag[1]))
		}
	}
	for _, names := range afterALoss {
		ruled = append(ruled, strings.Fields(names)...)
	}
	require.ElementsMatch(t, stored, ruled, "decide what a recovery does to it, and add it to afterALoss")
}
