package pace

import (
	"context"
	"time"
)

const (
	// stepCommits take about a millisecond to check and apply.
	stepCommits = 6
	// Commits that are late already go ahead of live ones at this rate, about a tenth of a core, after a burst of rushBurst.
	rushRate, rushBurst = 512, 2048
)

// MayRush reports whether some commits that are late already may be applied at once. If not, use [Pacer.CatchUp].
func (p *Pacer) MayRush(commits int) bool { return p.rush.AllowN(time.Now(), commits) }

// CatchUp waits until the share has room for some commits that are late already.
func (p *Pacer) CatchUp(ctx context.Context, commits int) error {
	// Callers that took turns at the steps would all come to begin at once.
	release, err := hold(ctx, p.catchUps, 1)
	if err != nil {
		return err
	}
	defer release()
	for ; commits > 0 && err == nil; commits -= stepCommits {
		err = p.spend(ctx, p.cpu, stepTime*time.Duration(min(commits, stepCommits))/stepCommits, func() {})
	}
	return err
}
