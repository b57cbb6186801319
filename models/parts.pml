/*
 * A stretch of history that one node has merged into one run, and the other has kept in two.
 *
 * Either node may lead, and archive what it has. A node that does not lead gives up its events for the committed objects: the whole run for
 * its parts, or the parts for the whole run. The check is that the cluster never gives up the last sound copy of either half.
 * One object may be lost at any time before some node has begun to rely on it, and the disk with the halves while the other has the whole.
 * A node may crash between any two steps, and goes on from its disk.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE         0
#define TRUST_COMMIT 1 /* a node gives up the whole run because its parts are committed */
#define FIRST_PART   2 /* it does so once the first part reads back */
#define TRUST_WHOLE  3 /* the collector deletes the parts because the whole run is committed */

#define WHOLE 2

/* Objects 0 and 1 are the halves. Node 0 has the whole run, and node 1 the halves. */
bool object[3], committed[3], hasWhole = true, hasHalf[2] = true, reliedOn[3];

#define SAFE(h) (hasWhole || hasHalf[h] || object[h] || object[WHOLE])
#define CHECK assert(SAFE(0) && SAFE(1))
#define READ(o) atomic { object[o] -> reliedOn[o] = true }

active proctype merged() {
end:	do
	:: atomic { hasWhole -> object[WHOLE] = true }
	:: atomic { hasWhole && object[WHOLE] -> committed[WHOLE] = true }
	:: atomic { committed[WHOLE] && object[WHOLE] -> reliedOn[WHOLE] = true }; atomic { hasWhole = false; CHECK }
	:: committed[0] && (committed[1] || FLAW == FIRST_PART) ->
		if
		:: FLAW == TRUST_COMMIT -> atomic { hasWhole = false; CHECK }
		:: READ(0);
			if
			:: FLAW == FIRST_PART -> atomic { hasWhole = false; CHECK }
			:: READ(1);
				if
				:: atomic { hasWhole = false; CHECK }
				:: skip /* a crash leaves the whole run, and the start removes the indexes */
				fi
			:: skip
			fi
		:: skip
		fi
	od
}

active [2] proctype half() {
	byte h = _pid % 2;
end:	do
	:: atomic { hasHalf[h] && hasWhole -> hasHalf[h] = false }
	:: atomic { hasHalf[h] -> object[h] = true }
	:: atomic { hasHalf[h] && object[h] -> committed[h] = true }
	:: atomic { committed[h] && object[h] -> reliedOn[h] = true }; atomic { hasHalf[h] = false; CHECK }
	:: atomic { committed[WHOLE] && object[WHOLE] -> reliedOn[WHOLE] = true }; atomic { hasHalf[h] = false; CHECK }
	:: atomic { committed[WHOLE] && (object[WHOLE] || FLAW == TRUST_WHOLE) -> reliedOn[WHOLE] = true }; atomic { object[h] = false; CHECK }
	od
}

active proctype faults() {
	byte o;
	select (o : 0 .. 2);
end:	atomic { object[o] && !reliedOn[o] -> object[o] = false; CHECK }
}
