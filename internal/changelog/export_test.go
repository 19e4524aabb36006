package changelog

// ClearEveryLoad leaves a consumer as a resume before version 6 did.
func (cs *Consumers) ClearEveryLoad(u Update, name string) {
	cs.byName[name].EveryLoad = false
	u.PutConsumer(cs.byName[name].Consumer)
}
