package larkfeed

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
)

const (
	// followedSample is how many of the leading accounts are tried. Some may be hidden, or not in the mirror.
	followedSample = 1000
	// Ranking billions of follows takes long. Once the ranking is recountAfter old, so many of its leaders are counted anew.
	recountAfter, recounted = time.Minute, 100
)

type followedAccount struct {
	DID       string `json:"did"`
	Followers int64  `json:"followers"`
}

type followedList struct {
	Accounts []followedAccount `json:"accounts"`
	// AsOf is absent while the ranking is being made.
	AsOf time.Time `json:"asOf,omitzero"`
	// CutShort says that the list is short because none beyond the sample were tried.
	CutShort bool `json:"cutShort,omitempty"`
}

// followed lists the accounts with the most followers. The counts trail by a minute at most, and an account is left out as soon as it is hidden.
func (s service) followed(r *http.Request) (any, error) {
	ctx := r.Context()
	top, err := s.ranked(ctx, atmirror.Ranking{Prefix: []byte{followerTag}, Size: followedSample})
	if err == nil {
		err = s.recount(ctx, top)
	}
	if err != nil {
		return nil, err
	}
	list := followedList{Accounts: []followedAccount{}, AsOf: top.AsOf}
	for leaders := range slices.Chunk(top.Counters, topCount) {
		var reads errgroup.Group
		accounts := make([]followedAccount, len(leaders))
		for i, c := range leaders {
			reads.Go(func() error {
				did := unpackAccount(c.Key)
				repo, err := s.reader.Repo(ctx, did)
				if errors.Is(err, atmirror.ErrUnknownRepo) || errors.Is(err, atmirror.ErrInvalid) {
					return nil
				} else if repo.Active && repo.Loaded && c.Value > 0 {
					accounts[i] = followedAccount{did, c.Value}
				}
				return err
			})
		}
		err = reads.Wait()
		shown := slices.DeleteFunc(accounts, func(a followedAccount) bool { return a.DID == "" })
		if list.Accounts = first(append(list.Accounts, shown...), topCount); err != nil || len(list.Accounts) == topCount {
			break
		}
	}
	list.CutShort = len(list.Accounts) < topCount && len(top.Counters) == followedSample
	return list, err
}

// recount brings the leaders of an old ranking up to date, and into their new order.
func (s service) recount(ctx context.Context, top atmirror.Top) error {
	leaders := first(top.Counters, recounted)
	if len(leaders) == 0 || s.reader.Now().Sub(top.AsOf) < recountAfter {
		return nil
	}
	keys := make([][]byte, len(leaders))
	for i, c := range leaders {
		keys[i] = c.Key
	}
	sums, err := s.reader.Sum(ctx, keys)
	for i, sum := range sums {
		leaders[i].Value = sum
	}
	slices.SortStableFunc(top.Counters, func(a, b atmirror.Counter) int { return cmp.Compare(b.Value, a.Value) })
	return err
}
