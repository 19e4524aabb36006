package layers

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/internal/version/pintest"
)

func TestPins(t *testing.T) {
	pins := pintest.Pins{"state": pintest.EachField(actor.State{}, pinnedState)}
	pinRows := func(name string, write func(*store.Writes)) {
		w := store.Shard(1).NewWrites()
		write(w)
		require.NoError(t, kv.EachRow(w.Repr(), func(r kv.Row) { pins.Add(name, fmt.Sprintf("%x = %x.", r.Key, r.Value)) }))
	}
	for v := version.Oldest; v <= version.Newest; v++ {
		pinRows(fmt.Sprint("pack-", v), func(w *store.Writes) {
			p := store.NewPacker(2)
			defer p.Close()
			for _, e := range pinnedRecords() {
				p.Add(w, e)
			}
			p.Flush(w)
		})
		pinRows(fmt.Sprint("rows-", v), func(w *store.Writes) {
			for _, e := range pinnedRecords() {
				w.PutOp(2, atp.Op{Action: atp.Create, Path: e.Path, CID: e.CID, Record: e.Record})
			}
		})
	}
	for _, name := range []string{"bundle", "stage", "numbered"} {
		pinRows(name, func(w *store.Writes) {
			change := w.Shard.NewWrites()
			d, space := NewDraft(w.Shard, 3, pinnedAhead{change, name == "numbered"}), Space{App: 200, Repo: 3}
			defer d.Close()
			for _, k := range []string{"key\x00one", "key two"} {
				d.Put(space, []byte(k), []byte("private"))
				d.Index(space, []byte(k), []byte("indexed"))
				d.Add(space, []byte(k), -300)
			}
			d.Put(space, []byte("deleted"), nil)
			for i := 0; name == "numbered" && i < 4; i++ {
				d.Index(space, fmt.Appendf(nil, "a word %d, of the post %d", i%2, i/2), []byte{})
			}
			if name != "bundle" {
				d.stage()
			}
			_, err := d.Finish(true)
			require.NoError(t, err)
			s := Stack{open: Layer{layerID: layerID{kv.TagOpened, 5}}, mark: [leadMarkLen]byte{6}, repos: map[uint32]bool{}}
			s.known.setHead(layerHead{open: s.open.id}, 0)
			s.Add(w, change, 3, 1)
		})
	}
	packed := pageWriter{mark: packedMark}
	for i, k := range []string{"key\x00one", "key two", "key two, longer"} {
		packed.add(&kv.Row{Key: Space{App: 200, Repo: uint32(300 * i)}.index(nil, []byte(k)), Value: []byte(k[:i]), Deleted: i == 0}, true)
	}
	packed.finish()
	pins.Add("packed", fmt.Sprintf("%x.", packed.out))
	pintest.Check(t, "store", pins)
}

func pinnedState(s actor.State) (row []byte) {
	w := store.Shard(1).NewWrites()
	w.PutState("did", &s, &s)
	must(kv.EachRow(w.Repr(), func(r kv.Row) {
		if r.Key[2] == kv.TagState {
			row = r.Value
		}
	}))
	return row
}

func pinnedRecords() []atp.Entry {
	const like = "\xa2gsubject\xa2ccidx;bafyreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvykucurixFat://did:plc:abcdefghijklmnopqrstuvwx/app.bsky.feed.post/3l3qo2vutsw2b" +
		"icreatedAtx\x182024-09-09T19:46:02.102Z"
	cid := atp.SumCID(0x71, []byte(like))
	return []atp.Entry{
		{Path: "app.bsky.actor.profile/self", CID: cid, Record: atp.Record("\xa0")},
		{Path: "app.bsky.feed.like/3l3qo2vuowo2b", CID: cid, Record: atp.Record(like)},
		{Path: "app.bsky.feed.like/3l3qo2vuowp2c", CID: cid, Record: atp.Record(like)},
		{Path: "com.example.unkept/3l3qo2vuowo2b", CID: cid},
	}
}

type pinnedAhead struct {
	w     *store.Writes
	packs bool
}

func (a pinnedAhead) Packs() bool                           { return a.packs }
func (pinnedAhead) NewID() uint64                           { return 4 }
func (a pinnedAhead) Writes() (*store.Writes, error)        { return a.w, nil }
func (pinnedAhead) Earlier([]byte, []Layer) ([]byte, error) { return nil, nil }
