package changelog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// These bound what a shard's leader keeps in memory. After a restore, all consumers' rows are written in one entry.
const (
	MaxConsumers = 10_000
	MaxSpecBytes = 4 << 10
)

// Refusals of [Consumers.Open], besides those of reading.
var (
	ErrConsumerDiffers  = errors.New("a consumer of this name exists with another filter or detail")
	ErrTooManyConsumers = fmt.Errorf("the mirror has %d consumers already; drop one that you no longer run", MaxConsumers)
	ErrSpecTooLarge     = fmt.Errorf("a new consumer's collections may take %d bytes at most; use prefixes", MaxSpecBytes)
	ErrOtherCluster     = errors.New("the cursor comes from another mirror")
)

// ClusterMark shortens a cluster's ID for positions and consumers' rows. It is never 0.
func ClusterMark(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) | 1 }

// Lineage returns the mark of the earliest cluster that a log knows of, or 0.
func Lineage(log store.ChangeLog) uint32 { return cmp.Or(log.Lineage, log.Former, log.Timeline) }

// Era is what the cluster knows of the restores and recoveries of a shard.
type Era struct {
	Cluster uint32
	// From is the cluster of its backup, or 0.
	From    uint32
	Rewound time.Duration
	// Recovered names its last recovery in this cluster, and Recoveries counts them.
	Recovered  uint64
	Recoveries int
	// DatedShards is the number of shards if slots keep to the date, and otherwise 0. See [Consumers.Permit].
	DatedShards int
	// Ahead is how many microseconds those slots are ahead of the date.
	Ahead uint64
}

// Number changes with each restore and each recovery.
func (e Era) Number() uint64 { return uint64(e.Rewound) + e.Recovered }

// Update is one atomic write of a shard, with its header as of then.
type Update struct {
	*store.Writes
	Header *store.Header
	Now    time.Time
}

// Consumers is a shard's consumers as its leader knows them. Its methods that take
// an [Update] may write even as they refuse. It is not safe for concurrent use.
type Consumers struct {
	era    Era
	view   store.View
	byName map[string]*consumer
	forks  map[uint32]store.Fork // that it has written, and the view may lack
}

type consumer struct {
	store.Consumer
	ack Ack
	// opens counts its connections, and is above 1 if it is older than this leader.
	opens int
}

// LoadConsumers reads the shard's consumers, and keeps v, which must not be a snapshot. Call Start next.
func LoadConsumers(v store.View, era Era) (*Consumers, error) {
	rows, err := v.Consumers()
	if err != nil {
		return nil, err
	}
	acks, err := Acks(v)
	cs := &Consumers{era: era, view: v, byName: map[string]*consumer{}, forks: map[uint32]store.Fork{}}
	for _, row := range rows {
		cs.byName[row.Name] = &consumer{row, acks[row.ID], 2}
	}
	return cs, err
}

// Start begins the log if the shard has none, brings it to the present format, and begins the leader's timeline.
func (cs *Consumers) Start(u Update, old []Format1Consumer) {
	log := &u.Header.Changes
	log.Lineage = cmp.Or(Lineage(*log), cs.era.From, cs.era.Cluster)
	if log.Named == 0 {
		log.Named = namedBefore(u.Header)
		cs.Renumber(u, math.MaxUint64) // Format 2 made other items of some entries.
	}
	if log.Head == 0 {
		log.Loads, log.Format1Loads = u.Header.LastRepo, u.Header.LastRepo
		log.Began, log.AllNumbered = Tick(log, u.Now), u.Header.LastRepo == 0
	}
	if len(old) > 0 { // Their cursors name the cluster.
		log.Timeline = cs.era.Cluster
	}
	older, newEra := log.Format < 4, log.Era != cs.era.Number()
	if older {
		cs.upgradeTimelines(u)
	}
	if newEra {
		cs.beginEra(u)
	} else {
		cs.beginTimeline(u, log.Head)
	}
	for _, o := range old {
		cs.adoptFormat1(u, o)
	}
	for _, c := range cs.byName {
		if newEra && c.Own != nil {
			cs.shiftFormat1(u, c)
		}
		if older {
			cs.upgradeToFormat4(u, c)
		}
	}
	if older || newEra {
		cs.putAll(u)
	}
	log.Format = version.First
}

func (cs *Consumers) add(u Update, name string, spec []byte) *consumer {
	log := &u.Header.Changes
	log.LastConsumer++
	began := Tick(log, u.Now)
	c := &consumer{
		store.Consumer{ID: log.LastConsumer, Name: name, Spec: spec, Began: began, HiddenBy: began},
		Ack{Position: Position{Log: began, Slot: u.Header.LogFloor + 1}}, 0,
	}
	cs.shift(u, c, 0)
	cs.byName[name] = c
	return c
}

func (c *consumer) put(u Update) {
	u.PutConsumer(c.Consumer)
	c.ack.Put(u.Writes, c.ID)
}

// Resume lets a consumer go on from its last ack in the backup, or from its start in a shard that lacks it. See resume.go.
// One that only [checkSure] stops goes on from where it is.
func (cs *Consumers) Resume(u Update, name string) {
	if c := cs.byName[name]; c == nil {
		cs.admit(u, name, byResume)
	} else if c.Loss != store.NoLoss || c.Refused {
		if c.Loss == store.CertainLoss { // After a trusted disk, the operator says that nothing was lost.
			c.Resumed = Tick(&u.Header.Changes, u.Now)
			if c.Began > u.Header.Changes.LostAt && c.Own == nil { // The backup lacks it, so its "now" was in the lost time.
				c.ack.Position.Loads = 0
			}
			notify(u, c.ID, turnsAgain)
		}
		c.goOn(u)
	} else if log := u.Header.Changes; checkSure(log, c.Consumer, c.givesOutSlots()) != nil {
		c.Excused = log.Unsure
		u.PutConsumer(c.Consumer)
	}
}

// AllLoads is above every load number.
const AllLoads = math.MaxInt32

// Grant gives a consumer the loads up to a number, at the end of the log, and returns that position.
func (cs *Consumers) Grant(u Update, name string, upTo uint32) (uint64, error) {
	c := cs.byName[name]
	if c == nil {
		return 0, ErrUnknownConsumer
	}
	if notify(u, c.ID, upTo); upTo > c.Granted {
		c.Granted = upTo
		u.PutConsumer(c.Consumer)
	}
	return u.Header.Changes.Head, nil
}

// Drop is the first step of removing a consumer, which every shard takes before any takes
// the second. From then on the consumer is refused. One that began after the order is spared.
func (cs *Consumers) Drop(u Update, name string, ordered uint64) {
	if c := cs.byName[name]; c == nil {
		cs.admit(u, name, byDrop)
	} else if c.Dropped == 0 && c.Began <= ordered {
		cs.admit(u, name, byDrop)
		c.Dropped = max(c.Began, PositionAt(u.Now))
		u.PutConsumer(c.Consumer)
		notify(u, c.ID, 0)
	}
}

// unackedSlots is how many a reader may use past its last ack without [Consumers.Permit].
const unackedSlots = 1 << 26

// Delete is the second step. v finds the consumer's own log.
func (cs *Consumers) Delete(u Update, v store.View, name string) error {
	c := cs.byName[name]
	if c == nil || c.Dropped == 0 {
		return nil
	}
	if err := c.deleteOwnLog(u, v); err != nil {
		return err
	}
	slot := c.ack.Position.Slot
	if c.Own != nil {
		slot = max(slot, c.Own.Head)
	}
	if c.givesOutSlots() && cs.era.DatedShards == 0 {
		u.Header.RaiseSlotFloor(max(slot+c.SlotShift+unackedSlots, c.Permitted))
	}
	u.DeleteConsumer(c.ID)
	delete(cs.byName, name)
	return nil
}

// Forget deletes a consumer in this shard alone, where a recovery has brought it back.
func (cs *Consumers) Forget(u Update, v store.View, name string) error {
	if c := cs.byName[name]; c != nil && c.Began < u.Header.Changes.LostAt {
		c.Dropped = u.Header.Changes.Head
		return cs.Delete(u, v, name)
	}
	return nil
}

// Dropping returns the consumers that have taken only the first step, with the time of that.
func (cs *Consumers) Dropping() map[string]uint64 {
	dropping := map[string]uint64{}
	for name, c := range cs.byName {
		if c.Dropped != 0 {
			dropping[name] = c.Dropped
		}
	}
	return dropping
}

// Acked returns the position up to which no consumer needs the log, and whether there is any that will need it.
func (cs *Consumers) Acked(log store.ChangeLog) (position uint64, needed bool) {
	position = log.Head
	for _, c := range cs.byName {
		if p := c.ack.Position; c.Dropped == 0 && !p.lapsed(log, c.Consumer) {
			position, needed = min(position, p.Log), true
		}
	}
	return position, needed
}
