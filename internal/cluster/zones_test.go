package cluster

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inZones founds a cluster with a node for each letter, which names its zone. A dash is no zone.
func inZones(t *testing.T, letters string, shards, replicas int) *model {
	return foundModel(t, 1, zonesOf(letters), len(letters), shards, replicas)
}

func zonesOf(letters string) zoning {
	z := zoning{}
	for i, letter := range letters {
		z[NodeID(i+1)] = strings.Trim(string(letter), "-")
	}
	return z
}

// requireSpread compares the most voters that a group has in one zone with the least that the live nodes allow.
func (m *model) requireSpread() {
	m.t.Helper()
	sizes := func(ids []NodeID) map[string]int {
		n := map[string]int{}
		for _, id := range ids {
			if zone := m.zones[id]; zone != "" {
				n[zone]++
			} else {
				n[id.String()]++
			}
		}
		return n
	}
	var usable []NodeID
	for _, n := range m.layout.Nodes {
		if !n.Draining && !m.down[n.ID] {
			usable = append(usable, n.ID)
		}
	}
	for _, g := range m.groups {
		least := 0
		for room := 0; room < len(g.Voters) && least < len(g.Voters); {
			least, room = least+1, 0
			for _, size := range sizes(usable) {
				room += min(size, least)
			}
		}
		for zone, n := range sizes(g.Voters) {
			require.LessOrEqual(m.t, n, least, "slot %d, zone %s: %v of %v", g.Slot, zone, g.Voters, m.zones)
		}
	}
}

func (m *model) setZone(zone string, down bool) {
	for id := range m.zones {
		if m.zones[id] == zone {
			m.down[id] = down
		}
	}
}

func (m *model) joinIn(zone, addr string) {
	m.join(addr)
	m.zones[m.nextID] = zone
}

var zoneShapes = []string{"abc", "aabbcc", "abcabcabc", "aabc", "aaaabbc", "aabb", "aaab", "aaaa", "aa--", "aab-cc", "aabbccdd", "aaaabbbbcccc"}

func TestZonesAreSpreadAtFoundingOrOnceTheyAreGiven(t *testing.T) {
	for _, letters := range zoneShapes {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(letters, replicas), func(t *testing.T) {
				m := inZones(t, letters, 64, replicas)
				m.requireSpread()
				require.True(t, m.settle().Balanced)
				require.LessOrEqual(t, m.copied, 1, "dealing shards out one by one can end a copy short of even")

				m = newModel(t, 1, len(letters), 64, replicas)
				for id := range NodeID(len(letters)) {
					m.zones[id+1] = zonesOf(letters)[id+1]
					m.round()
				}
				require.True(t, m.settle().Balanced)
				m.requireSpread()
			})
		}
	}
}

func TestStatusSaysWhatAZonesLossWouldStop(t *testing.T) {
	for _, z := range inZones(t, "aabbcc", 12, 3).picture().status().Zones {
		require.Equal(t, ZoneStatus{Name: z.Name, Nodes: 2, Up: 2}, z)
	}
	require.Equal(t, []ZoneStatus{{Name: "a", Nodes: 3, Up: 3, Stops: 12, StopsMembership: true}, {Name: "b", Nodes: 1, Up: 1}},
		inZones(t, "aaab", 12, 3).picture().status().Zones)
	require.Equal(t, 12, inZones(t, "aaa", 12, 3).picture().status().Zones[0].Destroys)
}

func TestAZonesOutageRebuildsNothingAndItsReturnRestoresTheSpread(t *testing.T) {
	for _, letters := range []string{"aabbcc", "aaabbbccc", "aabbc", "aabbccdd"} {
		for _, replicas := range []int{3, 5} {
			for _, comeback := range []string{"whole", "empty", "elsewhere", "never"} {
				t.Run(fmt.Sprint(letters, replicas, comeback), func(t *testing.T) {
					m := inZones(t, letters, 16, replicas)
					m.setZone("c", true)
					require.Contains(t, m.settle().Problems, "zone c is out, and its copies are not rebuilt elsewhere: if it will not return, remove its nodes")
					require.Zero(t, m.copied)
					for _, n := range slices.Clone(m.layout.Nodes) {
						switch {
						case n.Zone != "c":
						case comeback == "whole":
							m.down[n.ID] = false
						case comeback == "empty":
							m.joinIn("c", n.Addr)
						case comeback == "elsewhere":
							m.joinIn("c", "")
						default:
							m.apply(change{Kind: changeRemove, Node: n.ID})
							m.settle()
							m.round()
							require.Nil(t, m.layout.member(n.ID), "one removal must not wait for the next")
						}
					}
					m.round()
					m.settle()
					m.requireSpread()
					for _, g := range m.groups[:16] {
						require.Equal(t, min(replicas, len(m.picture().reports)), m.good(g))
					}
				})
			}
		}
	}
}

func TestTheLastNodeOfAZoneGetsTimeToFollowTheFirst(t *testing.T) {
	m := inZones(t, "aabbcc", 4, 3)
	ctl, now := &controller{c: New(Config{Logger: slog.New(slog.DiscardHandler)}), nodes: map[NodeID]*history{}}, time.Now()
	founded := m.layout.clone().Place
	pass := func(d time.Duration) {
		for end := now.Add(d); now.Before(end); now = now.Add(10 * time.Second) {
			p := m.picture()
			ctl.record(p, now)
			ctl.revise(m.layout, p, now)
		}
	}
	m.setZone("c", true)
	pass(time.Hour)
	m.down[5] = false
	clear(ctl.nodes) // Another node is the controller now.
	pass(DefaultDeadAfter - time.Minute)
	require.Equal(t, founded, m.layout.Place)
	pass(2 * time.Minute)
	require.NotContains(t, slices.Concat(m.layout.Place...), NodeID(6))
}

func TestADeadNodesCopiesStayInItsZoneWhileThatHasRoom(t *testing.T) {
	m := inZones(t, "aabbcc", 16, 3)
	m.room = map[NodeID]int{5: 13}
	m.down[6] = true
	s := m.settle()
	require.Equal(t, 12, s.Nodes[4].Replicas)
	require.Zero(t, m.refills)
	require.Equal(t, []string{"4 of 16 shards have too many copies in one zone, since no disk in another has room"}, s.Problems)
	m.joinIn("c", "")
	m.settle()
	m.requireSpread()
}

func TestAnyHistoryEndsSpreadOverTheZones(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			zones := zoning{}
			for id := range NodeID(20) {
				zones[id] = []string{"a", "b", "c", "", "d"}[rng.IntN(2+int(seed%4))]
			}
			m := foundModel(t, seed, zones, 1+rng.IntN(9), 1+rng.IntN(32), []int{2, 3, 3, 3, 5}[rng.IntN(5)])
			m.live(rng)
			m.settle()
			if !slices.ContainsFunc(m.layout.Nodes, func(n member) bool { return n.Expected }) {
				m.requireSpread()
			}
		})
	}
}
