package testenv

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp/atptest"
)

// Refnet is the reference PLC directory and two reference PDSes.
type Refnet struct {
	PLC string   // the directory's URL
	PDS []string // the hosts' URLs

	t       testing.TB
	control string
}

// Account is the launcher's view of one account.
type Account struct {
	DID, Handle, PDS, Status string
	Records                  int
}

// StartRefnet starts the network, with flags for its launcher such as "--accounts=8".
func StartRefnet(t testing.TB, flags ...string) *Refnet {
	t.Helper()
	node := InstallNode(t)
	port := strconv.Itoa(FreePorts(t, 4))
	r := &Refnet{t: t, control: "http://127.0.0.1:" + port}
	launcher := node.Command(t, atptest.Path(t, "refnet/refnet.mjs"), append(flags, "--port="+port)...)
	Start(t, launcher).Await(t, func() error { return r.call("state", r) })
	return r
}

// Accounts returns every account made so far, deleted ones included.
func (r *Refnet) Accounts() []Account {
	r.t.Helper()
	var state struct{ Accounts []Account }
	require.NoError(r.t, r.call("state", &state))
	return state.Accounts
}

// Do runs an action, such as "create?account=0&n=5", and returns when it is done.
func (r *Refnet) Do(action string) {
	r.t.Helper()
	require.NoError(r.t, r.call(action, new(json.RawMessage)))
}

func (r *Refnet) call(action string, out any) error {
	resp, err := http.Post(r.control+"/"+action, "", nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s %s", action, resp.Status, body)
	}
	return json.Unmarshal(body, out)
}
