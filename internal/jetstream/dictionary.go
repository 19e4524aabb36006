package jetstream

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"runtime"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/larkfeed/atmirror/httpjson"
)

// DictionaryPath is where clients of the second protocol get the dictionary for its compressed frames.
const DictionaryPath = "/xrpc/network.bsky.jetstream.getZstdDictionary"

const (
	// The format reserves the ids below 2^15 and from 2^31.
	leastDictionaryID = 1 << 30
	zstdWindowBytes   = 64 << 10
	maxEncoders       = 8
)

// samples are made-up messages of the commonest kinds, one to a line.
//
//go:embed samples.jsonl
var samples []byte

type dictionary struct {
	id      uint64
	data    []byte
	encoder *zstd.Encoder
}

var ownDictionary = sync.OnceValue(func() dictionary {
	d, err := buildDictionary()
	if err != nil {
		panic(err) // Its input is fixed.
	}
	return d
})

// buildDictionary takes the id from the contents. Should another build make other bytes, its node refuses the id, and clients fetch anew.
func buildDictionary() (d dictionary, err error) {
	// The tables must be made for text that the history lacks, and that is mostly base32.
	var unseen [][]byte
	for line := range bytes.Lines(samples) {
		unseen = append(unseen, bytes.ReplaceAll(line, []byte("234567"), []byte("qwertyuiopasdfghjklzxcvbnm765432")))
	}
	d.data, err = zstd.BuildDict(zstd.BuildDictOptions{ID: leastDictionaryID, Contents: unseen, History: samples, Offsets: [3]int{1, 4, 8}, Level: zstd.SpeedFastest})
	if err != nil {
		return d, err
	}
	d.id = uint64(leastDictionaryID + crc32.ChecksumIEEE(d.data)%leastDictionaryID)
	binary.LittleEndian.PutUint32(d.data[4:], uint32(d.id))
	d.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderDict(d.data), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(zstdWindowBytes),
		zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(min(maxEncoders, runtime.GOMAXPROCS(0))))
	return d, err
}

// ServeDictionary serves [DictionaryPath].
func ServeDictionary(w http.ResponseWriter, r *http.Request) {
	d := ownDictionary()
	if id := r.URL.Query().Get("id"); id != "" && id != strconv.FormatUint(d.id, 10) {
		httpjson.WriteError(w, httpjson.Errorf(http.StatusBadRequest, "DictionaryNotFound", "the current dictionary is %d", d.id))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(d.data)
}
