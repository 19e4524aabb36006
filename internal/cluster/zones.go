package cluster

// A zone is a set of nodes that may fail together. A node without one counts as a zone by itself.
// Every choice of a node for a replica goes first by how many of the group's other replicas share
// its zone, and then by load. That one rule covers any number of zones, of any sizes.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
)

var zoneName = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

func checkZone(name string) error {
	if !zoneName.MatchString(name) {
		return fmt.Errorf("--zone: %q is not a name of up to 63 letters, digits, dots, dashes and underscores, such as us-east-1a", name)
	}
	return nil
}

func (c *Cluster) sameZone(node uint64) bool {
	m := c.view.Load().member(NodeID(node))
	return m != nil && m.Zone != "" && m.Zone == c.cfg.Zone
}

// zoning gives each node's zone.
type zoning map[NodeID]string

func (l *layout) zoning() zoning {
	z := zoning{}
	for _, m := range l.Nodes {
		if m.Zone != "" {
			z[m.ID] = m.Zone
		}
	}
	return z
}

// neighbours counts the other nodes of place that are in a node's zone, but for the one that is leaving.
func (z zoning) neighbours(id NodeID, place []NodeID, leaving NodeID) (n int) {
	if zone := z[id]; zone != "" {
		for _, other := range place {
			if other != id && other != leaving && z[other] == zone {
				n++
			}
		}
	}
	return n
}

// foundingInZones deals the groups out one by one, each with its first leader first.
func (l *layout) foundingInZones() (places [][]NodeID) {
	load, leads := map[NodeID]int{}, map[NodeID]int{}
	for slot := range l.Shards + 1 {
		free := l.ring(slot)
		var place []NodeID
		for range l.copies(slot, len(l.Founders)) {
			best := slices.MinFunc(free, func(a, b NodeID) int {
				return cmp.Or(l.FoundedIn.neighbours(a, place, 0)-l.FoundedIn.neighbours(b, place, 0), load[a]-load[b])
			})
			place, free = append(place, best), without(free, best)
			load[best]++
		}
		leader := slices.MinFunc(place, func(a, b NodeID) int { return cmp.Or(leads[a]-leads[b], load[a]-load[b]) })
		leads[leader]++
		places = append(places, append([]NodeID{leader}, without(place, leader)...))
	}
	return places
}

func without(ids []NodeID, id NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(other NodeID) bool { return other == id })
}

// spread moves one replica to a zone that has fewer of its group. One that is still on its way
// changes course at once, since nodes are given their zones one by one and a copy can take hours.
func (pl *planner) spread(slot int) {
	for _, from := range pl.fullestFirst(slot) {
		crowd := pl.zones.neighbours(from, pl.place[slot], 0)
		arriving := pl.up(from) && !slices.Contains(pl.groups[slot].Voters, from)
		if crowd == 0 || !arriving && !pl.calm(slot, 0) {
			continue
		}
		if to := pl.candidate(slot, from, false); to != 0 && pl.zones.neighbours(to, pl.place[slot], from) < crowd {
			pl.move(slot, from, to)
			return
		}
	}
}

// zoneOut reports whether a member's silence is that of its whole zone. A zone of one node is just
// a node, if its copies can be rebuilt with no two in one zone.
func (p *picture) zoneOut(m member) bool {
	if m.Zone == "" || p.reports[m.ID] != nil {
		return false
	}
	size, others := 0, map[string]bool{}
	for _, other := range p.Nodes {
		switch answered := p.reports[other.ID] != nil; {
		case other.Zone == m.Zone && answered:
			return false
		case other.Zone == m.Zone:
			size++
		case answered && !other.Draining:
			others[cmp.Or(other.Zone, other.ID.String())] = true
		}
	}
	return size > 1 || len(others) < p.Replicas
}

// ZoneStatus says what the loss of a zone would do now, on top of the nodes that are down already.
type ZoneStatus struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	Up    int    `json:"up"`
	// Stops counts the working shards that would have no majority, and Destroys those of them that have no live copy elsewhere.
	Stops    int `json:"stops"`
	Destroys int `json:"destroys"`
	// StopsMembership is set if no node could join then, and no replica move.
	StopsMembership bool `json:"stopsMembership"`
}

func (p *picture) zoneStatuses() (all []ZoneStatus) {
	zones := p.zoning()
	for _, m := range p.Nodes {
		if m.Zone != "" && !slices.ContainsFunc(all, func(z ZoneStatus) bool { return z.Name == m.Zone }) {
			all = append(all, p.zoneStatus(m.Zone, zones))
		}
	}
	slices.SortFunc(all, func(a, b ZoneStatus) int { return cmp.Compare(a.Name, b.Name) })
	return all
}

func (p *picture) zoneStatus(name string, zones zoning) ZoneStatus {
	z := ZoneStatus{Name: name}
	for id, zone := range zones {
		if zone == name {
			if z.Nodes++; p.reports[id] != nil {
				z.Up++
			}
		}
	}
	for slot, g := range p.groups {
		if g == nil {
			continue
		}
		left := len(slices.DeleteFunc(slices.Clone(g.Voters), func(id NodeID) bool { return zones[id] == name || !p.hasCopy(id, slot) }))
		switch {
		case left > len(g.Voters)/2:
		case slot == p.metaSlot():
			z.StopsMembership = true
		case left == 0:
			z.Stops, z.Destroys = z.Stops+1, z.Destroys+1
		default:
			z.Stops++
		}
	}
	return z
}

// cramped counts the shards that could be spread over the zones better, if some disk had room.
func (p *picture) cramped() (shards int) {
	pl := planner{picture: p, zones: p.zoning()}
	for slot, place := range p.Place[:p.Shards] {
		var takers []NodeID
		for _, from := range place {
			crowd := pl.zones.neighbours(from, place, 0)
			for _, to := range p.Nodes {
				if crowd > 0 && p.up(to.ID) && !to.Draining && !slices.Contains(place, to.ID) && pl.zones.neighbours(to.ID, place, from) < crowd {
					takers = append(takers, to.ID)
				}
			}
		}
		if len(takers) > 0 && !slices.ContainsFunc(takers, func(to NodeID) bool { return pl.accepts(slot, to, false) }) {
			shards++
		}
	}
	return shards
}
