package identity

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/verify"
)

func TestAnExportLineOfAnUnknownTypeOnlyKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := []string{
			sequenced(1, alice, aliceOperation),
			fmt.Sprintf(`{"type":"note","seq":2,"did":%q}`, alice),
			strings.Replace(sequenced(3, "did:plc:bob", aliceOperation), "sequenced_op", "sequenced_op_v2", 1),
			`{"type":"checkpoint","seq":4}`,
		}
		pages := follow(t, func(_ context.Context, target string, _ bool) (*http.Response, error) {
			u, _ := url.Parse(target)
			after, _ := strconv.Atoi(u.Query().Get("after"))
			return reply(http.StatusOK, `{"type":"heartbeat"}`+"\n"+strings.Join(log[min(after, len(log)):], "\n"))
		}, "", time.Minute)
		require.Equal(t, []string{alice, "did:plc:bob"}, didsOf(t, pages))
		require.True(t, last(pages).CaughtUp)
	})
}

func TestADocumentAndAnOperationKeepAKeyOfAnotherKind(t *testing.T) {
	mlDSA := "z" + base58.Encode(append([]byte("\x91\x24"), bytes.Repeat([]byte{7}, 1952)...))
	doc, err := parseDocument(alice, strings.ReplaceAll(aliceDocument, multikey, mlDSA))
	require.NoError(t, err)
	require.ErrorIs(t, doc.Key.Err(), verify.ErrKeyKind)
	require.Equal(t, doc, parseOperation(gjson.Parse(strings.ReplaceAll(aliceOperation, multikey, mlDSA))))
}

func TestOtherKeysServicesAndFieldsOfADIDChangeNothing(t *testing.T) {
	doc, err := parseDocument(alice, strings.NewReplacer(
		`"verificationMethod":[`, `"new":{"id":1},"verificationMethod":[{"id":"#atproto_next","type":"New","publicKeyJwk":{}},`,
		`"service":[`, `"service":[{"id":"#space","type":["New"],"serviceEndpoint":{}},`,
	).Replace(strings.Join(strings.Fields(aliceDocument), "")))
	require.NoError(t, err)
	require.Equal(t, aliceDoc, doc)
	require.Equal(t, aliceDoc, parseOperation(gjson.Parse(strings.NewReplacer(
		`"verificationMethods":{`, `"new":[1.5],"verificationMethods":{"next":"did:key:zNew",`, `"rotationKeys":[`, `"rotationKeys":["did:key:zNew",`,
	).Replace(aliceOperation))))
}
