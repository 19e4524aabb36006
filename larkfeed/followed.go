package larkfeed

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
)

// followedSample is how many of the leading accounts are tried. Some may be hidden, or not in the mirror.
const followedSample = 1000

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

// followed lists the accounts with the most followers. The counts trail, but an account is left out as soon as it is hidden.
func (s service) followed(r *http.Request) (any, error) {
	ctx := r.Context()
	top, err := s.ranked(ctx, atmirror.Ranking{Prefix: []byte{followerTag}, Size: followedSample})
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
				} else if repo.Active && repo.Loaded {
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
