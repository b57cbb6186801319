/*
 * An archived run and its rewrite, in a folder whose names outlast a power cut only once they are synced.
 *
 * The check is that the cluster never deletes the last sound copy of a kept event, and that a power cut takes none.
 * Version 1 of the run is the rewrite of version 0. An upload may stop at any step, and the next try goes on from what it finds.
 * The rewrite's object may be damaged once, at any time before the collector reads it. It may also be removed, at any time before
 * the collector's last look. No rule can guard against its loss during the deletion, which is like its loss just afterward.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE         0
#define NO_SYNC      1 /* an object that reads back counts as stored */
#define TRUST_LISTED 2 /* the collector deletes an object once its successor is listed */
#define LOOK_ONCE    3 /* it does not look for the successor again before the deletion */

#define ABSENT  0
#define SOUND   1
#define DAMAGED 2

byte object[2];
bool synced[2], committed[2], onDisk = true, mayDamage = true, mayRemove = true;

#define CHECK assert(onDisk || object[0] == SOUND || object[1] == SOUND)

active proctype uploader() {
	byte v;
end:	do
	:: atomic { onDisk && object[v] != SOUND -> object[v] = SOUND; synced[v] = false }
	:: onDisk && object[v] == SOUND ->
		if
		:: atomic { object[v] == SOUND -> synced[v] = synced[v] || FLAW != NO_SYNC; committed[v] = true }
			atomic { onDisk = false; CHECK }
		:: else
		fi
	:: atomic { v == 0 && !onDisk && object[0] == SOUND -> onDisk = true; v = 1 }
	od
}

active proctype collector() {
end:	atomic { committed[1] && (object[1] == SOUND || FLAW == TRUST_LISTED && object[1] != ABSENT) -> mayDamage = false }
end_look:
	atomic { object[1] != ABSENT || FLAW == LOOK_ONCE -> mayRemove = false }
	atomic { object[0] = ABSENT; CHECK }
}

active proctype faults() {
end:	do
	:: atomic { !synced[0] && object[0] != ABSENT -> object[0] = ABSENT; CHECK }
	:: atomic { !synced[1] && object[1] != ABSENT -> object[1] = ABSENT; CHECK }
	:: atomic { mayDamage && object[1] == SOUND -> object[1] = DAMAGED; mayDamage = false }
	:: atomic { mayRemove && object[1] != ABSENT -> object[1] = ABSENT; mayRemove = false }
	od
}
