package shard

import (
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

// loadConsumers also sorts those of format 1 out of the shard's apps.
func (l *Leader) loadConsumers() (apps []store.App, old []changelog.Format1Consumer, err error) {
	rows, err := l.view.Apps()
	if err != nil {
		return nil, nil, err
	}
	for _, row := range rows {
		if !row.Consumer {
			apps = append(apps, row)
			continue
		}
		head, err := l.view.LogHead(row)
		if err != nil {
			return nil, nil, err
		}
		old = append(old, changelog.Format1Consumer{App: row, Head: head})
	}
	l.consumers, err = changelog.LoadConsumers(l.view, l.env.Era(l.ID()))
	return apps, old, err
}
