package sim

import (
	"iter"
	"slices"
	"sync"
	"time"
)

// logChunk is the most lines that are ever copied when a log grows.
const logChunk = 4096

// Log is a server's requests in order of arrival. One that is still being answered has no Took.
// A log may have tens of millions of lines, so they are small and hold no pointer for the collector to follow.
type Log struct {
	mu     sync.Mutex
	chunks [][]logLine
	len    int
}

type logLine struct {
	at, took, bytes int64
	rev             Rev
	repo, records   int32
	status          int16
	endpoint        word
	since, whole    bool
	spoiled         bool
}

func (l *Log) add(line logLine) (index int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.len%logChunk == 0 {
		l.chunks = append(l.chunks, nil)
	}
	last := &l.chunks[l.len/logChunk]
	*last = append(*last, line)
	l.len++
	return l.len - 1
}

func (l *Log) addRequest(r Request) {
	l.add(logLine{
		at: r.At.UnixNano(), took: int64(r.Took), bytes: r.Bytes, rev: r.Rev, repo: int32(r.Repo), records: int32(r.Records),
		status: int16(r.Status), endpoint: wordOf(r.Endpoint), since: r.Since, whole: r.Whole, spoiled: r.Spoiled,
	})
}

func (l *Log) set(i int, line logLine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chunks[i/logChunk][i%logChunk] = line
}

// Len counts the requests so far.
func (l *Log) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.len
}

// At returns request i.
func (l *Log) At(i int) Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.chunks[i/logChunk][i%logChunk]
	return Request{
		At: time.Unix(0, line.at), Took: time.Duration(line.took), Endpoint: line.endpoint.String(), Repo: int(line.repo),
		Status: int(line.status), Bytes: line.bytes, Records: int(line.records), Rev: line.rev, Since: line.since, Whole: line.whole, Spoiled: line.spoiled,
	}
}

// All iterates over the requests that have come when it begins.
func (l *Log) All() iter.Seq2[int, Request] {
	return func(yield func(int, Request) bool) {
		for i := range l.Len() {
			if !yield(i, l.At(i)) {
				return
			}
		}
	}
}

func (l *Log) requests() []Request {
	requests := slices.Grow([]Request{}, l.Len())
	for _, r := range l.All() {
		requests = append(requests, r)
	}
	return requests
}
