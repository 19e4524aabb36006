package store

import "github.com/larkfeed/atmirror/internal/store/internal/kv"

const AtTakeover, FoldRows = atTakeover, foldRows

func NewLogItem(start, end uint64, repo uint32) LogItem {
	return LogItem{start: start, End: end, repo: repo}
}

func (i *LogItem) SetStart(at uint64) { i.start = at }

func (f *Fold) Rows() []kv.Row { return f.rows }
