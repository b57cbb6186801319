package cli

import (
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/backup"
)

const keepRules, dropRules = "keep", "drop"

func checkRetention(choice string) error {
	if choice != "" && choice != keepRules && choice != dropRules {
		return fmt.Errorf("--retention takes %s or %s", keepRules, dropRules)
	}
	return nil
}

// decideRules lists the backup's retention rules, and has the operator say whether they still hold. A rule that was lifted
// since the backup would delete events as soon as the new cluster starts. It is all or none, because a stream that loses its
// own rule falls under a wider one.
func (c restoreCmd) decideRules(a *app, b *backup.Backup) error {
	rules, _ := b.State.Rules()
	if len(rules) == 0 {
		return nil
	}
	rows := [][]any{{"RETENTION RULE", "MATCH", "MAX_AGE", "MAX_BYTES", "OPTIONS"}}
	for _, r := range rules {
		rows = append(rows, ruleView{Name: r.GetName(), Prefix: r.GetIsPrefix(), MaxAgeMs: r.MaxAge().Milliseconds(), MaxBytes: r.GetMaxBytes(), Ambiguous: r.GetAmbiguous(),
			Strict: b.State.AsUpgraded(r).GetStrict(), WaitFor: r.GetWaitFor()}.cells())
	}
	a.out.table(rows)
	choose := fmt.Sprintf("A backup cannot tell which retention rules were removed or eased after it was taken, and they delete events as soon as the new cluster starts. "+
		"If all of those above still hold, restore with --retention %s. If not, give --retention %s, and then set the right ones", keepRules, dropRules)
	switch {
	case c.Retention == dropRules:
		b.State.DropRules()
		a.out.printf("The new cluster has none of these rules. Set those that you need with `driftproof retention set`.\n")
	case c.Retention == "" && c.Check:
		a.out.printf("%s.\n", choose)
	case c.Retention == "":
		return errors.New("nothing was restored. " + choose)
	}
	return nil
}
