#!/usr/bin/env bash
# Checks the models with Spin: each chosen design must be safe in every state, and each rejected one unsafe.
# With --large it also explores the larger bounds, which takes minutes and several GB.
set -euo pipefail
models=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# As many checks run at once as there are cores, and memory for.
gib_each=3
[ "${1:-}" != --large ] || gib_each=20
slots=$(awk -v each=$gib_each -v cores="$(nproc)" '/MemAvailable/ {n = int($2 / 1048576 / each); print n < 1 ? 1 : n < cores ? n : cores}' /proc/meminfo)
started=0

# expect safe|unsafe MODEL DEFINE...
expect() {
  while [ "$(jobs -rp | wc -l)" -ge "$slots" ]; do wait -n || true; done
  check "$@" &
  started=$((started + 1))
}

compile() { gcc "$1" -w -DSAFETY -DNOREDUCE -DMEMLIM=20000 -o pan pan.c; }

check() {
  local want=$1 model=$2 got=incomplete
  shift 2
  cd "$(mktemp -d -p "$work")"
  spin "${@/#/-D}" -a "$models/$model.pml" >spin.log || { cat spin.log; return 1; }
  # Most searches are over sooner than the compiler could optimize them.
  compile -O0
  if ! timeout 2 ./pan -m2000000 -w22 >pan.log; then
    compile -O2
    ./pan -m2000000 -w26 >pan.log || true
  fi
  if grep -q 'assertion violated' pan.log && ! grep -q 'invalid array index' pan.log; then
    got=unsafe
  elif grep -q 'errors: 0' pan.log && ! grep -qE 'too small|not completed|out of memory' pan.log; then
    got=safe
  fi
  printf '%-7s %-7s %s (%s states)\n' "$got" "$model" "$*" "$(awk '/states, stored/ {print $1}' pan.log)"
  [ "$got" = "$want" ] || { echo "expected $want:"; cat pan.log; return 1; }
  echo >>"$work/passed"
}

expect safe lease FLAW=NONE
for flaw in NO_HOLDER_MARGIN NO_SERVICE_MARGIN NO_EXTRA_CAP UNCAPPED_TICKS FROM_CONFIRMATION STALE_MEASUREMENT LEFT_SINCE_TICK; do
  expect unsafe lease FLAW=$flaw
done

expect safe excuse FLAW=NONE
for flaw in NO_EXCUSE NO_BOUND ADDS_UP TELLS; do
  expect unsafe excuse FLAW=$flaw
done

expect safe incarnation FLAW=NONE SERIALS=2 REBOOTS=2
for flaw in NO_DISK NO_WAIT SAME_ROUND; do
  expect unsafe incarnation FLAW=$flaw SERIALS=2 REBOOTS=2
done

three_losses=(TERMS=2 ENTRIES=2 LOSSES=3 LEAVES=0)
expect safe epoch FLAW=NONE "${three_losses[@]}"
for flaw in NO_EPOCH OWN_MARK NO_INHERIT ANY_TERM ANY_COMMIT KEEPS_TRUST STRANGER_SURE LAPSES_SURE; do
  expect unsafe epoch FLAW=$flaw "${three_losses[@]}"
done
leaving=(TERMS=2 ENTRIES=2 LOSSES=2 LEAVES=2)
expect safe epoch FLAW=NONE "${leaving[@]}"
for flaw in LEAVES_WHOLE LEAVES_CLEAN OLD_MARK; do
  expect unsafe epoch FLAW=$flaw "${leaving[@]}"
done

expect safe halt FLAW=NONE ENTRIES=3 TERMS=3
for flaw in NO_BARRIER NO_INQUIRY ONLY_INDEX ANY_EPOCH NOT_LOGGED EARLY_END ANY_LEADER TRUSTS_WITNESS EARLY_MARK NO_ANSWER LATE_FORK OWN_WITNESS OLD_ENTRIES OWN_DOUBT FOUNDED; do
  expect unsafe halt FLAW=$flaw ENTRIES=3 TERMS=3
done

expect safe inquiry FLAW=NONE
for flaw in POLLS_ONLY GATEWAY_ONLY NO_CUT; do
  expect unsafe inquiry FLAW=$flaw
done

expect safe fork FLAW=NONE ENTRIES=5
for flaw in LOG_END TRUSTS_GUESS SEEN_INDEX; do
  expect unsafe fork FLAW=$flaw ENTRIES=5
done

expect safe vouch FLAW=NONE
for flaw in NO_RECORD NO_REPORTS ANY_INDEX ANY_TERM; do
  expect unsafe vouch FLAW=$flaw
done

expect safe record FLAW=NONE ENTRIES=4
for flaw in GOES_ON ONLY_NAMES ONE_SLOT ANY_LOG CLEARS_FIRST NEW_FILE WHOLE_ACK WHOLE_COMMIT SPLIT_TRUST NONE_AGREES EARLY_FILE SILENT_START SKIPS_DAMAGE; do
  expect unsafe record FLAW=$flaw ENTRIES=4
done

expect safe earlier FLAW=NONE N=3 ENTRIES=4 TERMS=4
for flaw in NO_BYTES NO_MAJORITY UNCOMPARED ANY_INDEX NO_TAIL; do
  expect unsafe earlier FLAW=$flaw N=3 ENTRIES=4 TERMS=4
done
expect safe earlier FLAW=NONE N=5 ENTRIES=3 TERMS=3
expect unsafe earlier FLAW=NO_LEADER N=5 ENTRIES=3 TERMS=3

expect safe barrier FLAW=NONE N=3 TERMS=3
for flaw in ANY_TERM UNCOMMITTED UNSURE OLD_ROUND; do
  expect unsafe barrier FLAW=$flaw N=3 TERMS=3
done
expect unsafe barrier FLAW=ANY_PAIR N=5 TERMS=2

expect safe retired FLAW=NONE CHANGES=6
for flaw in REUSE NO_MARK ANY_LOG; do
  expect unsafe retired FLAW=$flaw CHANGES=6
done
expect safe retired FLAW=NONE CHANGES=4 MIXED
expect unsafe retired FLAW=NO_END CHANGES=4 MIXED

expect safe archive FLAW=NONE PLACES=3
for flaw in SAME_FOLDER NO_CLOSE CHECK_FIRST DELETE_UNREAD ERASE_MEANWHILE ERASE_CLOSED NO_MEMORY ANY_404; do
  expect unsafe archive FLAW=$flaw PLACES=2
done

expect safe collect FLAW=NONE
for flaw in NO_SYNC TRUST_LISTED LOOK_ONCE; do
  expect unsafe collect FLAW=$flaw
done

expect safe patch FLAW=NONE
for flaw in TRUST_COPY TELL_SUM OVERWRITE NO_ABORT; do
  expect unsafe patch FLAW=$flaw
done

expect safe parts FLAW=NONE
for flaw in TRUST_COMMIT FIRST_PART TRUST_WHOLE; do
  expect unsafe parts FLAW=$flaw
done

expect safe stray FLAW=NONE
for flaw in ONLY_COMMITTED COMMITS_ANY ONLY_FIRST ONLY_LISTED; do
  expect unsafe stray FLAW=$flaw
done

expect safe locator FLAW=NONE
for flaw in ASK_FIRST NO_ASKING NO_LEDGER LIST_FIRST BY_EXTENT; do
  expect unsafe locator FLAW=$flaw
done

expect safe sweep FLAW=NONE VERSIONS=4
for flaw in UNFILTERED UNCHECKED PRESENT_RULES PAST_RECOVERY SAME_VERSION SILENT_SEEK; do
  expect unsafe sweep FLAW=$flaw VERSIONS=4
done

# Each rejected rule is checked within bounds at which the chosen one is safe.
one_set=(APPENDS=2 CUTS=2 RESTARTS=2 CHANGES=0)
expect safe storage FLAW=NONE "${one_set[@]}"
for flaw in ANY_INCARNATION BLIND_RESTART ANY_WINDOW DROP_AT_OWN_SEAL SEAL_ON_ONE STALE_SEAL WHOLE_EARLY; do
  expect unsafe storage FLAW=$flaw "${one_set[@]}"
done
changing=(APPENDS=1 CUTS=1 RESTARTS=1 CHANGES=2)
expect safe storage FLAW=NONE "${changing[@]}"
for flaw in OLD_MAJORITY OLD_SEAL NO_COPYING DELETE_UNLISTED DELETE_ANEW FORGET_UNLISTED; do
  expect unsafe storage FLAW=$flaw "${changing[@]}"
done
expect safe storage FLAW=NONE APPENDS=1 CUTS=2 RESTARTS=1 CHANGES=1

expect safe kept FLAW=NONE WINDOWS=3 ARCHIVE=0
for flaw in DROP_WHEN_SEALED SPARE_OWN_NAMES BLANK_RESTART CLOSED_REPORT EARLY_DATE SHORT_SILENCE NO_RECEIPTS; do
  expect unsafe kept FLAW=$flaw WINDOWS=3 ARCHIVE=0
done
expect safe kept FLAW=NONE WINDOWS=2 ARCHIVE=1
for flaw in TRUST_INDEX SKIP_OLD EARLY_SAVE FORGET_FORMER; do
  expect unsafe kept FLAW=$flaw WINDOWS=2 ARCHIVE=1
done

expect safe cut FLAW=NONE EVENTS=2
for flaw in NO_ROLL PRESENT_END CUT_FIRST JOB_SURVIVES ANY_PEER OLD_RECEIPTS UNMARKED; do
  expect unsafe cut FLAW=$flaw EVENTS=2
done
expect safe cut FLAW=NONE EVENTS=2 PUNCH
expect unsafe cut FLAW=PUNCH_KEPT EVENTS=2 PUNCH
expect unsafe cut FLAW=NO_NOTE EVENTS=2 PUNCH

steady=(ENTRIES=4 VOTERS=3 WIPES=0) growing=(ENTRIES=3 VOTERS=1 WIPES=0) refilled=(ENTRIES=3 VOTERS=3 WIPES=1)
expect safe logged FLAW=NONE "${steady[@]}"
for flaw in DROP_AT_SNAPSHOT LATE_SNAPSHOT EAGER_SNAPSHOT; do
  expect unsafe logged FLAW=$flaw "${steady[@]}"
done
expect safe logged FLAW=NONE "${growing[@]}"
expect unsafe logged FLAW=EARLY_VOTE "${growing[@]}"
expect safe logged FLAW=NONE "${refilled[@]}"
expect unsafe logged FLAW=NO_RESCUE "${refilled[@]}"

expect safe move FLAW=NONE ENTRIES=7
for flaw in ANY_SET NO_BARRIER PRESENT_ONLY LAGGING_READ LAGGING_FEED PASS_FORMER; do
  expect unsafe move FLAW=$flaw ENTRIES=7
done

three=(N=3 TERMS=3 CANDIDATES=3 ROLLBACKS=1 REBOOTS=0)
expect unsafe unsure RULE=TRUSTING "${three[@]}"
expect unsafe unsure RULE=PLUS_ONE "${three[@]}" ONLY_LEADERS
expect safe unsure RULE=CHOSEN "${three[@]}"
late=(RULE=CHOSEN LATE_SYNC N=3 TERMS=2 CANDIDATES=3 ROLLBACKS=1 REBOOTS=0)
expect safe unsure "${late[@]}"
expect unsafe unsure "${late[@]}" SELF_COUNT
expect safe unsure RULE=CHOSEN N=3 TERMS=2 CANDIDATES=2 ROLLBACKS=0 REBOOTS=1 IN_ORDER LATE_SYNC REDO

# One server grows to three, and then one disk goes back.
grows=(RULE=CHOSEN N=3 TERMS=2 CANDIDATES=3 ROLLBACKS=1 REBOOTS=0 FIRST=1)
expect safe unsure "${grows[@]}"
expect unsafe unsure "${grows[@]}" LOG_ONLY

# Two of three are wiped, and know it.
known=(RULE=CHOSEN N=3 TERMS=2 CANDIDATES=2 ROLLBACKS=2 REBOOTS=0 IN_ORDER WIPES NO_NONCE KNOWN LATE_SYNC)
expect safe unsure "${known[@]}"
expect unsafe unsure "${known[@]}" ANY_LOSS
expect unsafe unsure "${known[@]}" NO_TERM
expect safe unsure "${known[@]}" VOUCH FALLIBLE=3
expect unsafe unsure "${known[@]}" VOUCH FALLIBLE=3 AT_ONCE
# One of the two does not know it.
expect safe unsure "${known[@]}" FALLIBLE=3 SILENT=2
expect unsafe unsure "${known[@]}" FALLIBLE=3 SILENT=2 NO_LAST_ACKED

# Two wipes among five. Up to symmetry they hit the two candidates (3), one of them and another
# server (5), or two others (12).
five=(N=5 TERMS=2 CANDIDATES=2 ROLLBACKS=2 REBOOTS=0 IN_ORDER WIPES NO_NONCE)
expect unsafe unsure RULE=MAJORITY "${five[@]}" FALLIBLE=12
expect unsafe unsure RULE=ONE_ROUND "${five[@]}" FALLIBLE=3
expect unsafe unsure RULE=FORGETFUL "${five[@]}" FALLIBLE=3
expect safe unsure RULE=CHOSEN "${five[@]}" FALLIBLE=3
if [ "${1:-}" = --large ]; then
  expect safe epoch FLAW=NONE TERMS=3 ENTRIES=3 LOSSES=2 LEAVES=0
  expect safe epoch FLAW=NONE TERMS=2 ENTRIES=2 LOSSES=3 LEAVES=1
  expect safe incarnation FLAW=NONE SERIALS=3 REBOOTS=3
  expect safe storage FLAW=NONE APPENDS=1 CUTS=2 RESTARTS=1 CHANGES=2
  expect safe unsure RULE=CHOSEN "${three[@]}" LATE_SYNC
  expect safe unsure RULE=CHOSEN N=3 TERMS=2 CANDIDATES=2 ROLLBACKS=0 REBOOTS=2 IN_ORDER LATE_SYNC REDO
  expect safe unsure RULE=CHOSEN "${five[@]}" FALLIBLE=3 LATE_SYNC
  expect safe unsure RULE=CHOSEN "${five[@]}" FALLIBLE=5
  expect safe unsure RULE=CHOSEN "${five[@]}" FALLIBLE=12
  expect safe unsure RULE=CHOSEN N=3 TERMS=2 CANDIDATES=2 ROLLBACKS=1 REBOOTS=1 IN_ORDER
  expect safe unsure RULE=CHOSEN N=5 TERMS=2 CANDIDATES=2 ROLLBACKS=2 REBOOTS=0 IN_ORDER WIPES NO_RECOVERY FALLIBLE=12
  expect safe unsure RULE=CHOSEN N=5 TERMS=2 CANDIDATES=2 ROLLBACKS=2 REBOOTS=0 IN_ORDER WIPES NO_RECOVERY FALLIBLE=5
  expect safe unsure RULE=CHOSEN N=5 TERMS=2 CANDIDATES=2 ROLLBACKS=2 REBOOTS=0 IN_ORDER WIPES NO_RECOVERY FALLIBLE=3
fi

wait
passed=$(wc -l <"$work/passed")
echo "$passed of $started checks came out as expected"
[ "$passed" -eq $started ]
