package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/driftproof/driftproof"
)

// An owner is the export to which a place belongs. Each share has a bookmark that names it from before the first event is read,
// so a share with none is never taken for a new one.
type owner struct {
	Cluster string `json:"cluster"`
	Group   string `json:"group"`
	Prefix  string `json:"prefix"`
	Shares  int    `json:"shares"`
}

func (o owner) String() string {
	return fmt.Sprintf("the group %q of the cluster %s, with the prefix %q and %d shares", o.Group, o.Cluster, o.Prefix, o.Shares)
}

func ownerOf(ctx context.Context, client *driftproof.Client, group string) (owner, error) {
	info, err := client.Admin().Pool(ctx, group)
	if err != nil {
		return owner{}, err
	} else if info.Group == nil {
		return owner{}, fmt.Errorf("%q is not a consumer group", group)
	}
	return owner{client.Cluster(), group, info.Group.Prefix, info.Group.Shares}, nil
}

// isUsed reports whether a group may have been read. A seek counts, since it replaces the positions that would show that.
func isUsed(ctx context.Context, client *driftproof.Client, o owner) (bool, error) {
	for i := range o.Shares {
		if share, err := client.Describe(ctx, fmt.Sprint(o.Group, "/", i)); err != nil || len(share.Cursor) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// oldMark is the file that release 0.7.0 left in a place. Its bookmarks name no owner.
const oldMark = "_driftproof-export"

// claim refuses a place that is not this export's. With isNew it takes one that has no owner, if the group's past fits: so the flag
// does not let an export begin again under a bare mount point. The past must be older than the call, since other copies may be starting too.
func claim(ctx context.Context, to store, o owner, used, isNew bool) error {
	_, err := readSmall(ctx, to, oldMark)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	old, all := err == nil, make([]*series, o.Shares)
	for share := range all {
		all[share] = &series{store: to, share: share, latest: bookmark{owner: o}}
		stored, text, err := all[share].stored(ctx)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if share == 0 && stored.owner == o {
			return nil
		}
		old = old || text != nil && stored.owner != o
	}
	switch {
	case old && !used:
		return fmt.Errorf("the place has an earlier export's files, and the group %q has never been read: give a new group a new folder", o.Group)
	case old && !isNew:
		return fmt.Errorf("release 0.7.0 has written this place: stop all copies of that release, check that it is the place of the group %q, and start once with --new-folder", o.Group)
	case !old && used:
		return fmt.Errorf("the group %q has been read before, or moved, and the place lacks %s: check its address, and that it is mounted. "+
			"To export all kept events again, take a new group and a new folder", o.Group, all[0].bookmarkName())
	case !isNew:
		return errors.New("the place has no export yet: check its address, and that it is mounted. If it is the right one, start once with --new-folder")
	}
	for _, s := range slices.Backward(all) { // the first share's bookmark says that all are there
		if err := s.begin(ctx); err != nil {
			return err
		}
	}
	_ = to.remove(ctx, oldMark) // it counts only if the first bookmark is lost
	return nil
}
