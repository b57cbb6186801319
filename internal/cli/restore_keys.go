package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

const allKeys = "all"

// keptKeys returns the ids that --keep-keys names.
func (c restoreCmd) keptKeys(b *backup.Backup) (ids []uint64, _ error) {
	var valid []uint64
	for _, k := range b.State.ValidKeys() {
		valid = append(valid, k.GetId())
	}
	if slices.Equal(c.KeepKeys, []string{allKeys}) {
		return valid, nil
	}
	for _, text := range c.KeepKeys {
		id, _ := strconv.ParseUint(text, 10, 64)
		if !slices.Contains(valid, id) {
			return nil, fmt.Errorf("--keep-keys takes %q or the ids of keys that were valid when the backup was taken, not %q: `restore --check` lists them", allKeys, text)
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids, nil
}

// showKeys lists the backup's keys, and what the restore does with each.
func showKeys(a *app, keys []*pb.Key, kept []uint64) {
	if len(keys) == 0 {
		return
	}
	rows := [][]any{{"KEY", "NAME", "ROLE", "PREFIX", "AFTER THE RESTORE"}}
	for _, k := range keys {
		fate := "revoked"
		if _, keep := slices.BinarySearch(kept, k.GetId()); keep {
			fate = "valid"
		}
		role := strings.ToLower(strings.TrimPrefix(k.GetRole().String(), "ROLE_"))
		rows = append(rows, []any{k.GetId(), k.GetName(), role, orDash(k.GetPrefix()), fate})
	}
	a.out.table(rows)
	if len(kept) == 0 {
		a.out.printf("A backup cannot tell which keys were revoked after it was taken. To keep some, restore with --keep-keys ID,ID.\n")
	} else {
		a.out.printf("A key names the cluster that it was made for. Give each client of a kept key the new id, in DRIFTPROOF_EXPECT_CLUSTER.\n")
	}
}

// replaceAdminKey makes an admin key if the restore has revoked the last one.
func (c restoreCmd) replaceAdminKey(a *app, cluster string, b *backup.Backup) error {
	if b.State.HasAdmin() {
		return nil
	}
	secret, hash := security.NewKey(cluster)
	if err := b.State.Restore().AddKey(security.FirstKey(hash)); err != nil {
		return err
	}
	file := filepath.Join(c.Dir, adminKeyFile)
	if err := security.WriteFile(file, []byte(secret+"\n")); err != nil {
		return err
	}
	a.out.printf("The new admin key is in %s.\n", file)
	return nil
}
