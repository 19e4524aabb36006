package actor

// Revived follows the return of a state from a backup, into a shard whose streams and export are past what has happened since.
func (r *Repo) Revived(w World) {
	r.ListingUnreliable()
	r.distrust(w)
}
