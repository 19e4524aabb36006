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
	ErrRestored         = errors.New("the mirror was restored from a backup, and this consumer may have had changes that it no longer has")
	ErrOtherCluster     = errors.New("the cursor comes from another cluster, or from before a restore")
)

// ClusterMark shortens a cluster's ID for positions and consumers' rows. It is never 0.
func ClusterMark(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) | 1 }

// Lineage returns the mark of the earliest cluster that a log knows of, or 0.
func Lineage(log store.ChangeLog) uint32 { return cmp.Or(log.Lineage, log.Former, log.Cluster) }

// Era tells a cluster from those that it was restored from.
type Era struct {
	Cluster uint32
	// From is the cluster of its backup, or 0.
	From    uint32
	Rewound time.Duration
	// DatedShards is the number of shards if slots keep to the date, and otherwise 0. See [Consumers.Permit].
	DatedShards int
	// Ahead is how many microseconds those slots are ahead of the date.
	Ahead uint64
}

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
	cs := &Consumers{era: era, view: v, byName: map[string]*consumer{}}
	for _, row := range rows {
		cs.byName[row.Name] = &consumer{row, acks[row.ID], 2}
	}
	return cs, err
}

// Format1Consumer is a consumer that was an app, and the end of its log.
type Format1Consumer struct {
	App  store.App
	Head uint64
}

// Start begins the log if the shard has none, takes over the consumers of format 1,
// and notes where the log stands if the shard has just been restored.
func (cs *Consumers) Start(u Update, old []Format1Consumer) {
	log := &u.Header.Changes
	log.Lineage = cmp.Or(Lineage(*log), cs.era.From, cs.era.Cluster)
	if log.Named == 0 {
		log.Named = namedBefore(u.Header)
		cs.Renumber(u, math.MaxUint64) // Format 2 made other items of some entries.
	}
	if log.Head != 0 && log.Rewound == cs.era.Rewound {
		noteGap(u)
	} else if log.Head == 0 {
		log.Loads, log.Format1Loads = u.Header.LastRepo, u.Header.LastRepo
		log.Began, log.AllNumbered = Tick(log, u.Now), u.Header.LastRepo == 0
	}
	restored := log.Rewound != cs.era.Rewound
	if restored {
		noteRestore(u)
	}
	log.Cluster, log.Rewound = cs.era.Cluster, cs.era.Rewound
	for _, o := range old {
		c := cs.add(u, o.App.Name, o.App.Spec)
		c.Own, c.HiddenBy, c.Rewound = &store.OwnLog{App: o.App.ID, Start: o.App.Start, Head: o.Head}, 0, o.App.Rewound
		c.ack.Position = Position{Own: min(max(o.App.Acked, o.App.Start), o.Head)}
		c.SlotShift = 0 // It was for the ack that this one replaces.
		if o.App.Lapsed {
			c.Own.Start = o.Head + 1
		}
		if o.App.Dropping {
			c.Dropped = c.Began
		}
		u.ForgetApp(o.App.ID)
		c.put(u)
	}
	for _, c := range cs.byName {
		if p := &c.ack.Position; restored && p.Slot == 0 && cs.era.DatedShards != 0 {
			p.Slot = p.Own // The date has too few slots to give one to each byte.
			c.ack.Put(u.Writes, c.ID)
		}
		if restored {
			cs.shift(u, c, 0)
		}
		older := log.Format < 4
		if older {
			cs.upgradeToFormat4(u, c)
		}
		// An old restore of format 1 is new to the log, but not to a consumer that has gone on since.
		if behind := c.Rewound != cs.era.Rewound && !c.Restored; behind || restored || older {
			c.Restored = c.Restored || behind
			u.PutConsumer(c.Consumer)
		}
	}
	log.Format = version.First
}

func (cs *Consumers) add(u Update, name string, spec []byte) *consumer {
	log := &u.Header.Changes
	log.LastConsumer++
	began := Tick(log, u.Now)
	c := &consumer{
		store.Consumer{ID: log.LastConsumer, Name: name, Spec: spec, Began: began, HiddenBy: began, Rewound: cs.era.Rewound},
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
	} else if c.Restored || c.AckInDoubt || c.Refused {
		if c.Restored { // After a trusted disk, the operator says that nothing was lost.
			c.Resumed = Tick(&u.Header.Changes, u.Now)
			if c.Began > u.Header.Changes.Backup && c.Own == nil { // The backup lacks it, so its "now" was in the lost time.
				c.ack.Position.Loads = 0
			}
			notify(u, c.ID, turnsAgain)
		}
		cs.resume(u, c)
	} else if log := u.Header.Changes; checkSure(log, c.Consumer, c.givesOutSlots()) != nil {
		c.Excused = log.Unsure
		u.PutConsumer(c.Consumer)
	}
}

// RefusesNewNames reports whether a shard may have lost consumers, which it cannot tell from new ones.
func RefusesNewNames(log store.ChangeLog) bool { return log.Backup != 0 || log.Trusted != 0 }

// One bit of an admission is flipped if it was a resume.
const (
	byDrop   = 0
	byResume = 1 << 31
)

// admit records an operator's word that a consumer of this name may be created.
func (cs *Consumers) admit(u Update, name string, by uint32) {
	if log := u.Header.Changes; RefusesNewNames(log) {
		u.PutAdmitted(name, cs.admission(log)^by)
	}
}

// admission changes with each restore and each trusted disk, since that word may have been used in what they lost. It is never 0.
func (cs *Consumers) admission(log store.ChangeLog) uint32 {
	return cs.era.Cluster ^ uint32(log.Trusted<<1)
}

func (cs *Consumers) resume(u Update, c *consumer) {
	c.Restored, c.AckInDoubt, c.Refused, c.Rewound = false, false, false, cs.era.Rewound
	c.put(u)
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

// Mark stores a page's marks, and returns a position that only replicas which have them reach.
func (cs *Consumers) Mark(u Update, of store.Consumer, marks []store.Mark) (uint64, error) {
	if c := cs.byName[of.Name]; c == nil || c.ID != of.ID {
		return 0, ErrUnknownConsumer
	} else if !c.Marked {
		c.Marked = true
		u.PutConsumer(c.Consumer)
	}
	for _, m := range marks {
		u.PutMark(of.ID, m)
	}
	return Tick(&u.Header.Changes, u.Now), nil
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
		u.Header.LogFloor = max(u.Header.LogFloor, slot+c.SlotShift+unackedSlots, c.Permitted)
	}
	u.DeleteConsumer(c.ID)
	delete(cs.byName, name)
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

// OwnLogDue returns a consumer whose log of format 1 is to be deleted, or "": it has
// acked all of that log, or the log is older than a position.
func (cs *Consumers) OwnLogDue(before uint64) string {
	for name, c := range cs.byName {
		if c.Own != nil && !c.Own.Deleted && (c.ack.Position.Own == 0 || c.Own.Start > c.Own.Head || c.Began < before) {
			return name
		}
	}
	return ""
}

// DeleteOwnLog deletes that log.
func (cs *Consumers) DeleteOwnLog(u Update, v store.View, name string) error {
	c := cs.byName[name]
	if c == nil {
		return nil
	}
	err := c.deleteOwnLog(u, v)
	if err == nil {
		u.PutConsumer(c.Consumer)
	}
	return err
}

func (c *consumer) deleteOwnLog(u Update, v store.View) error {
	if c.Own == nil || c.Own.Deleted {
		return nil
	}
	w := u.Shard.NewWrites()
	if _, err := w.TrimLog(v, store.App{ID: c.Own.App}, math.MaxUint64); err != nil {
		return err
	}
	u.Add(w)
	c.Own = &store.OwnLog{App: c.Own.App, Start: max(c.Own.Start, c.Own.Head), Head: c.Own.Head, Deleted: true}
	return nil
}
