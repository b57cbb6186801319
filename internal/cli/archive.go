package cli

import (
	"time"

	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

// archiveFlags set up a server's object storage.
type archiveFlags struct {
	Archive      string `env:"DRIFTPROOF_ARCHIVE" file:"or URL" placeholder:"URL" help:"Move old history to s3://BUCKET/PREFIX?endpoint=URL&region=REGION, or to a folder that all nodes share. The same on every server and storage node."`
	ArchiveAfter age    `env:"DRIFTPROOF_ARCHIVE_AFTER" default:"1h" placeholder:"AGE" help:"Keep history on the local disk for this long, such as 6h or 2d. The default is 1h."`
}

func (f archiveFlags) storageOptions(cluster string) (o storage.Options, err error) {
	if f.Archive != "" {
		o.KeepLocal = time.Duration(f.ArchiveAfter)
		o.Bucket, err = archive.OpenBucket(f.Archive, cluster)
	}
	return o, err
}
