package hosts

import "slices"

// KnownHost reports whether the operator says that a source of the stream is only a host. A host has no say
// over an account that has left it, while a relay's takedown holds wherever the account lives. Nothing
// that a source does can show which it is, and anybody can name a relay as their host for a moment.
func (s *Service) KnownHost(source string) bool { return slices.Contains(s.cfg.AreHosts, source) }

// checkKind warns once if a source's list of hosts does not fit what the operator says it is.
func (r *relay) checkKind(listsOthers bool) {
	s := r.o.s
	if r.kindChecked.Swap(true) || listsOthers != s.KnownHost(r.name) {
		return
	}
	if listsOthers {
		s.log.Warn("this source lists other hosts, as a relay does; if it is one, take it out of --relay-is-host, or accounts can escape its takedowns", "relay", r.name)
	} else {
		s.log.Warn("this source lists no other hosts; if it is only a host, name it with --relay-is-host, or its takedowns will hide accounts that have left it", "relay", r.name)
	}
}
