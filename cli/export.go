package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/export/files"
)

const (
	manifestName = "export.json"
	// exportPatience is the longest silence of a node.
	exportPatience = 60 * export.Heartbeat
	// exportGrace is how long an interrupted export waits to hear whether it has a consumer.
	exportGrace      = 3 * time.Second
	maxExportWorkers = 256
)

type exportCmd struct {
	client
	Dir      string   `arg:"" help:"The directory to create, or a new folder like s3://bucket/export."`
	Only     []string `group:"Export" placeholder:"NSID" help:"Write only these collections, like app.bsky.feed.post,app.bsky.graph.*"`
	Consumer string   `group:"Export" placeholder:"NAME" help:"Leave a new consumer of this name, whose feed goes on exactly from the export. With --follow it is the folder's own (default lake)."`
	Detail   string   `group:"Export" default:"full" enum:"full,new" help:"That consumer's detail: full (default) or new."`
	Workers  int      `group:"Export" placeholder:"N" help:"How many files to write at once (default: one for each core, or 1 with --follow)."`
	Zstd     bool     `group:"Export" help:"Compress with zstd and not Snappy, for smaller files that take longer."`
	followFlags
}

// manifest says what an export holds. With a consumer, it has the parameters with which to go on.
type manifest struct {
	Repos       int64    `json:"repos"`
	Records     int64    `json:"records"`
	Collections []string `json:"collections,omitempty"`
	Consumer    string   `json:"consumer,omitempty"`
	Detail      string   `json:"detail,omitempty"`
	Cursor      string   `json:"cursor,omitempty"`
	// Partial has the reasons why it may lack something.
	Partial []string `json:"partial,omitempty"`
}

// exportTarget is where an export goes.
type exportTarget struct {
	name     string
	dir      string                  // takes the files first
	finished func(path string) error // may be nil
	publish  func() error            // once dir has the manifest
	tidy     func() error            // removes what lies outside dir and was not published
}

// dirTarget gives the directory its name only once it is whole and on disk.
func dirTarget(dir, suffix string) (*exportTarget, error) {
	if _, err := os.Lstat(dir); err == nil {
		return nil, usageError{fmt.Errorf("%s exists; name a new directory", dir)}
	}
	partial := dir + ".partial-" + suffix
	return &exportTarget{name: dir, dir: partial, publish: func() error { return publish(partial, dir) }, tidy: func() error { return nil }}, os.Mkdir(partial, 0o777)
}

func (c *exportCmd) Run(ctx context.Context, out io.Writer, logs logOutput) (err error) {
	suffix, began := rand.Text()[:8], time.Now()
	var to *exportTarget
	switch {
	case c.Workers < 0 || c.Workers > maxExportWorkers:
		err = usageError{fmt.Errorf("--workers must be from 1 to %d", maxExportWorkers)}
	case c.Follow:
		return c.follow(ctx, out, logs)
	case c.followFlags != followFlags{}:
		err = usageError{errors.New("--every and --keep need --follow")}
	case bucket.IsAddress(c.Dir):
		to, err = bucketTarget(ctx, bucket.Open, c.Dir, suffix)
	default:
		to, err = dirTarget(filepath.Clean(c.Dir), suffix)
	}
	if err != nil {
		return err
	}
	defer os.RemoveAll(to.dir)
	defer func() { err = errors.Join(err, to.tidy()) }()

	consumer := cmp.Or(c.Consumer, export.TemporaryPrefix+suffix)
	m, created, err := c.download(ctx, to, consumer)
	if err == nil {
		text, _ := json.MarshalIndent(m, "", "  ") // Strings and numbers always marshal.
		err = os.WriteFile(filepath.Join(to.dir, manifestName), append(text, '\n'), 0o666)
	}
	if err == nil {
		err = to.publish()
	}
	if err == nil {
		_, err = fmt.Fprintf(out, "Wrote %s records of %s repos to %s in %v.\n", humanize.Comma(m.Records), humanize.Comma(m.Repos), to.name, time.Since(began).Round(time.Millisecond))
	}
	if err == nil && m.Partial != nil {
		_, err = fmt.Fprintf(out, "The export is partial (%s), as %s says. `atmirror status` shows what the mirror lacks.\n", strings.Join(m.Partial, ", "), manifestName)
	}
	if err == nil && c.Consumer != "" {
		query := url.Values{"cursor": {m.Cursor}, "detail": {m.Detail}, "collections": m.Collections}
		_, err = fmt.Fprintf(out, "The feed goes on from there at /v1/feed/%s?%s\n", consumer, query.Encode())
	} else if created {
		if dropErr := c.call(context.WithoutCancel(ctx), http.MethodDelete, "/v1/consumers/"+consumer, nil, nil); dropErr != nil {
			err = errors.Join(err, fmt.Errorf("the export's consumer is left over, so run `consumers drop %s`: %w", consumer, dropErr))
		}
	}
	return err
}

// download also reports whether the node has created the consumer.
func (c *exportCmd) download(ctx context.Context, to *exportTarget, consumer string) (m manifest, created bool, err error) {
	request, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	silence := time.AfterFunc(exportPatience, func() { cancel(errors.New("the node has fallen silent")) })
	defer silence.Stop()
	m.Collections = trimmed(c.Only)
	var connected atomic.Bool
	request = httptrace.WithClientTrace(request, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	stop := func() { cancel(context.Cause(ctx)) }
	defer context.AfterFunc(ctx, func() { time.AfterFunc(exportGrace, stop) })()
	frames, err := c.open(request, http.MethodPost, export.Path+url.PathEscape(consumer)+"?"+export.FirstSeenQuery, export.Request{Version: export.Version, Detail: c.Detail, Collections: m.Collections, Temporary: c.Consumer == ""})
	if err != nil {
		if connected.Load() && !errors.As(err, new(refusal)) {
			// It is not dropped here: the name may be another's, or the node may still be creating it.
			err = fmt.Errorf("%w\nthe export's consumer may be left over, so unless something else uses that name run `consumers drop %s`", err, consumer)
		}
		return m, false, err
	}
	defer frames.Close()
	if reasons := frames.(openReply).header.Get(httpjson.PartialHeader); reasons != "" {
		m.Partial = strings.Split(printable(reasons), ", ")
	}
	defer context.AfterFunc(ctx, stop)()
	silence.Stop()
	options := files.Options{Workers: cmp.Or(c.Workers, runtime.GOMAXPROCS(0)), Zstd: c.Zstd, Finished: to.finished}
	sum, err := files.Write(to.dir, watchedReader{frames, silence}, options)
	if m.Repos, m.Records = sum.Repos, sum.Records; c.Consumer != "" {
		m.Consumer, m.Detail, m.Cursor = consumer, c.Detail, sum.Cursor
	}
	return m, true, err
}

// watchedReader runs a timer only while it waits for the node, since an upload may hold the reading up.
type watchedReader struct {
	io.Reader
	silence *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.silence.Reset(exportPatience)
	defer r.silence.Stop()
	return r.Reader.Read(p)
}

func publish(partial, dir string) error {
	for _, name := range []string{manifestName, files.RecordsDir, files.ReposDir, "."} {
		if err := syncPath(filepath.Join(partial, name)); err != nil {
			return err
		}
	}
	if err := os.Rename(partial, dir); err != nil {
		return err
	}
	return syncPath(filepath.Dir(dir))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
