package engine

import (
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
)

// rememberedAfterALoss says what becomes of each table in a node's services when a shard goes back in time.
// It does not see single values, or those of inner types. See journal/what-goes-back-with-a-shard.md.
var rememberedAfterALoss = map[string]string{
	"it ends with the lead, or with the work that it names": `
		engine.Node.leaders engine.Node.lines engine.Node.drops engine.refills.regained engine.refills.waitsFor backup.Source.uploads
		erasure.Service.datedCounts`,
	"it names the lead under which it holds": `backup.Source.lists`,
	"it is looked at again within seconds":   `engine.Node.absent engine.stalls.waiting query.Service.versions`,
	"it follows the replica's rows":          `engine.Node.identities`,
	"it comes from the node's settings":      `engine.Node.streams backup.Source.apps erasure.Service.caches`,
}

func TestAllThatANodeRemembersHasARuleForALoss(t *testing.T) {
	var tables, ruled []string
	for _, service := range []reflect.Type{
		reflect.TypeFor[Node](), reflect.TypeFor[refills](), reflect.TypeFor[stalls](), reflect.TypeFor[backup.Source](), reflect.TypeFor[erasure.Service](),
		reflect.TypeFor[feed.Service](), reflect.TypeFor[query.Service](), reflect.TypeFor[settings.Service](),
	} {
		for f := range service.Fields() {
			if kind := f.Type.Kind(); kind == reflect.Map || kind == reflect.Slice || f.Type == reflect.TypeFor[sync.Map]() {
				tables = append(tables, service.String()+"."+f.Name)
			}
		}
	}
	for _, names := range rememberedAfterALoss {
		ruled = append(ruled, strings.Fields(names)...)
	}
	require.ElementsMatch(t, tables, ruled, "decide what a shard's recovery does to it, and add it to rememberedAfterALoss")
}
