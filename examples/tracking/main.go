// Tracking is a parcel-tracking system that needs no server but Driftproof. docs/guide/inboxes.md explains it, and demo.sh runs it through faults.
//
//	driftproof inbox create arrivals --partitions 4
//	driftproof pool create depots --shards 64 --partitions 4
//	driftproof retention set arrivals/ --prefix --max-age 2d
//	driftproof retention set depot-state/ --prefix --max-bytes 1GiB
//	tracking work &
//	tracking serve 127.0.0.1:8080 &
//	echo '{"parcel": "p17", "depot": "oslo", "note": "loaded", "to": "kiel"}' | tracking scan monday.log
//	curl 127.0.0.1:8080/parcels/p17
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

const inbox, pool, snapshots = "arrivals", "depots", "depot-state"

type scan struct {
	Parcel string `json:"parcel"`
	Depot  string `json:"depot"`
	Note   string `json:"note"`
	To     string `json:"to,omitempty"` // the depot that the parcel leaves for
}

func main() {
	if err := run(driftproof.Config{IdentityDir: os.ExpandEnv("$HOME/.cache/driftproof")}, os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(config driftproof.Config, args []string) error {
	ctx := context.Background()
	client, err := driftproof.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()
	switch {
	case len(args) == 2 && args[0] == "scan":
		return publishScans(ctx, client, args[1])
	case len(args) == 1 && args[0] == "work":
		ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		defer stop()
		return client.WorkBlocks(ctx, pool, func(b *driftproof.Block) error { return work(client, b) })
	case len(args) == 2 && args[0] == "serve":
		http.HandleFunc("GET /parcels/{id}", func(w http.ResponseWriter, r *http.Request) { showParcel(client, w, r) })
		return http.ListenAndServe(args[1], nil)
	}
	return errors.New("usage: tracking scan LOG | work | serve ADDRESS")
}

// publishScans publishes a scanner's log from standard input. Run it again after a crash, and it leaves out what is stored.
func publishScans(ctx context.Context, client *driftproof.Client, logName string) error {
	producer, err := client.NewProducer(ctx, inbox, driftproof.ProducerOptions{ID: logName})
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		var s scan
		if json.Unmarshal(lines.Bytes(), &s) != nil || !s.valid() {
			return fmt.Errorf("line %d is not a scan with a parcel and a depot", producer.Next())
		} else if err := producer.Send(ctx, driftproof.Message{Subject: s.Depot, Data: lines.Bytes()}); err != nil {
			return err
		}
	}
	_, err = producer.Flush(ctx) // it fails if another log was published under this name
	return errors.Join(err, lines.Err())
}

func (s scan) valid() bool {
	return s.Parcel != "" && s.Depot != "" && driftproof.CheckSubject(s.Parcel+s.Depot+s.To) == nil
}

// work reads the block's scans, and passes on the notices that they make.
func work(client *driftproof.Client, b *driftproof.Block) error {
	var relay errgroup.Group
	ctx, stop := context.WithCancel(b.Draining())
	relay.Go(func() error {
		if err := handOver(ctx, client, fmt.Sprint(pool, "/", b.First())); ctx.Err() == nil {
			return errors.Join(err, b.Release(context.Background())) // so that the next holder tries again
		}
		return nil
	})
	err := b.ReadInboxWithState(inbox, snapshots, newTracker(b))
	stop()
	return errors.Join(err, relay.Wait())
}

// handOver publishes a stream of notices. Each goes under its number in that stream, so it arrives once, whoever sends it.
func handOver(ctx context.Context, client *driftproof.Client, notices string) error {
	producer, err := client.NewProducer(ctx, inbox, driftproof.ProducerOptions{ID: notices, Resume: true})
	if err != nil {
		return err
	}
	// A recovery takes the producer's number back together with the stream, so the number needs no mark of its own.
	for e, err := range client.Read(ctx, notices, driftproof.ReadOptions{From: driftproof.Seq(producer.Next()), Mark: "any", Follow: true}) {
		if gone, ok := errors.AsType[*driftproof.TrimmedError](err); ok { // a producer cannot leave out numbers
			return fmt.Errorf("%w; to go on without those notices, run `yes '{}' | head -n %d | driftproof publish %s --producer %s --from %d`",
				err, uint64(gone.First)-producer.Next(), inbox, notices, producer.Next())
		}
		var s scan
		if err := errors.Join(err, json.Unmarshal(e.Data, &s)); err != nil {
			return err
		} else if err := producer.Send(ctx, driftproof.Message{Subject: s.Depot, Data: e.Data}); err != nil {
			return err
		}
	}
	return nil
}

// showParcel sends a parcel's history over all depots, and then each new scan as it comes.
func showParcel(client *driftproof.Client, w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	for page, err := range client.Feed(r.Context(), driftproof.FeedOptions{Prefix: pool, Subject: r.PathValue("id"), Follow: true, SkipTrimmed: true}) {
		if r.Context().Err() != nil {
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		for _, e := range page.Events {
			fmt.Fprintf(w, "%s\n", e.Data)
		}
		_ = http.NewResponseController(w).Flush() // if the viewer has left, the feed ends
	}
}
