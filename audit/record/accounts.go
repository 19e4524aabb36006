package record

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

const (
	actionPause = 500 * time.Millisecond
	// Readers ask about this many of the accounts that were last acted on, which covers the longest hiding.
	watchedAccounts = 64
)

// actions are done to accounts in turn. A hiding lasts for some turns, so that faults of nodes fall inside it.
var actions = []struct {
	kind  string
	busy  bool
	turns int
}{
	{"takedown", false, 50}, {"retired-key", true, 0}, {"delete", false, 0}, {"deactivate", true, 4},
	{"migrate", true, 0}, {"suspend", false, 20}, {"replay-delete", false, 0}, {"change-handle", false, 0},
}

// actOnAccounts changes the status or identity of accounts that the mirror holds, each at most once, until ctx ends.
// It then brings back those that are hidden, and loses a last commit on every host, which only its sweep can find.
func (r *recorder) actOnAccounts(ctx context.Context, heads *consumer) error {
	inject := func(kind string, repo int) error {
		return r.net.Inject(sim.Fault{Kind: kind, Repo: strconv.Itoa(repo)})
	}
	active, busy, returns := r.net.Active(), map[int]bool{}, map[int]int{}
	for _, repo := range active {
		busy[repo.Index] = true
	}
	random := rand.New(rand.NewPCG(r.rec.Seed, 0))
	for turn, more := 0, true; more; turn++ {
		more = sleep(ctx, actionPause)
		for repo, due := range returns {
			if due == turn || !more {
				delete(returns, repo)
				if err := inject("activate", repo); err != nil {
					return err
				}
			}
		}
		action := actions[turn%len(actions)]
		for try := 0; more && try < 1000; try++ {
			repo := random.IntN(r.net.NumRepos())
			if action.busy {
				repo = active[random.IntN(len(active))].Index
			}
			if busy[repo] != action.busy || heads.held[repo].rev.Load() == 0 || !r.claim(repo) {
				continue
			}
			if action.turns > 0 {
				returns[repo] = turn + action.turns
			}
			watched := lastPost(r.net.Repo(repo))
			r.note(func(*Record) { r.acted = append(r.acted, watched) })
			if err := inject(action.kind, repo); err != nil {
				return err
			}
			break
		}
	}
	hit := map[int]bool{}
	for _, repo := range random.Perm(r.net.NumRepos()) {
		if host := r.net.Repo(repo).State().Host; !hit[host] && !busy[repo] && heads.held[repo].rev.Load() != 0 && r.claim(repo) {
			hit[host] = true
			if err := inject("lose-last", repo); err != nil {
				return err
			}
		}
	}
	return nil
}

func lastPost(repo sim.Repo) post {
	last := post{at: Path{Repo: int32(repo.Index)}}
	rev, _ := repo.Base()
	records, _ := repo.Records(rev)
	for record := range records {
		if path := string(record.Path); strings.HasPrefix(path, postPrefix) {
			last.at.Path, last.digest = path, DigestOf(path, record.CID.String())
			last.value, _ = json.Marshal(map[string]string{"text": string(record.Text)}) // strings cannot fail
		}
	}
	return last
}

// watchAccount asks some question about one of the last n accounts in a list that is under the record's lock.
func (r *recorder) watchAccount(ctx context.Context, node int, list *[]post, n int) {
	var latest []post
	r.note(func(*Record) { latest = (*list)[max(len(*list)-n, 0):] })
	if len(latest) == 0 {
		return
	}
	p := latest[rand.IntN(len(latest))]
	kinds := []ReadKind{RepoStatus, LatestCommit, GetRecord, ListRecords, RepoStatus, LatestCommit, GetRecord, ListRecords, Export, Search}
	switch kind := kinds[rand.IntN(len(kinds))]; {
	case kind == RepoStatus || kind == LatestCommit || kind == Export && len(r.net.Repo(int(p.at.Repo)).History(100)) == 0:
		r.read(ctx, node, Read{Kind: kind, Repo: p.at.Repo})
	case p.at.Path == "" || kind == Export:
	case kind == Search:
		r.search(ctx, node, &p)
	default:
		r.read(ctx, node, Read{Kind: kind, Repo: p.at.Repo, Path: p.at.Path})
	}
}

// readIdentities asks the directory, and every node that is up, for the host and key of the accounts that were acted on.
func (r *recorder) readIdentities(ctx context.Context) error {
	var dids []string
	want := map[string]string{}
	for _, p := range r.acted {
		if repo := r.net.Repo(int(p.at.Repo)); r.finalRev(repo) != 0 {
			identity, err := r.resolve(ctx, repo.DID())
			if err != nil {
				return err
			}
			dids, want[repo.DID()] = append(dids, repo.DID()), identity
		}
	}
	for _, node := range r.rec.Finishers {
		var ids []identity
		r.call(ctx, node, func() (err error) { ids, err = r.identities(ctx, node, dids); return err })
		got := map[string]string{}
		for _, id := range ids {
			got[id.DID] = id.Host + " " + strings.TrimPrefix(id.Key, "did:key:")
		}
		for _, did := range dids {
			repo, _ := r.net.Lookup(did)
			r.rec.Identities = append(r.rec.Identities, Identity{node, int32(repo.Index), got[did], want[did]})
		}
	}
	return nil
}

type identity struct{ DID, Key, Host string }

func (r *recorder) identities(ctx context.Context, node int, dids []string) ([]identity, error) {
	body, _ := json.Marshal(map[string][]string{"dids": dids}) // strings cannot fail
	var reply struct{ Identities []identity }
	err := r.sendJSON(ctx, node, http.MethodPost, "/v1/identities", body, &reply)
	return reply.Identities, err
}

// resolve returns a DID's host and key, as the directory has them.
func (r *recorder) resolve(ctx context.Context, did string) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, r.net.DirectoryURL()+"/"+did, nil)
	if err != nil {
		return "", err
	}
	resp, err := r.client.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	var doc struct {
		VerificationMethod []struct{ PublicKeyMultibase string }
		Service            []struct{ ServiceEndpoint string }
	}
	if json.NewDecoder(resp.Body).Decode(&doc) != nil || len(doc.Service) == 0 || len(doc.VerificationMethod) == 0 {
		return "", fmt.Errorf("%s: %s, and no host or key", did, resp.Status)
	}
	return doc.Service[0].ServiceEndpoint + " " + doc.VerificationMethod[0].PublicKeyMultibase, nil
}
