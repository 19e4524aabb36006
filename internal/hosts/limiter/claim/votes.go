package claim

import "cmp"

// Answer is one witness's. One that cannot be reached has granted nothing.
type Answer struct {
	Zone    string
	Granted Shards
}

// compareToHalf says whether the witnesses that agree are fewer than half (-1), half (0) or more (1).
//
// With three zones, every shard outlasts the loss of any one. So must the claims, and therefore
// the witnesses of one zone together count for no more than all the others.
func compareToHalf(answers []Answer, agrees func(Shards) bool) int {
	sizes, largest := map[string]int{}, ""
	for _, a := range answers {
		if sizes[a.Zone]++; sizes[a.Zone] > sizes[largest] {
			largest = a.Zone
		}
	}
	inside, outside := 1, 1 // the weights of a witness in that zone, and of any other
	if others := len(answers) - sizes[largest]; len(sizes) >= 3 && sizes[largest] > others {
		inside, outside = others, sizes[largest]
	}
	balance := 0
	for _, a := range answers {
		weight := outside
		if a.Zone == largest {
			weight = inside
		}
		if !agrees(a.Granted) {
			weight = -weight
		}
		balance += weight
	}
	return cmp.Compare(balance, 0)
}
