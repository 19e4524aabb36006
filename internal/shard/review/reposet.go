package review

import "sync"

// RepoSet takes one bit for each repo ID.
type RepoSet struct {
	mu   sync.Mutex
	bits []uint64
}

// Mark adds a repo.
func (p *RepoSet) Mark(repo uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for int(repo/64) >= len(p.bits) {
		p.bits = append(p.bits, 0)
	}
	p.bits[repo/64] |= 1 << (repo % 64)
}

// take reports whether a repo was marked, and clears the mark.
func (p *RepoSet) take(repo uint32) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	word, bit := int(repo/64), uint64(1)<<(repo%64)
	if word >= len(p.bits) || p.bits[word]&bit == 0 {
		return false
	}
	p.bits[word] &^= bit
	return true
}
