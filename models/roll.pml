/*
 * When a leader that has started without its witness may end its inquiry early: internal/authority/replica/roll_call.go.
 *
 * Three gateways link to the leader, lose their links, restart and are told marks, in any order. The servers' disks then go back by the
 * last entry. One gateway stays silent, and either of the others may answer. If the new leader goes on early, and the silent one knows of
 * the lost entry, then it must have linked after the last mark of each that answers, and after the log's last leader began.
 * No answer can tell of such a gateway.
 *
 * A set of gateways is a bit mask, which stands for its checksum.
 *
 * -DFLAW     NONE, or one of the rejected rules
 * -DENTRIES  how many are committed, of which each new leader takes one
 */
#define NONE       0
#define NO_MARK    1 /* no gateway need have outlived the reboot */
#define ANY_LEADER 2 /* a mark from an earlier leader is enough */
#define ONE_MARK   3 /* one mark that names just those who have answered is enough */
#define COUNTED    4 /* a mark says only how many gateways there are */

#define SILENT 2
#define has(set, g) (((set) >> (g) & 1) == 1)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))

#define shows(g)   (has(answered, g) && seen[g] > 0)
#define halts(g)   (shows(g) && seen[g] == ENTRIES)
#define agrees(g)  (!shows(g) || (FLAW == COUNTED -> size(roll[g]) == size(answered) : roll[g] == answered))
#define attests(g) (shows(g) && (seen[g] >= leaderBegan || FLAW == ANY_LEADER))
#define goesOn (FLAW == ONE_MARK -> attests(0) && agrees(0) || attests(1) && agrees(1) : \
	agrees(0) && agrees(1) && (attests(0) || attests(1) || FLAW == NO_MARK))

/* The leader makes a mark when it applies an entry, so that names the gateways that were linked then. */
byte index = 1, leaderBegan = 1, linked, marked;
/* Each gateway's last mark. */
byte seen[2], roll[2];
/* The index when the silent gateway made its link. */
byte cameAt;

inline act(g) {
	if
	:: linked = linked ^ 1 << g
	:: has(linked, g) && index > seen[g] -> seen[g] = index; roll[g] = marked
	:: !has(linked, g) -> seen[g] = 0; roll[g] = 0
	fi
}

active proctype cluster() {
	byte answered;
	do
	:: atomic { act(0) }
	:: atomic { act(1) }
	:: atomic { linked = linked ^ 1 << SILENT; cameAt = (has(linked, SILENT) -> index : 0) }
	:: atomic { index < ENTRIES -> index++; marked = linked }
	:: atomic { index < ENTRIES - 1 -> index++; marked = linked; leaderBegan = index }
	:: atomic { index == ENTRIES && has(linked, SILENT) ->
		select(answered: 0 .. 3);
		if
		:: goesOn && !halts(0) && !halts(1) -> assert(cameAt >= leaderBegan && (!shows(0) || cameAt >= seen[0]) && (!shows(1) || cameAt >= seen[1]))
		:: else
		fi;
		answered = 0 }
	od
}
