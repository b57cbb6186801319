//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

type kind string

// The kinds of entry, with the fields that each uses.
const (
	kindGrant     kind = "grant"     // Shard, Token; Seq and Cursor if known; Began if the shard was asked for by name
	kindHeld      kind = "held"      // Shard, Token: the lease was held at Began or later
	kindLost      kind = "lost"      // Shard, Token, Note
	kindSend      kind = "send"      // Shard, Batch, Count; Token and Seq if known; Cursor. Written before the call
	kindResult    kind = "result"    // Batch, Outcome, Note; Seq, unless the batch is a block's
	kindBatch     kind = "batch"     // Shard names a block; Token, Batch, Cursor; Seq counts the grant's batches. Its parts are sends
	kindConsumed  kind = "consumed"  // every share of the group has caught up, after all writing had stopped
	kindPublished kind = "published" // Producer: its events below Seq were confirmed. Shard names a relay, if they went to one
	kindCopied    kind = "copied"    // Shard is a relay's partition, which ends at Seq and has lost Count events to its limit. Its copy has Copied
	kindFound     kind = "found"     // Seq is a subject, and Found has the events with it, by producer; Began; Shard, as above
	kindRead      kind = "read"      // Pass, Shard, Spans, Began, Complete, Final; Seq is where the pass must start
	kindDescribe  kind = "describe"  // Shard, Token, Seq, Cursor, Began
	kindRevoke    kind = "revoke"    // Shard, Token: the service confirmed the revoke
	kindFault     kind = "fault"     // Note
	kindWild      kind = "wild"      // Note names a process whose clock was outside the bound from Began
	kindVouch     kind = "vouch"     // the servers had no leader at Began, and a vouch has given them one. Lease is the longest in use
	kindUpset     kind = "upset"     // Check, Note: work since Began went wrong in a way that only a vouch excuses
	kindCalm      kind = "calm"      // every fault is over
	kindMembers   kind = "members"   // Members: whom the operator has made the servers
	kindListed    kind = "listed"    // Members: whom a healthy status listed
	kindBackup    kind = "backup"    // Began; Note names a backup that succeeded
	kindReady     kind = "ready"     // Shard, Seq: where it ended on a server that was ready or healthy at Began or later
	kindAged      kind = "aged"      // Shard, Seq: an age rule deleted the event before Seq, which was sent at Began
	kindCrowded   kind = "crowded"   // Shard, Seq, Count: a size rule left that many events
	kindProbe     kind = "probe"     // Check, and a Note if it failed
	kindGaveUp    kind = "gave up"   // Lease: Work was told to end at Began, and returned without handing its shards on
	kindStop      kind = "stop"      // the worker ended in good order
)

type outcome string

const (
	stored    outcome = "stored"
	notStored outcome = "not stored"
	unknown   outcome = "unknown"
)

// entry is one line of a record. Times are the machine's true wall clock, in nanoseconds.
type entry struct {
	Kind kind
	// Who names the process, and is unique to one life of it.
	Who string `json:",omitempty"`
	// Backup is set if the process used the cluster that was restored from it.
	Backup string `json:",omitempty"`
	// What the entry tells of happened between Began and At.
	Began   int64 `json:",omitempty"`
	At      int64
	Shard   string        `json:",omitempty"`
	Token   uint64        `json:",omitempty"`
	Seq     uint64        `json:",omitempty"`
	Cursor  string        `json:",omitempty"`
	Batch   string        `json:",omitempty"`
	Lease   time.Duration `json:",omitempty"`
	Count   uint64        `json:",omitempty"`
	Outcome outcome       `json:",omitempty"`
	Members []int         `json:",omitempty"`
	// Whole names the block's batch of which a send is a part.
	Whole string `json:",omitempty"`
	// Share is set on what a consumer has read. Token is then the share's, and Count numbers the grant's pages.
	Share string `json:",omitempty"`
	// Pass joins the entries of one read, follow or feed.
	Pass  string `json:",omitempty"`
	Spans []span `json:",omitempty"`
	// Complete says that the pass has reached the end of Shard, or of all shards if that is empty.
	Complete bool `json:",omitempty"`
	// Final says that this is a whole stream, read after all writing had stopped.
	Final    bool                 `json:",omitempty"`
	Producer string               `json:",omitempty"`
	Found    map[string][]stretch `json:",omitempty"`
	Copied   []stretch            `json:",omitempty"`
	Check    string               `json:",omitempty"`
	Note     string               `json:",omitempty"`
}

func now() int64 { return time.Now().UnixNano() }

// recorder writes each entry at once, so that killing the process loses none.
type recorder struct {
	who, backup string
	file        *os.File
	ids         atomic.Uint64
}

func newRecorder(dir, name, backup string) (*recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	who := fmt.Sprintf("%s@%x", name, time.Now().UnixMicro()&(1<<36-1))
	file, err := os.OpenFile(filepath.Join(dir, who+".record"), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	return &recorder{who: who, backup: backup, file: file}, err
}

func (r *recorder) add(e entry) {
	e.Who, e.Backup, e.At = r.who, r.backup, now()
	line, err := json.Marshal(e)
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	if err != nil {
		log.Fatalf("cannot record: %v", err)
	}
}

// probe records whether a rule held when it was tried.
func (r *recorder) probe(check string, ok bool, format string, args ...any) {
	e := entry{Kind: kindProbe, Check: check}
	if !ok {
		e.Note = fmt.Sprintf(format, args...)
	}
	r.add(e)
}

// throughVouches repeats work that has lost its lease, or has met one of the other errors. Each time fails the check, unless a vouch explains it.
func (r *recorder) throughVouches(check string, work func() error, others ...error) error {
	for {
		began := now()
		err := work()
		if !slices.ContainsFunc(append(others, driftproof.ErrLost), func(kind error) bool { return errors.Is(err, kind) }) {
			return err
		}
		r.add(entry{Kind: kindUpset, Began: began, Check: check, Note: err.Error()})
	}
}

// newID names a batch or a pass.
func (r *recorder) newID() string { return fmt.Sprintf("%s.%d", r.who, r.ids.Add(1)) }

// load reads every record file at or below the paths. Each process's entries stay in their order.
func load(paths ...string) (entries []entry, err error) {
	for _, root := range paths {
		err = errors.Join(err, filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".record" {
				return err
			}
			entries, err = loadFile(entries, path)
			return err
		}))
	}
	return entries, err
}

func loadFile(entries []entry, path string) ([]entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return entries, err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return entries, nil // a last line without its end was torn by a kill
		}
		var e entry
		if err = errors.Join(err, json.Unmarshal(line, &e)); err != nil {
			return entries, fmt.Errorf("%s: %w", path, err)
		}
		entries = append(entries, e)
	}
}
