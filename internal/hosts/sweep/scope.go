package sweep

// A mirror of chosen repos throws the other rows of a listing away. So once it is widened, none of its listings counts as whole.

// forChosen is what to save as ForChosen.
func (n *Node) forChosen() bool { return n.Chosen && n.SavesScope != nil && n.SavesScope() }

// fitScope follows a change of scope since the state was saved, and reports whether there was one.
func (s *Saved) fitScope(n *Node) (changed bool) {
	if n.Chosen || !s.ForChosen {
		return n.forChosen() && !s.ForChosen && !s.Began.IsZero()
	}
	s.ForChosen, s.Partial, s.Forced, s.Skipping = false, true, true, len(s.Ranges) > 0
	return true
}
