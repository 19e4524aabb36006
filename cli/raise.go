package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/larkfeed/atmirror/internal/cluster"
)

type raiseVersionCmd struct{ client }

func (c *raiseVersionCmd) Run(ctx context.Context, out io.Writer) error {
	var raise cluster.Raise
	if err := c.call(ctx, http.MethodPost, "/v1/cluster/raise-version", nil, &raise); err != nil {
		return err
	}
	text := fmt.Sprintf("The cluster's version is raised from %d to %d. This is final: no node can go back to a program without version %[2]d.", raise.From, raise.To)
	if raise.From == raise.To {
		text = fmt.Sprintf("The cluster is at version %d already, the newest that its programs have.", raise.To)
	}
	_, err := fmt.Fprintln(out, text)
	return err
}

// printVersion names the nodes' programs only while they differ.
func printVersion(t *table, s cluster.Status) {
	switch v := s.Version; {
	case v.Required > v.Active:
		t.row(fmt.Sprintf("Version %d, being raised to %d.", v.Active, v.Required))
	case v.Possible > v.Active:
		t.row(fmt.Sprintf("Version %d. Every node can work at %d: `cluster raise-version` goes there, and is final.", v.Active, v.Possible))
	default:
		t.row(fmt.Sprintf("Version %d.", v.Active))
		for _, n := range s.Nodes {
			if n.Versions.Newest > v.Active {
				t.row(fmt.Sprintf("Upgraded: %s can work at version %d, and can still be taken back", n.Name, n.Versions.Newest))
			}
		}
	}
	for _, n := range s.Nodes {
		if n.OldSecret {
			t.row("Old secret: " + n.Name + " still accepts it")
		}
	}
}
