package sim

import (
	"slices"

	"github.com/larkfeed/atmirror/sim/repo"
)

// malformation is what is wrong with every export of a repo.
type malformation uint8

const (
	sound malformation = iota
	lacksBlock
	wrongHash
	shortBlock    // so all that follows is misread
	malformations = shortBlock
)

func (n *Network) malformation(index int) malformation {
	if index >= len(n.accounts) || n.isBig(index) {
		return sound
	}
	r := repo.NewRand(n.cfg.Seed, saltMalformed, uint64(index))
	if r.Float() >= n.hosts[n.firstHostOf(index)].Group.Malformed {
		return sound
	}
	if _, hasTraffic := slices.BinarySearch(n.activeSorted, index); hasTraffic || n.world.Sizes[index] == 0 {
		return sound // An empty repo needs no block but its commit.
	}
	return 1 + malformation(r.Intn(int(malformations)))
}

// spoil returns what is sent in place of a block that the repo needs.
func (m malformation) spoil(block []byte) []byte {
	switch last := len(block) - 1; m {
	case lacksBlock:
		return nil
	case wrongHash:
		return append(block[:last:last], block[last]^1)
	case shortBlock:
		return block[:last]
	default:
		return block
	}
}

// Malformed reports whether every export of the repo is unsound, so that no mirror may load it.
func (r Repo) Malformed() bool { return r.net.malformation(r.Index) != sound }
