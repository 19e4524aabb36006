package identity

import (
	"context"
	"fmt"
	"time"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/verify"
)

// Labeler looks up the key with which a DID signs labels, and the host that serves them.
func (r *Resolver) Labeler(ctx context.Context, did string) (key verify.Key, host string, _ error) {
	_, text, err := r.resolve(ctx, did, true)
	if err != nil {
		return "", "", err
	}
	m := findEntry(gjson.Get(text, "verificationMethod"), did, "#atproto_label")
	key = orEmpty(verify.ParseKeyEntry(m.Get("type").Str, m.Get("publicKeyMultibase").Str))
	host = hostName(findEntry(gjson.Get(text, "service"), did, "#atproto_labeler").Get("serviceEndpoint").Str)
	if key == "" || host == "" {
		return "", "", fmt.Errorf("%s is no labeler: its document lacks the key #atproto_label or the service #atproto_labeler", did)
	}
	if key.Unsupported() {
		return "", "", fmt.Errorf("the labels of %s cannot be checked: %w", did, key.Err())
	}
	return key, host, nil
}

// FormerLabelKeys returns the keys with which a did:plc once signed labels, and when each was last replaced. Those that a recovery has struck out are not among them.
func (r *Resolver) FormerLabelKeys(ctx context.Context, did string) (map[verify.Key]time.Time, error) {
	ops, err := r.Operations(ctx, did, true)
	replaced := map[verify.Key]time.Time{}
	var last verify.Key
	for _, op := range ops {
		if op.Nullified {
			continue
		}
		key := orEmpty(verify.ParseKey(op.labelKey))
		if last != "" && key != last {
			replaced[last] = op.Made
		}
		last = key
	}
	return replaced, err
}
