package shard

import (
	"github.com/larkfeed/atmirror/internal/store"
)

// scopeFor returns what a shard mirrors under this node. Only a setting that says so widens it.
func (e *Env) scopeFor(recorded store.Scope) store.Scope {
	if e.Chosen || recorded == store.ChosenRepos && !e.WholeNetwork {
		return store.ChosenRepos
	}
	return store.WholeNetwork
}

// Chosen reports whether the shard holds only repos that the operator added.
func (l *Leader) Chosen() bool { return l.scope == store.ChosenRepos }
