package replica

import "errors"

// CheckFiles reads the small files that the next start needs.
func (h *Host) CheckFiles() error {
	id, err := readIdentity(h.cfg)
	if err == nil && id != (identity{Format: formatVersion, Node: h.id, Cluster: h.ClusterID()}) { // It has no checksum.
		err = damaged(h.cfg, identityFile)
	}
	_, pinsErr := new(pinFile).load(h.cfg)
	return errors.Join(err, pinsErr)
}
