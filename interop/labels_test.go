//go:build interop

package interop

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestTheReferenceClientReadsLabelsFromACluster(t *testing.T) {
	t.Parallel()
	node, labeler := testenv.InstallPackages(t, "testdata/api"), labelstest.Start(t, machine.TCP)
	s := startSimulated(t, sim.Config{Seed: 3, Repos: sim.ReposConfig{Count: 20, MaxRecords: 10}}, 3, "--labeler", labeler.DID, "--public", "/xrpc/")
	var want []string
	for i := range s.net.NumRepos() {
		did := s.net.Repo(i).DID()
		post := "at://" + did + "/app.bsky.feed.post/3jzfcijpj2z2a"
		labeler.Send(labelstest.Label{URI: did, Val: "spam"}, labelstest.Label{
			URI: post, Val: "!hide", CID: new("bafyreie5cvv4h45feadgeuwhbcutmh6t2ceseocckahdoe6uat64zmz454"), Negated: new(false), ExpiresAt: new(labelstest.In(time.Hour)),
		})
		if want = append(want, post); i%2 == 0 {
			want = append(want, did)
		} else {
			labeler.Send(labelstest.Label{URI: did, Val: "spam", Negated: new(true)})
		}
	}
	slices.Sort(want)
	s.await("the labels", func() error {
		out, err := node.Command(t, "testdata/api/labels.mjs", labeler.DID, s.nodes[0].URL, s.nodes[1].URL, s.nodes[2].URL).CombinedOutput()
		if err != nil || !slices.Equal(want, strings.Fields(string(out))) {
			return fmt.Errorf("the client printed:\n%s", out)
		}
		return nil
	})
}
