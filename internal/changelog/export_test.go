package changelog

// SetEveryLoad leaves Tap's consumer as an earlier release's resume did.
func (cs *Consumers) SetEveryLoad(u Update, name string, to bool) {
	cs.byName[name].EveryLoad = to
	u.PutConsumer(cs.byName[name].Consumer)
}
