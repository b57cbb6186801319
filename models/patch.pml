/*
 * An erasure's patch of an archived run, which the store puts together from the old object, and which no node has on its disk.
 *
 * The check is that the old object goes only if the patch is sound, or the old one was not, and that nothing spoils the patch afterward.
 * Two leaders may make the same patch. The old object may rot at any time, and a copy of it then is damaged too. The store may also
 * copy wrongly. It gives the checksum of the bytes that it has put together, or one that it was told, or none.
 * It ignores the condition that an object must be new, and a request to join an upload's parts may come at any time until that is aborted.
 * That a patch rots between its making and the deletion is left out: it is like rot just afterward. collect.pml has the other faults.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE        0
#define TRUST_COPY  1 /* a patch that the store has taken counts as sound */
#define TELL_SUM    2 /* the node sends the checksum that it expects, which the store may only repeat */
#define OVERWRITE   3 /* an upload goes on though an object of its name is there once it has begun */
#define NO_ABORT    4 /* a patch is read back while another upload of its name can still end */

#define ABSENT  0
#define SOUND   1
#define DAMAGED 2

byte old = SOUND, patch;
/* `told` is what the store's checksum says of the patch. */
byte told;
bool committed, deletedSound;

#define CHECK assert(!deletedSound || patch == SOUND)
#define HOLDS (FLAW == TRUST_COPY && patch != ABSENT || told == SOUND || told == ABSENT && patch == SOUND)

bool begun[2];

active [2] proctype upload() {
	byte parts;
	begun[_pid] = true;
end1:	patch == ABSENT || FLAW == OVERWRITE;
end2:	atomic { old != ABSENT -> if :: parts = old :: parts = DAMAGED fi }
end3:	atomic {
		begun[_pid] ->
		patch = parts;
		if
		:: told = parts
		:: told = ABSENT
		:: FLAW == TELL_SUM -> told = SOUND
		fi;
		CHECK
	}
}

active [2] proctype leader() {
end1:	patch != ABSENT;
	if
	:: FLAW != NO_ABORT -> begun[0] = false; begun[1] = false
	:: else
	fi;
end2:	atomic { HOLDS -> committed = true }
end3:	atomic { committed && HOLDS -> deletedSound = deletedSound || old == SOUND; old = ABSENT; CHECK }
}

active proctype rot() {
end:	atomic { old == SOUND -> old = DAMAGED }
}
