package atmirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/labels"
)

// mostLabelers bounds [Config.Labelers]. Each is a connection, and a small write to every shard each ten seconds.
const mostLabelers = 20

// Label is what a moderation service says of an account or a record. Its signature has been verified.
type Label struct {
	// Labeler is the service's DID.
	Labeler string
	// Value is like "spam" or "!hide".
	Value string
	// CID, if set, is the one version of the record that the label is about.
	CID string
	// Expires is zero for a label that lasts.
	Created, Expires time.Time
}

// Labels returns the labels that hold now, by subject: an account's DID, or a record's at:// URI. An account's labels are not
// repeated for its records, so ask for both. It fails until the history of each of [Config.Labelers] has been read.
// With no labeler, it returns nothing at once.
func (e *Engine) Labels(ctx context.Context, subjects []string) (map[string][]Label, error) {
	found, q := map[string][]Label{}, labels.Query{Limit: 1000}
	for more := len(e.node.Labelers()) > 0; more; more = q.After != "" {
		q.Starts = convert(subjects, labels.Exactly)
		page, err := e.node.FindLabels(ctx, q)
		if err != nil {
			return nil, err
		}
		for _, l := range page.Labels {
			found[l.URI] = append(found[l.URI], Label{l.Src, l.Val, l.Version(), l.Created(), l.Expires()})
		}
		q.After = page.End
	}
	return found, nil
}

func checkLabelers(dids []string) (err error) {
	if len(dids) > mostLabelers {
		return fmt.Errorf("a node can follow %d labelers, not %d", mostLabelers, len(dids))
	}
	for _, did := range dids {
		if typo := atp.CheckDID(did); typo != nil {
			err = errors.Join(err, fmt.Errorf("labeler: %w", typo))
		}
	}
	return err
}
