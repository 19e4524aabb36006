package permit

// Standing reports on one host. It is zero if the desk does not know it.
func (d *Desk) Standing(host string) Standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.accounts[host]; a != nil {
		return a.standing(d.now())
	}
	return Standing{}
}
