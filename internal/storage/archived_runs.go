package storage

import "github.com/driftproof/driftproof/internal/storage/catalog"

func (a archivedSet) InstallAll(drafts ...*catalog.Draft) error { return a.s.install(drafts...) }
