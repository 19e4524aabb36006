package apptest

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// encode returns the block of a [Write]'s Record.
func encode(record any) (_ atp.Record, err error) {
	var text []byte
	switch record := record.(type) {
	case nil:
		return nil, nil
	case atmirror.Record:
		return append(atp.Record{}, record...), nil
	case string:
		text = []byte(record)
	default:
		if text, err = json.Marshal(record); err != nil {
			return nil, err
		}
	}
	var fields map[string]any
	in := json.NewDecoder(bytes.NewReader(text))
	in.UseNumber()
	if in.Decode(&fields) != nil || fields == nil || !json.Valid(text) {
		return nil, fmt.Errorf("a record is one JSON object, not %.80q", text)
	}
	value, err := fromJSON(fields)
	return verifytest.Encode(value), err
}

// fromJSON gives numbers, links and bytes the types of the protocol's data model.
func fromJSON(value any) (_ any, err error) {
	switch value := value.(type) {
	case json.Number:
		if strings.ContainsAny(value.String(), ".eE") {
			return value.Float64()
		}
		n, err := value.Int64()
		if err != nil {
			return nil, errors.New("a record's integers have 64 bits, unlike " + value.String())
		}
		return n, nil
	case []any:
		for i := 0; i < len(value) && err == nil; i++ {
			value[i], err = fromJSON(value[i])
		}
	case map[string]any:
		if text, ok := value["$link"].(string); ok && len(value) == 1 {
			cid, err := atp.ParseCID(text)
			return verifytest.Link(cid), err
		} else if text, ok := value["$bytes"].(string); ok && len(value) == 1 {
			return base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
		}
		for key, field := range value {
			if value[key], err = fromJSON(field); err != nil {
				break
			}
		}
	}
	return value, err
}
