package cluster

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
)

// A backup is a first line, and then frames: a kind, a 32-bit length and that
// many bytes. The info comes first. Then each shard's export follows in data
// frames, in order. The last frame is the SHA-256 of all before it.
const (
	backupMagic = "atmirror backup 1\n"
	maxFrame    = 1 << 20

	frameInfo     = 'i'
	frameData     = 'd'
	frameAgain    = 'a' // forget this shard's data so far
	frameShardEnd = 's'
	frameSum      = 'z'
)

var errAgain = errors.New("the shard begins again")

// BackupInfo describes a backup.
type BackupInfo struct {
	DataFormat int       `json:"dataFormat"`
	Cluster    string    `json:"cluster"`
	Shards     int       `json:"shards"`
	Apps       []string  `json:"apps,omitempty"`
	Began      time.Time `json:"began"`
	// Rewound is that cluster's [Cluster.Rewound].
	Rewound time.Duration `json:"rewound,omitempty"`
}

type backupWriter struct {
	w   io.Writer
	sum hash.Hash
	err error // sticky
}

func newBackupWriter(w io.Writer, info BackupInfo) (*backupWriter, error) {
	b := &backupWriter{sum: sha256.New()}
	b.w = io.MultiWriter(w, b.sum)
	_, b.err = io.WriteString(b.w, backupMagic)
	b.frame(frameInfo, must(json.Marshal(info)))
	return b, b.err
}

func (b *backupWriter) frame(kind byte, body []byte) {
	for _, part := range [][]byte{binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(body))), body} {
		if b.err == nil {
			_, b.err = b.w.Write(part)
		}
	}
}

func (b *backupWriter) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, maxFrame) {
		if b.frame(frameData, part); b.err != nil {
			return 0, b.err
		}
	}
	return len(p), nil
}

func (b *backupWriter) finish() error {
	b.frame(frameSum, b.sum.Sum(nil))
	return b.err
}

// backupReader reads one shard at a time.
type backupReader struct {
	BackupInfo
	r      io.Reader
	sum    hash.Hash
	buf    []byte
	unread []byte
	end    error // of the current copy of a shard: io.EOF, errAgain or a failure
}

func newBackupReader(r io.Reader) (*backupReader, error) {
	b := &backupReader{sum: sha256.New(), buf: make([]byte, maxFrame)}
	b.r = io.TeeReader(bufio.NewReader(r), b.sum)
	magic := make([]byte, len(backupMagic))
	if _, err := io.ReadFull(b.r, magic); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if !bytes.HasPrefix(magic, []byte("atmirror backup ")) {
		return nil, errors.New("this is not an atmirror backup (if it is compressed, decompress it first)")
	} else if string(magic) != backupMagic {
		return nil, errors.New("this backup is in a newer format, or was altered as text: its first line is not \"atmirror backup 1\"")
	}
	kind, body, err := b.frame()
	if err != nil {
		return nil, err
	}
	if kind != frameInfo || json.Unmarshal(body, &b.BackupInfo) != nil || b.Cluster == "" || b.Shards < 1 || b.Shards > MaxShards {
		return nil, damaged("its description is unreadable")
	}
	return b, nil
}

func damaged(how string) error { return errors.New("the backup is damaged: " + how) }

func (b *backupReader) frame() (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err = io.ReadFull(b.r, head[:]); err == nil {
		n := binary.BigEndian.Uint32(head[1:])
		if n > maxFrame {
			return 0, nil, damaged("a frame is too long")
		}
		body = b.buf[:n]
		_, err = io.ReadFull(b.r, body)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the backup is cut short")
	}
	return head[0], body, err
}

func (b *backupReader) Read(p []byte) (int, error) {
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

// shards passes each shard to load, and then checks the sum. A shard may come
// several times, of which all but the last end in an error.
func (b *backupReader) shards(load func(shard int, r io.Reader) error) error {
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
	want := b.sum.Sum(nil)
	kind, got, err := b.frame()
	if err != nil {
		return err
	}
	if kind != frameSum || !bytes.Equal(got, want) {
		return damaged("its checksum does not match")
	}
	if n, _ := io.ReadFull(b.r, b.buf[:1]); n > 0 {
		return damaged("something follows its end")
	}
	return nil
}

// VerifyBackup reads a backup to its end, and checks that it is whole.
func VerifyBackup(r io.Reader) (BackupInfo, error) {
	b, err := newBackupReader(r)
	if err != nil {
		return BackupInfo{}, err
	}
	return b.BackupInfo, b.shards(func(int, io.Reader) error { return nil })
}
