package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/orders"
)

// A backup is a first line, and then frames: a kind, a 32-bit length and that many bytes. The info comes first.
// Then each shard's dump follows in data frames, in order, and then the index, which the first release
// did not write. The last frame is the SHA-256 of all before it.
const (
	magic          = "atmirror backup 2\n"
	unindexedMagic = "atmirror backup 1\n"
	maxFrame       = 1 << 20
	frameHeadBytes = 5

	frameInfo     = 'i'
	frameData     = 'd'
	frameAgain    = 'a' // forget this shard's data so far
	frameShardEnd = 's'
	frameIndex    = 'x' // where each shard's data starts, in 8 bytes
	frameSum      = 'z'
	frameFailed   = 'f' // why the node has given up; nothing follows
)

var (
	errAgain         = errors.New("the shard begins again")
	errTooManyOrders = errors.New("the directories differ by more orders than one salvage holds: salvage each by itself, into one bucket or for `restore --with`")
)

// Info describes a backup.
type Info struct {
	DataFormat int       `json:"dataFormat"`
	Cluster    string    `json:"cluster"`
	Shards     int       `json:"shards"`
	Apps       []string  `json:"apps,omitempty"`
	Began      time.Time `json:"began"`
	// Origin and Rewound are that cluster's. Formats 1 to 3 have no Origin.
	Origin  string        `json:"origin,omitempty"`
	Rewound time.Duration `json:"rewound,omitempty"`
	// Base is set if it holds only the changes since another.
	Base *Reference `json:"base,omitempty"`
	// Loss is set only by a salvage.
	Loss Loss `json:"loss,omitzero"`
	// Short has the shards that lack repos which they had, with the operator's knowledge.
	Short []int `json:"short,omitempty"`
	// Orders has, by shard, those that only the copies had which a salvage did not take. Loss.Exclusions is then set, since format 6 ignores them.
	Orders map[int][]orders.Order `json:"orders,omitempty"`
	// ShardsBegan has the start of the backup that each shard is from, if there may be several.
	ShardsBegan []time.Time `json:"shardsBegan,omitempty"`

	formatNow func() int   // while a running cluster is copied, whose version may rise
	shortNow  func() []int // likewise
}

// ErrVersionRaised ends a file whose start names a lower format than its later shards may have.
var ErrVersionRaised = errors.New("the cluster's version was raised during the backup: begin it again")

// Reference names a backup by its checksum. The rest helps a person to find it.
type Reference struct {
	Sum   string    `json:"sum"`
	Name  string    `json:"name"`
	Began time.Time `json:"began"`
}

// writer writes nothing before the first shard begins, so that a refusal up to then can be sent as one.
type writer struct {
	w     io.Writer
	info  Info
	sum   hash.Hash
	size  uint64
	index []byte
	err   error // sticky
}

func newWriter(w io.Writer, info Info) *writer { return &writer{w: w, info: info, sum: sha256.New()} }

func (b *writer) write(p []byte) {
	if b.err == nil {
		b.sum.Write(p)
		b.size += uint64(len(p))
		_, b.err = b.w.Write(p)
	}
}

func (b *writer) frame(kind byte, body []byte) {
	b.write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(body))))
	b.write(body)
}

// shard takes what fn writes to b as the next shard. If fn fails, the shard may be written again.
func (b *writer) shard(fn func() error) error {
	if b.size == 0 {
		var info []byte
		if info, b.err = json.Marshal(b.info); len(info) > maxFrame {
			b.err = errTooManyOrders
		}
		b.write([]byte(magic))
		b.frame(frameInfo, info)
	}
	start := b.size
	if err := fn(); err != nil {
		b.frame(frameAgain, nil)
		return err
	}
	b.index = binary.BigEndian.AppendUint64(b.index, start)
	b.frame(frameShardEnd, nil)
	return b.err
}

func (b *writer) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, maxFrame) {
		if b.frame(frameData, part); b.err != nil {
			return 0, b.err
		}
	}
	return len(p), nil
}

// fail tells the reader of err, if it has been sent anything, and returns it.
func (b *writer) fail(err error) error {
	if text := err.Error(); b.size > 0 {
		b.frame(frameFailed, []byte(text[:min(len(text), maxFrame)]))
	}
	return err
}

func (b *writer) finish() error {
	b.frame(frameIndex, b.index)
	b.frame(frameSum, b.sum.Sum(nil))
	return b.err
}

// frames reads frames. As an io.Reader it gives one shard's data.
type frames struct {
	r      io.Reader
	buf    []byte
	unread []byte
	end    error // of the current copy of a shard: io.EOF, errAgain or a failure
}

func newFrames(r io.Reader) *frames { return &frames{r: bufio.NewReader(r)} }

func damaged(how string) error { return errors.New("the backup is damaged: " + how) }

func (b *frames) frame() (kind byte, body []byte, err error) {
	var head [frameHeadBytes]byte
	if _, err = io.ReadFull(b.r, head[:]); err == nil {
		n := binary.BigEndian.Uint32(head[1:])
		if n > maxFrame {
			return 0, nil, damaged("a frame is too long")
		}
		b.buf = slices.Grow(b.buf[:0], int(n))[:n]
		_, err = io.ReadFull(b.r, b.buf)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the backup is cut short")
	} else if err == nil && head[0] == frameFailed {
		if err = ErrVersionRaised; string(b.buf) != err.Error() {
			err = fmt.Errorf("the backup is cut short: %.500q", b.buf)
		}
	}
	return head[0], b.buf, err
}

func (b *frames) Read(p []byte) (int, error) {
	for len(b.unread) == 0 {
		if b.end != nil {
			return 0, b.end
		}
		switch kind, body, err := b.frame(); {
		case err != nil:
			b.end = err
		case kind == frameData:
			b.unread = body
		case kind == frameAgain:
			b.end = errAgain
		case kind == frameShardEnd:
			b.end = io.EOF
		default:
			b.end = damaged("a frame is of an unknown kind")
		}
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

// tailBytes is the size of the last two frames.
func tailBytes(shards int) int64 { return int64(2*frameHeadBytes + 8*shards + sha256.Size) }

func readTail(r io.Reader, shards int) (starts []int64, sum []byte, err error) {
	b, missing := newFrames(r), errors.New("the backup is cut short, or its end is damaged")
	kind, index, err := b.frame()
	if err != nil || kind != frameIndex || len(index) != 8*shards {
		return nil, nil, missing
	}
	for start := range slices.Chunk(index, 8) {
		starts = append(starts, int64(binary.BigEndian.Uint64(start)&(1<<62-1)))
	}
	if kind, sum, err = b.frame(); err != nil || kind != frameSum {
		return nil, nil, missing
	}
	return starts, sum, nil
}

// reader reads a backup from its start, one shard at a time.
type reader struct {
	Info
	*frames
	indexed bool
	sum     hash.Hash
}

func newReader(r io.Reader) (*reader, error) {
	b := &reader{frames: newFrames(r), sum: sha256.New()}
	b.r = io.TeeReader(b.r, b.sum)
	line := make([]byte, len(magic))
	if _, err := io.ReadFull(b.r, line); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if b.indexed = string(line) == magic; !bytes.HasPrefix(line, []byte("atmirror backup ")) {
		return nil, errors.New("this is not an atmirror backup (if it is compressed, decompress it first)")
	} else if !b.indexed && string(line) != unindexedMagic {
		return nil, errors.New("this backup is in a newer format, or was altered as text: its first line is not \"atmirror backup 2\"")
	}
	kind, body, err := b.frame()
	if err != nil {
		return nil, err
	}
	if kind != frameInfo || json.Unmarshal(body, &b.Info) != nil || b.Cluster == "" || b.Shards < 1 || b.Shards > cluster.MaxShards {
		return nil, damaged("its description is unreadable")
	}
	return b, nil
}

// shards passes each shard to load, and then checks the sum. A shard may come
// several times, of which all but the last end in an error.
func (b *reader) shards(load func(shard int, r io.Reader) error) error {
	for shard := 0; shard < b.Shards; {
		b.end = nil
		err := load(shard, b)
		if err == nil {
			_, err = io.Copy(io.Discard, b)
		}
		switch {
		case errors.Is(b.end, errAgain):
		case b.end != nil && !errors.Is(b.end, io.EOF):
			return b.end
		case err != nil:
			return fmt.Errorf("shard %d: %w", shard, err)
		default:
			shard++
		}
	}
	if b.indexed {
		if _, _, err := b.frame(); err != nil {
			return err
		}
	}
	want := b.sum.Sum(nil)
	kind, got, err := b.frame()
	if err != nil {
		return err
	}
	if kind != frameSum || !bytes.Equal(got, want) {
		return damaged("its checksum does not match")
	}
	if n, _ := io.ReadFull(b.r, make([]byte, 1)); n > 0 {
		return damaged("something follows its end")
	}
	return nil
}

// Verify reads a backup to its end, and checks that it is as it was written.
func Verify(r io.Reader) (Info, error) {
	b, err := newReader(r)
	if err != nil {
		return Info{}, err
	}
	return b.Info, b.shards(func(int, io.Reader) error { return nil })
}
