package cluster

import "errors"

// CheckFiles reads the small files beside the store that the next start needs.
func (c *Cluster) CheckFiles() error {
	_, missing := c.cfg.FS.Stat(c.cfg.FS.PathJoin(c.cfg.Dir, nodeFileName))
	_, err := readNodeFile(c.cfg.FS, c.cfg.Dir)
	return errors.Join(missing, err, c.host.CheckFiles())
}
