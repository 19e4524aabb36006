package apps

// WarnOfDroppedKeys tells of a returning account that had private keys in an app which has not asked for them.
func (r *Registry) WarnOfDroppedKeys(a *Version, did string) {
	r.config.Logger.Warn("a deleted account has returned without the app's private keys; to have them back, set KeepPrivateKeys", "app", a.name, "did", did)
}
