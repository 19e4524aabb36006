package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With a port for each host's number, 30,000 hosts would reach into those of outgoing connections.
func TestARemoteRelaysHostsTakeConsecutivePorts(t *testing.T) {
	cfg := small()
	cfg.Hosts, cfg.BasePort = []HostGroup{{Count: 6}}, 5000
	cfg.RemoteRelays, cfg.Relay.Parts, cfg.RemoteHosts = []string{"http://127.0.0.2:4001", "http://127.0.0.3:4001"}, 2, true
	n, err := newNetwork(cfg)
	require.NoError(t, err)
	n.only = n.relays[1]
	var ports []int
	for _, s := range n.hostServers() {
		ports = append(ports, n.port(s.place))
	}
	require.Equal(t, []int{5003, 5004, 5005}, ports)
}
