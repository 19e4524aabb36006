package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
)

// The cluster that keeps a schedule in an archive writes a heartbeat there. A restored cluster notes the heartbeat that
// it finds. If that stays, it is the successor. If another ever follows, it is a copy, also after the original has stopped.
const (
	heartbeatKey = "heartbeat" + jsonSuffix
	restoredDir  = "restored/"
	// missedHeartbeats show that a cluster has stopped.
	missedHeartbeats = 4
	// surelyStopped is an age of a heartbeat that no clock explains: S3 refuses those that are 15 minutes off.
	surelyStopped = time.Hour
)

// ErrUndecided means that a restored cluster does not know yet whether it may write.
var ErrUndecided = errors.New("this restored cluster waits up to a minute, to see that the one before it has stopped")

type heartbeat struct {
	At    time.Time     `json:"at"`
	Every time.Duration `json:"every"`
}

// firstLook is the heartbeat that a restored cluster found, and when, by its own clock.
type firstLook struct {
	Heartbeat time.Time `json:"heartbeat"`
	At        time.Time `json:"at"`
}

// Heartbeat claims the archive, and says that the cluster runs, and how often it will say so.
func (a *Archive) Heartbeat(ctx context.Context, c Cluster) error {
	if err := a.Claim(ctx, c); err != nil {
		return err
	}
	return a.putJSON(ctx, heartbeatKey, heartbeat{time.Now().UTC(), c.HeartbeatEvery})
}

// Claim succeeds if a cluster may write: the archive is new, or is its own, or was that of an earlier cluster of its mirror, which has stopped.
func (a *Archive) Claim(ctx context.Context, c Cluster) error {
	keys, err := a.claims(ctx, c)
	switch last := slices.Max(append(keys, "")); {
	case err != nil || last == c.key():
		return err
	case last > c.key():
		return fmt.Errorf("%s has been taken over by a cluster that was restored later; if that is only a copy, run `backup --take-over %[1]s` on this one", a.Address)
	case last != "":
		if err := a.checkStopped(ctx, last, c); err != nil {
			return err
		}
	}
	return a.putClaim(ctx, c)
}

// TakeOver gives the archive to a cluster, whatever the others of its mirror do.
func (a *Archive) TakeOver(ctx context.Context, c Cluster) error {
	keys, err := a.claims(ctx, c)
	if err != nil {
		return err
	}
	later, claimed := slices.BinarySearch(keys, c.key())
	if claimed {
		later++
	} else if err := a.putClaim(ctx, c); err != nil {
		return err
	}
	for _, key := range keys[later:] { // No heartbeat matches, so they count as copies.
		if err := a.putJSON(ctx, restoredDir+key[len(clustersDir):], firstLook{}); err != nil {
			return err
		} else if err := a.Delete(ctx, listedKey(key)); err != nil {
			return err
		}
	}
	return a.Delete(ctx, keys[later:]...)
}

// claims returns the keys of the clusters that have written, which must be of c's mirror.
func (a *Archive) claims(ctx context.Context, c Cluster) ([]string, error) {
	keys, err := bucket.Keys(ctx, a, clustersDir)
	if len(keys) > 0 && !namesAny(keys, c.ID, c.RestoredFrom, c.Origin) {
		return nil, fmt.Errorf("%s holds the backups of another mirror: give this one a folder of its own", a.Address)
	}
	return keys, err
}

func (a *Archive) putClaim(ctx context.Context, c Cluster) error {
	c.Since = time.Now().UTC()
	return a.putJSON(ctx, c.key(), c)
}

// lastHeartbeat takes the holder's claim for its first.
func (a *Archive) lastHeartbeat(ctx context.Context, holderKey string) (last heartbeat, err error) {
	if err = a.getJSON(ctx, heartbeatKey, &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return last, err
	}
	var holder Cluster
	if err = a.getJSON(ctx, holderKey, &holder); holder.Since.After(last.At) {
		last = heartbeat{holder.Since, holder.HeartbeatEvery}
	} else if errors.Is(err, ErrDamaged) && !last.At.IsZero() {
		err = nil
	}
	return last, err
}

// checkStopped succeeds if no cluster has kept a schedule in the archive since c first looked.
func (a *Archive) checkStopped(ctx context.Context, holderKey string, c Cluster) error {
	last, err := a.lastHeartbeat(ctx, holderKey)
	if err != nil {
		return err
	}
	key, first := restoredDir+c.key()[len(clustersDir):], firstLook{last.At, time.Now().UTC()}
	err = a.getJSON(ctx, key, &first)
	if errors.Is(err, fs.ErrNotExist) {
		err = a.putJSON(ctx, key, first)
	}
	switch {
	case err != nil:
		return err
	case !first.Heartbeat.Equal(last.At):
		return fmt.Errorf("%s belongs to a cluster that went on after this one was restored: give a copy a folder of its own, or none; "+
			"if this one is to replace it, run `backup --take-over %[1]s`", a.Address)
	case time.Since(first.At).Abs() < missedHeartbeats*last.Every && time.Since(last.At) < surelyStopped:
		return ErrUndecided
	}
	return nil
}
