package httpjson

import (
	"context"
	"net/http"

	"github.com/larkfeed/atmirror/internal/atp"
)

// CheckDID returns a [BadRequest] unless did has the form of a DID.
func CheckDID(did string) error {
	if !atp.ValidDID(did) {
		return BadRequest("%.80q is not a DID, like did:plc:ewvi7nxzyoun6zhxrhs64oiz; this route takes no handle", did)
	}
	return nil
}

// WithDID answers a route that has {did} in its pattern.
func WithDID(fn func(ctx context.Context, did string) (any, error)) Handler {
	return func(r *http.Request) (any, error) {
		did := r.PathValue("did")
		if err := CheckDID(did); err != nil {
			return nil, err
		}
		return fn(r.Context(), did)
	}
}
