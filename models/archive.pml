/*
 * The archive's place: an upload, a move, an erasure, and a log that goes back.
 *
 * There are two checks. A run that the nodes have given up is in a place where they look for it. And once an erasure has ended,
 * no place has the run, then or later.
 *
 * There is one run, and a place for each folder. Each request to a place is one step, and every process may pause between any two. The
 * uploader and the eraser act on what they last heard, however old. Two leaders may both be moving. A copy may be spoiled.
 * That another bucket can answer at an address is left out: the tests of storage try every pattern of that.
 *
 * -DPLACES  2 or 3
 * -DFLAW    NONE, or one of the rejected rules
 */
#define NONE           0
#define SAME_FOLDER    1 /* a move keeps the folder's name, and the two addresses lead to one bucket */
#define NO_CLOSE       2 /* a move empties the old place without closing it */
#define CHECK_FIRST    3 /* an upload looks whether the place is open before it shows there */
#define DELETE_UNREAD  4 /* a move deletes an object without reading its copy back */
#define ERASE_MEANWHILE 5 /* an erasure does not wait for a move */
#define ERASE_CLOSED   6 /* an erasure takes a closed place for the archive, and its end counts for any place */
#define NO_MEMORY      7 /* the nodes forget a move that the log has lost */
#define ANY_404        8 /* a deletion that has failed with a proxy's 404 counts as done */

#define AT(p) (FLAW == SAME_FOLDER -> 0 : p)
#define ABSENT  0
#define SOUND   1
#define SPOILED 2

/* The places. `begun` has a bit for each process with an upload under way. */
byte object[PLACES], begun[PLACES];
bool open[PLACES];

/* The log, and what the nodes remember of it. Every place below `first` is emptied. */
byte current, first, knownCurrent, knownFirst;
bool dropped, trimmed, erased, wentBack;

hidden byte k, found;

inline check() {
	found = 0;
	for (k : 0 .. PLACES - 1) {
		assert(!erased || object[k] == ABSENT);
		found = found || k >= knownFirst && k <= knownCurrent && object[AT(k)] == SOUND
	}
	assert(!dropped || trimmed || found);
	k = 0; found = 0
}

#define ME (1 << _pid)
#define BEGIN(p) begun[AT(p)] = begun[AT(p)] | ME
#define LIVE(p)  (begun[AT(p)] & ME)

init {
	atomic { open[0] = true; run uploader(); run mover(); run mover(); run eraser() }
end:	do
	:: atomic { current == knownCurrent && current < PLACES - 1 -> current++; knownCurrent++; open[current] = true }
	:: atomic { !wentBack && !trimmed -> wentBack = true; current = 0; first = 0;
		if
		:: FLAW == NO_MEMORY -> knownCurrent = 0; knownFirst = 0
		:: else
		fi;
		check() }
	:: atomic { current < knownCurrent -> current = knownCurrent; first = knownFirst }
	:: trimmed = true
	od
}

proctype uploader() {
	byte p;
	p = knownCurrent;
	if
	:: FLAW == CHECK_FIRST -> end1: open[p]; BEGIN(p)
	:: else -> BEGIN(p); end2: open[p]
	fi;
end3:	!trimmed; /* a majority agrees to the upload */
end4:	atomic { LIVE(p) -> object[AT(p)] = SOUND; begun[AT(p)] = begun[AT(p)] & ~ME; check() }
end5:	atomic { object[AT(p)] == SOUND && open[p] -> skip }
	atomic { dropped = true; check() }
}

proctype mover() {
	byte from, to, read;
	bool sawObject, sawUpload;
end:	atomic { first < current -> from = first; to = current }
	if
	:: FLAW != NO_CLOSE -> open[from] = false
	:: else
	fi;
	do
	:: atomic { sawObject = object[AT(from)] != ABSENT; sawUpload = begun[AT(from)] != 0 };
		if
		:: !sawObject && !sawUpload -> break
		:: sawUpload -> begun[AT(from)] = 0
		:: sawObject && !sawUpload ->
			if
			:: object[AT(to)] != SOUND ->
				BEGIN(to);
end1:				open[to];
end2:				atomic { object[AT(from)] == SOUND -> read = SOUND }
end3:				atomic { LIVE(to) ->
					if
					:: object[AT(to)] = read
					:: object[AT(to)] == ABSENT && object[AT(from)] == SOUND -> object[AT(to)] = SPOILED
					fi;
					read = 0; begun[AT(to)] = begun[AT(to)] & ~ME; check() }
			:: else
			fi;
			if
			:: (object[AT(to)] == SOUND || FLAW == DELETE_UNREAD) && open[to] -> atomic { object[AT(from)] = ABSENT; check() }
			:: else
			fi
		fi
	od;
	atomic {
		if
		:: first == from && current > from -> first++; knownFirst = (knownFirst > first -> knownFirst : first)
		:: else
		fi;
		check()
	}
	goto end
}

/* The collector's deletions are a part of it. */
proctype eraser() {
	byte p;
end:	atomic { trimmed && (knownFirst == knownCurrent || FLAW == ERASE_MEANWHILE) -> p = knownCurrent }
	begun[AT(p)] = 0;
	if
	:: object[AT(p)] = ABSENT
	:: goto end /* the deletion fails */
	:: FLAW == ANY_404
	fi;
	if
	:: (object[AT(p)] == ABSENT || FLAW == ANY_404) && begun[AT(p)] == 0 && (open[p] || FLAW == ERASE_CLOSED) ->
		atomic {
			if
			:: current == knownCurrent && (first == current || FLAW == ERASE_MEANWHILE) && (p == current || FLAW == ERASE_CLOSED) -> erased = true; check()
			:: else
			fi
		}
	:: else
	fi;
	goto end
}
