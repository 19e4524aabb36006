// Package identity finds a DID's signing key and host: one DID at a time from
// the PLC directory or a did:web site, or all of them from the directory's
// export. It stores nothing.
//
// The hard part is keeping answers apart from failures. A proxy's 404 is not a
// missing DID, an answer requested before an #identity event is not an answer
// to it, and an empty export does not show that we have seen everything.
package identity

import (
	"encoding/json"
	"errors"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/verify"
)

const pdsType = "AtprotoPersonalDataServer"

// Doc is what a mirror needs of a DID document. A key, host or handle that is
// absent or unusable is empty. A key of another kind is kept, though it verifies nothing.
type Doc struct {
	Key    verify.Key
	Host   string // in the form of hosts.Name
	Handle string // as claimed; nobody has checked that it points back
	Gone   bool   // the DID is tombstoned
}

// parseDocument reads a DID document. It uses gjson, as does the export, because
// strangers write these: names must match in case, and a field of the wrong
// type must spoil only itself.
func parseDocument(did, text string) (Doc, error) {
	root := gjson.Parse(text)
	if !validJSON(text) || !root.IsObject() {
		return Doc{}, errors.New("the reply is not a JSON object")
	}
	if root.Get("id").Str != did {
		return Doc{}, errors.New("the document is about another DID")
	}
	doc := Doc{Handle: firstHandle(root.Get("alsoKnownAs"))}
	if m := findEntry(root.Get("verificationMethod"), did, "#atproto"); m.Get("controller").Str == did {
		doc.Key = orEmpty(verify.ParseKeyEntry(m.Get("type").Str, m.Get("publicKeyMultibase").Str))
	}
	if s := findEntry(root.Get("service"), did, "#atproto_pds"); s.Get("type").Str == pdsType {
		doc.Host = hostName(s.Get("serviceEndpoint").Str)
	}
	return doc, nil
}

// parseOperation returns the state after a PLC operation. One of an unknown
// type gives an empty Doc, so that the earlier key is not trusted past it.
func parseOperation(op gjson.Result) Doc {
	var kind, key, legacyKey, legacyHost, legacyHandle string
	var service, aliases gjson.Result
	op.ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "type":
			kind = value.Str
		case "verificationMethods":
			key = value.Get("atproto").Str
		case "services":
			service = value.Get("atproto_pds")
		case "alsoKnownAs":
			aliases = value
		case "signingKey":
			legacyKey = value.Str
		case "service":
			legacyHost = value.Str
		case "handle":
			legacyHandle = value.Str
		}
		return true
	})
	switch kind {
	case "plc_operation":
		doc := Doc{Key: orEmpty(verify.ParseKey(key)), Handle: firstHandle(aliases)}
		if service.Get("type").Str == pdsType {
			doc.Host = hostName(service.Get("endpoint").Str)
		}
		return doc
	case "create":
		if !strings.Contains(legacyHost, "://") {
			legacyHost = "https://" + legacyHost
		}
		return Doc{
			Key:    orEmpty(verify.ParseKey(legacyKey)),
			Host:   hostName(legacyHost),
			Handle: handle(strings.TrimPrefix(legacyHandle, "at://")),
		}
	}
	return Doc{Gone: kind == "plc_tombstone"}
}

// validJSON gives only a short text to gjson, whose check is the quicker but
// recurses without bound.
func validJSON(text string) bool {
	if len(text) <= 8<<10 {
		return gjson.Valid(text)
	}
	return json.Valid([]byte(text))
}

func findEntry(list gjson.Result, did, fragment string) (found gjson.Result) {
	if list.IsArray() {
		list.ForEach(func(_, e gjson.Result) bool {
			if strings.TrimPrefix(e.Get("id").Str, did) == fragment {
				found = e
			}
			return !found.Exists()
		})
	}
	return found
}

func firstHandle(aliases gjson.Result) (found string) {
	if aliases.IsArray() {
		aliases.ForEach(func(_, alias gjson.Result) bool {
			if name, ok := strings.CutPrefix(alias.Str, "at://"); ok {
				found = handle(name)
			}
			return found == ""
		})
	}
	return found
}

// handle and hostName return copies, which do not keep a whole page alive.
func handle(name string) string {
	if !atp.ValidHandle(name) {
		return ""
	}
	return strings.Clone(strings.ToLower(name))
}

func hostName(endpoint string) string {
	if !strings.Contains(endpoint, "://") {
		return ""
	}
	return strings.Clone(orEmpty(hosts.Name(endpoint)))
}

func orEmpty[T ~string](value T, err error) T {
	if err != nil {
		return ""
	}
	return value
}
