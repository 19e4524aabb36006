// Package atp holds the value types of AT Protocol that every other package shares:
// identifiers, revisions, records and operations.
//
// CID and Rev are plain comparable values, so they serve as map keys and cost no allocation.
// A Record stays in its wire form for life: its CID is the hash of those exact bytes, and
// real records are not always ones that a decoder would accept or an encoder reproduce.
package atp
