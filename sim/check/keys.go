package check

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"

	"github.com/larkfeed/atmirror/sim"
)

var unsupported = regexp.MustCompile(`(?i)not support|unsupported`)

// UnsupportedKeys checks that an operator is told why the accounts with ML-DSA keys stand still:
// by each one's state, and by an alert.
func (f *Final) UnsupportedKeys(ctx context.Context) error {
	for i, repo := range f.Net.Changed() {
		if state := repo.State(); state.Unverifiable != sim.MLDSAKey || state.Status != sim.StatusActive {
			continue
		}
		err := insist(ctx, func(ctx context.Context) error {
			var state json.RawMessage
			var status struct{ Alerts json.RawMessage }
			if err := f.Client.Call(ctx, f.node(i)+"/v1/repos/"+repo.DID(), nil, &state); err != nil {
				return err
			} else if !unsupported.Match(state) {
				return fmt.Errorf("its state is %s", state)
			} else if err := f.Client.Call(ctx, f.node(i)+"/v1/status", nil, &status); err != nil {
				return err
			} else if !unsupported.Match(status.Alerts) {
				return fmt.Errorf("the alerts are %s", status.Alerts)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s has an ML-DSA key, and nothing says that it is not supported: %w", describe(repo), err)
		}
	}
	return nil
}
