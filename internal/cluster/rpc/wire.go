package rpc

import (
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// Peers are authenticated and messages are bounded in bytes by the transport,
// so the decoder's element limits are lifted. Strings may hold raw keys.
var (
	encoder = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	decoder = must(cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

// Encode returns a value as it travels between nodes. It panics for a type that CBOR cannot hold.
func Encode(v any) []byte { return must(encoder.Marshal(v)) }

// Decode undoes Encode.
func Decode(data []byte, v any) error { return decoder.Unmarshal(data, v) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// failure is a handler's error on its way to another node.
type failure struct {
	Text      string   `cbor:"1,keyasint"`
	Retry     bool     `cbor:"2,keyasint,omitempty"`
	Leader    NodeID   `cbor:"3,keyasint,omitempty"` // with Retry: whom to ask instead, if known
	Sentinels []string `cbor:"4,keyasint,omitempty"` // the texts of the kept errors that it wraps
	Detail    string   `cbor:"5,keyasint,omitempty"`

	wraps []error
}

func (f *failure) Error() string   { return f.Text }
func (f *failure) Unwrap() []error { return f.wraps }

// IsRetry reports whether a stream ended with an error for which a call would have been routed again.
func IsRetry(err error) bool {
	f, ok := errors.AsType[*failure](err)
	return ok && f.Retry
}

// Detail is a value that an error wraps for its receiver to act on.
// errors.As still finds it on another node.
type Detail string

func (d Detail) Error() string { return string(d) }

// KeepErrors names sentinel errors that errors.Is still matches after they
// have crossed to another node. Call it before the node starts.
func (c *Endpoint) KeepErrors(sentinels ...error) {
	for _, err := range sentinels {
		c.sentinels[err.Error()] = err
	}
}

func (c *Endpoint) pack(err error) *failure {
	if err == nil {
		return nil
	}
	if f, ok := errors.AsType[*failure](err); ok && f.Retry {
		return f
	}
	detail, _ := errors.AsType[Detail](err)
	f := &failure{Text: err.Error(), Detail: string(detail)}
	for text, sentinel := range c.sentinels {
		if errors.Is(err, sentinel) {
			f.Sentinels = append(f.Sentinels, text)
		}
	}
	return f
}

func (c *Endpoint) unpack(f *failure) error {
	if f == nil {
		return nil
	}
	if f.Detail != "" {
		f.wraps = append(f.wraps, Detail(f.Detail))
	}
	for _, text := range f.Sentinels {
		if sentinel := c.sentinels[text]; sentinel != nil {
			f.wraps = append(f.wraps, sentinel)
		}
	}
	return f
}
