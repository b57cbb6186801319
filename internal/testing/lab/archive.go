package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
	"github.com/driftproof/driftproof/internal/testing/lab/past"
)

// openBucket has this process serve a mock of S3 as the archive, if the scenario asks for one.
func (h *host) openBucket() error {
	delay := h.scenario.History.BucketDelay.Duration
	if delay == 0 {
		return nil
	}
	h.bucket = bucket.New(delay)
	address, server, err := h.bucket.Listen()
	if err == nil {
		h.archive, h.closers = address, append(h.closers, server)
	}
	return err
}

// useArchive tells the nodes of the archive, if there is one.
func (h *host) useArchive() {
	if h.archive == "" {
		return
	}
	for _, p := range h.with(serverRole, storageRole) {
		p.args = append(p.args, "--archive", h.archive, "--archive-after", h.scenario.History.KeepLocal().String())
		if h.indexCache > 0 {
			p.args = append(p.args, fmt.Sprint("--index-cache=", h.indexCache, "B"))
		}
		if h.bucket != nil {
			p.env = append(p.env, bucket.Env()...)
		}
	}
}

// found founds the cluster, and its archive, with the scenario's past if it has one.
func (h *host) found(ctx context.Context, config local.Config) (_ *local.Cluster, err error) {
	if err := h.openBucket(); err != nil {
		return nil, err
	}
	var stored *past.Stored
	if age := h.scenario.History.Past; age.Duration > 0 {
		if h.Program != "" {
			return nil, errors.New("history.past does not go with --program, since it is written in this commit's formats")
		}
		h.say("making up a past of %v", age)
		if stored, err = past.New(h.scenario).Store(ctx, h.archive); err != nil {
			return nil, err
		}
		config.Backup, h.indexCache = stored.Backup, stored.Evict()
	}
	cluster, err := local.Open(config)
	if err != nil {
		return nil, err
	}
	h.closers = append(h.closers, cluster)
	switch {
	case stored != nil:
		var folders []string
		for _, n := range cluster.Servers {
			folders = append(folders, n.Dir)
		}
		h.say("the past has %d runs", stored.Runs())
		err = stored.Place(ctx, cluster.ID, h.bucket.Put, folders)
	case h.bucket == nil && h.scenario.History.HasArchive():
		h.archive = filepath.Join(h.data(), "archive")
		err = os.MkdirAll(filepath.Join(h.archive, cluster.ID), 0o700)
	}
	h.founded = time.Now()
	return cluster, err
}
