package sim

import "net/http"

// Has reports whether the repo now has a record of a collection.
func (r Repo) Has(collection string) bool {
	count := int32(0)
	for e := range r.Edits {
		if e.Key.Collection().String() == collection {
			count += e.Delta
		}
	}
	return count > 0
}

func (r *relay) listReposByCollection(x *exchange) {
	page := struct {
		Cursor string   `json:"cursor,omitempty"`
		Repos  []object `json:"repos"`
	}{Repos: []object{}}
	cursor, ok := pageRows(x, 500, r.net.NumRepos(), func(row int) bool {
		s, repo := r.view(row), r.net.Repo(row)
		listed := s.status == StatusActive && r.carries(s.host) && repo.Has(x.param("collection"))
		if listed {
			page.Repos = append(page.Repos, object{"did": repo.DID()})
		}
		return listed
	})
	if page.Cursor = cursor; ok {
		writeJSON(x, http.StatusOK, page)
	}
}
