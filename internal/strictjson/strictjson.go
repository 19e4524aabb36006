// Package strictjson decodes a request so that no part of it is passed over.
package strictjson

import (
	"io"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// Read decodes as encoding/json does. But it refuses a field that v lacks or that is given twice, and anything after the value.
func Read(r io.Reader, v any) error {
	return jsonv2.UnmarshalRead(r, v, jsonv1.DefaultOptionsV1(), jsonv2.RejectUnknownMembers(true), jsontext.AllowDuplicateNames(false))
}
