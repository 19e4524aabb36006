package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
)

const (
	reservedDir  = "reserved/"
	reserveTries = 16
)

// Reserve returns an ID from some on that no other caller gets. Each writes its wish, and gives the ID up if it then sees another's.
func (a *Archive) Reserve(ctx context.Context, least ID) (ID, error) {
	for range reserveTries {
		id := IDAt(least.Time().Add(mathrand.N(time.Second)))
		prefix := reservedDir + string(id) + "."
		own := prefix + rand.Text()
		if err := a.putJSON(ctx, own, id); err != nil {
			return "", err
		}
		wishes, err := bucket.KeysWith(ctx, a, prefix, own)
		if err != nil {
			return "", err
		} else if begun, err := a.Begun(ctx); err != nil || len(wishes) == 1 && begun.ID != id {
			return id, err
		}
	}
	return "", fmt.Errorf("too many others are writing to %s", a.Address)
}

// forgetReservations deletes those from before a time.
func (a *Archive) forgetReservations(ctx context.Context, before time.Time) error {
	keys, err := bucket.Keys(ctx, a, reservedDir)
	if err != nil {
		return err
	}
	return a.Delete(ctx, slices.DeleteFunc(keys, func(key string) bool { return idOfDir(key).Time().IsZero() || idOfDir(key) >= IDAt(before) })...)
}
