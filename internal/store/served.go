package store

import "github.com/larkfeed/atmirror/internal/store/internal/kv"

// Readers of an app's log get no item of a purged or hidden repo.

// Recent returns about size bytes of an app's items after any position.
func (v View) Recent(app uint32, from uint64, size int) (items [][]byte, err error) {
	page, err := v.ReadLog(app, from, size, false)
	owners := itemOwners{}
	for _, item := range page {
		if owner, err := owners.of(v, item); err != nil {
			return nil, err
		} else if owner.served {
			items = append(items, item.Data)
		}
	}
	return items, err
}

// Tail is what a reader who follows a log gets of some items.
type Tail struct {
	// Omitted names the repos whose items are left out, all before any of their Items. "" is one that is no longer known.
	Omitted []string
	After   uint64 // the position before Items
	Items   []LogItem
}

// TailOf takes the items that were read after a position, as far as it can tell of them in that order.
//
// A reader forgets an omitted repo. So a withdrawal is omitted even after the repo's return, or it would be
// taken off twice.
func (v View) TailOf(all []LogItem, from uint64) (Tail, error) {
	t, owners := Tail{After: from}, itemOwners{}
	given, omitted := map[uint32]bool{}, map[uint32]bool{}
	for _, item := range all {
		owner, err := owners.of(v, item)
		if err != nil {
			return Tail{}, err
		} else if item.start > from { // The items between have been erased.
			t.Omitted = append(t.Omitted, "")
		}
		switch from = item.End; {
		case owner.served && !item.withdraws:
			t.Items, given[item.repo] = append(t.Items, item), true
		case given[item.repo]:
			return t, nil
		case !omitted[item.repo] || item.namesPurged:
			t.Omitted, omitted[item.repo] = append(t.Omitted, owner.did), true
		}
		if len(t.Items) == 0 {
			t.After = item.End
		}
	}
	return t, nil
}

type itemOwner struct {
	did    string
	served bool
}

// itemOwners remembers the owners that have been looked up.
type itemOwners map[uint32]itemOwner

func (known itemOwners) of(v View, item LogItem) (owner itemOwner, err error) {
	if item.namesPurged {
		return itemOwner{did: string(item.Data)}, nil
	}
	owner, ok := known[item.repo]
	if ok {
		return owner, nil
	}
	if item.repo == 0 { // Items of format 1 name no repo.
		var retired map[uint32]bool
		retired, err = v.Retired()
		owner.served = len(retired) == 0
	} else if owner.did, owner.served, err = v.Owner(item.repo); owner.did == "" && err == nil {
		var purged []byte
		purged, err = v.copyOf(v.Shard.Key(kv.TagRetired).U64(uint64(item.repo)))
		owner.did = string(purged)
	}
	known[item.repo] = owner
	return owner, err
}
