package replica

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A restarted node waits until its peers have saved its pin, so that must not take any free space. The pins
// are written in place, to one slot after the other: a torn write or a flipped bit leaves one. A slot holds
// a checksum (4 bytes), a length (4) and the pins. Pins only rise, so all that can be read is merged.
const (
	pinFileName  = "incarnations"
	pinSlotBytes = 32 << 10 // over a thousand nodes
	pinHeader    = 8
	// rosterFile has the pins of formats 1 and 2, and any that outgrow a slot.
	rosterFile = "incarnations.json"
)

type storedPins struct {
	Pins map[uint64]Incarnation `json:"pins"`
}

type pinFile struct {
	first int64 // the slot to write first: not the only sound one
}

// load returns the saved pins, and gives the file its full size.
func (pf *pinFile) load(cfg Config) (map[uint64]Incarnation, error) {
	var stored storedPins
	if err := readJSON(cfg, rosterFile, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	of := map[uint64]Incarnation{}
	maps.Copy(of, stored.Pins)
	f, err := openPinFile(cfg)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, 2*pinSlotBytes)
	n, err := f.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		_, err = f.WriteAt(make([]byte, len(data)-n), int64(n))
	}
	spoilt := 0 // slots that were written, and cannot be read
	for slot := range int64(2) {
		b := data[slot*pinSlotBytes:][:pinSlotBytes]
		end := pinHeader + int64(binary.BigEndian.Uint32(b[4:]))
		if end > pinSlotBytes || binary.BigEndian.Uint32(b) != crc32.Checksum(b[4:end], castagnoli) {
			if binary.BigEndian.Uint64(b) != 0 {
				pf.first, spoilt = slot, spoilt+1
			} else if spoilt == 0 {
				pf.first = slot
			}
			continue
		}
		eachPin(b[pinHeader:end], func(node uint64, run Incarnation) {
			if of[node].Before(run) {
				of[node] = run
			}
		})
	}
	if spoilt == 2 { // A crash tears only one, which is then the first to be written again.
		return nil, damaged(cfg, pinFileName)
	}
	return of, errors.Join(err, f.Sync(), SyncDir(cfg.FS, cfg.Dir))
}

func openPinFile(cfg Config) (vfs.File, error) {
	return cfg.FS.OpenReadWrite(cfg.FS.PathJoin(cfg.Dir, pinFileName), vfs.WriteCategoryUnspecified)
}

// save returns once the pins are on disk.
func (pf *pinFile) save(cfg Config, p *pins) error {
	if pinHeader+len(p.encoded) > pinSlotBytes {
		return WriteJSON(cfg.FS, cfg.Dir, rosterFile, storedPins{p.of})
	}
	f, err := openPinFile(cfg)
	if err != nil {
		return err
	}
	defer f.Close()
	b := append(binary.BigEndian.AppendUint32(make([]byte, 4), uint32(len(p.encoded))), p.encoded...)
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	for _, slot := range [...]int64{pf.first, 1 - pf.first} {
		if _, err := f.WriteAt(b, slot*pinSlotBytes); err != nil {
			return err
		} else if err := f.SyncData(); err != nil {
			return err
		}
	}
	return nil
}
