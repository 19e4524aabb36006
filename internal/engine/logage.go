package engine

import "time"

// LogAge is how long this node was told to keep the change log, or 0 for the default.
func (n *Node) LogAge() time.Duration { return n.cfg.LogLimits.Age }
