package sim

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// directory is the PLC directory. The operations that made the first repos are worked out on demand,
// and have the first seqs.
type directory struct {
	net  *Network
	url  string
	gate gate

	mu     sync.Mutex
	quit   func() error       // whether the stranger of keepBusy has been told to stop
	log    []*operation       // those made since the start
	latest map[int]*operation // by repo
}

// operation is one state of a DID.
type operation struct {
	identity
	repo int
	prev *operation
	at   time.Time // when it shows in the export; the log is in this order

	documentAt time.Time // when it shows in the document
}

func (n *Network) handle(index int, id identity) string {
	switch {
	case !n.cfg.Directory.Handles:
		return ""
	case id.handleNumber > 0:
		return fmt.Sprintf("user%d-%d.test", index, id.handleNumber)
	}
	return fmt.Sprintf("user%d.test", index)
}

func (n *Network) aliases(index int, id identity) []string {
	if handle := n.handle(index, id); handle != "" {
		return []string{"at://" + handle}
	}
	return []string{}
}

const pdsType = "AtprotoPersonalDataServer"

func (n *Network) document(index int, id identity) object {
	did, key := n.Repo(index).DID(), n.keyOf(index, id)
	return object{
		"@context":    []string{"https://www.w3.org/ns/did/v1", "https://w3id.org/security/multikey/v1"},
		"id":          did,
		"alsoKnownAs": n.aliases(index, id),
		"verificationMethod": []object{
			{"id": did + "#atproto", "type": "Multikey", "controller": did, "publicKeyMultibase": key.Multikey()},
		},
		"service": []object{{"id": "#atproto_pds", "type": pdsType, "serviceEndpoint": n.endpoint(index, id)}},
	}
}

// genesis returns the operation that a repo had at the start, or nil if it came later.
func (d *directory) genesis(index int) *operation {
	if index >= len(d.net.accounts) {
		return nil
	}
	op := &operation{identity: identity{host: d.net.firstHostOf(index)}, repo: index, at: time.UnixMicro(repo.Epoch)}
	if d.net.cfg.Directory.Rotated {
		op.prev = new(*op)
		op.prev.keyNumber = -1
	}
	return op
}

// directoryLag is how far behind a lagging directory is by default.
const directoryLag = 3 * time.Second

// update logs an account's identity. It is called with the account locked.
func (d *directory) update(a *account) {
	if !strings.HasPrefix(a.did, "did:plc:") {
		return
	}
	shows := func(kind string) time.Time {
		f := d.net.outages.of("directory-lag", kind)
		if f == nil {
			return time.Now()
		}
		f.fire(a.index)
		return time.Now().Add(cmp.Or(f.Delay.D(), directoryLag))
	}
	op := &operation{identity: a.identity, repo: a.index, at: shows("directory-lag-export"), documentAt: shows("directory-lag-documents")}
	d.mu.Lock()
	defer d.mu.Unlock()
	if op.prev = d.latest[a.index]; op.prev == nil {
		op.prev = d.genesis(a.index)
	}
	d.appendLocked(op)
	d.latest[a.index] = op
}

// current returns the newest operation of a repo that shows, or nil.
func (d *directory) current(index int) *operation {
	d.mu.Lock()
	op := d.latest[index]
	d.mu.Unlock()
	if op == nil {
		return d.genesis(index)
	}
	for op != nil && time.Now().Before(op.documentAt) {
		op = op.prev
	}
	return op
}

func (d *directory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n := d.net
	did, wantsLog := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, "/"), "/log/audit")
	endpoint, index := "lookup", -1
	if did == "export" || did == "export/stream" {
		endpoint = did
	} else if found, ok := n.Lookup(did); ok && strings.HasPrefix(did, "did:plc:") {
		index = found.Index
	}
	x := d.gate.begin(&n.clock, w, r, endpoint, index, endpoint == "export")
	defer x.end()
	if endpoint == "lookup" {
		n.stats.lookups.Add(1)
	}
	n.outages.of("directory-limits").met(index)
	if f := n.outages.of("directory-down"); f != nil {
		f.fire(index)
		clear(x.Header())
		x.failAsProxy()
		return
	}
	switch {
	case !x.admit(n, n.cfg.Directory.Latency):
	case endpoint == "export":
		d.export(x)
	case endpoint == "export/stream":
		d.stream(x)
	default:
		d.lookup(x, did, index, wantsLog)
	}
}

func (d *directory) lookup(x *exchange, did string, index int, wantsLog bool) {
	var op *operation
	if index >= 0 {
		op = d.current(index)
	}
	switch f := d.net.outages.of("directory-lookup-500"); {
	case f != nil:
		f.fire(index)
		writeJSON(x, http.StatusInternalServerError, object{"message": "Internal Server Error"})
	case op == nil:
		writeJSON(x, http.StatusNotFound, object{"message": "DID not registered: " + did})
	case wantsLog:
		var log []json.RawMessage
		for ; op != nil; op = op.prev {
			log = slices.Insert(log, 0, d.line(0, op))
		}
		writeJSON(x, http.StatusOK, log)
	case op.tombstoned:
		writeJSON(x, http.StatusNotFound, object{"message": "DID not available: " + did})
	default:
		x.Header().Set("Content-Type", "application/did+ld+json; charset=utf-8")
		writeJSON(x, http.StatusOK, d.net.document(index, op.identity))
	}
}

func (d *directory) line(seq int64, op *operation) []byte {
	signed, cid := d.sign(op)
	line, _ := json.Marshal(sequencedOp{ // strings always encode
		Type: "sequenced_op", Seq: seq, DID: d.net.plcDID(op.repo), CID: cid.String(),
		CreatedAt: op.at.UTC().Format("2006-01-02T15:04:05.000Z"), Operation: signed,
		Padding: strings.Repeat("x", d.net.cfg.Directory.PadBytes),
	})
	return line
}

type sequencedOp struct {
	Type      string   `json:"type"`
	Seq       int64    `json:"seq,omitempty"`
	DID       string   `json:"did"`
	CID       string   `json:"cid"`
	CreatedAt string   `json:"createdAt"`
	Operation signedOp `json:"operation"`
	Padding   string   `json:"padding,omitempty"`
}

// signedOp is a PLC operation. A tombstone has no state.
type signedOp struct {
	Type string  `json:"type"`
	Prev *string `json:"prev"`
	Sig  string  `json:"sig,omitempty"`
	*operationState
}

// operationState is the part of a PLC operation that makes the document.
type operationState struct {
	RotationKeys        []string `json:"rotationKeys"`
	AlsoKnownAs         []string `json:"alsoKnownAs"`
	VerificationMethods struct {
		Atproto string `json:"atproto"`
	} `json:"verificationMethods"`
	Services struct {
		PDS struct {
			Type     string `json:"type"`
			Endpoint string `json:"endpoint"`
		} `json:"atproto_pds"`
	} `json:"services"`
}

// One rotation key signs every operation, as one does for all the accounts of a real host.
var (
	rotationKey    = wire.NewKey(false, saltKey)
	rotationDIDKey = sync.OnceValue(func() string { return "did:key:" + rotationKey.Multikey() })
	dagCBOR, _     = cbor.EncOptions{Sort: cbor.SortLengthFirst}.EncMode()
)

func (d *directory) sign(op *operation) (signedOp, CID) {
	signed := signedOp{Type: "plc_tombstone"}
	// An operation after a tombstone forks from the one before it, which is how a DID is recovered.
	prev := op.prev
	for prev != nil && prev.tombstoned {
		prev = prev.prev
	}
	if prev != nil {
		_, cid := d.sign(prev)
		signed.Prev = new(cid.String())
	}
	if !op.tombstoned {
		key := d.net.keyOf(op.repo, op.identity)
		state := &operationState{RotationKeys: []string{rotationDIDKey()}, AlsoKnownAs: d.net.aliases(op.repo, op.identity)}
		state.VerificationMethods.Atproto = "did:key:" + key.Multikey()
		state.Services.PDS.Type, state.Services.PDS.Endpoint = pdsType, d.net.endpoint(op.repo, op.identity)
		signed.Type, signed.operationState = "plc_operation", state
	}
	unsigned, _ := dagCBOR.Marshal(signed) // strings always encode
	sig := rotationKey.Sign(unsigned)
	signed.Sig = base64.RawURLEncoding.EncodeToString(sig[:])
	block, _ := dagCBOR.Marshal(signed)
	return signed, wire.Sum(block)
}
