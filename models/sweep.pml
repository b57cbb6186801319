/*
 * A sweep of the retention rules, which goes on while they change.
 *
 * The check is that a trim is applied only if it was worked out under the limit that its stream has now, and in this epoch.
 * It must also pass no reader, which a seek may move back at any time.
 * There is one stream. The rules of all others show only in the version. A commit may take any time to be applied.
 *
 * -DVERSIONS  a bound
 * -DFLAW      NONE, or one of the rejected rules
 */
#define NONE          0
#define UNFILTERED    1 /* a sweep names the present version, and leaves out no stream */
#define UNCHECKED     2 /* it leaves streams out, and the state machine does not check the version */
#define PRESENT_RULES 3 /* it works by the rules of the moment, and compares those that it began with */
#define PAST_RECOVERY 4 /* it goes on after a recovery if the limit is the same */
#define SAME_VERSION  5 /* a recovery leaves the version as it is */
#define SILENT_SEEK   6 /* a seek does too */

byte limit = 1, version, epoch;
bool hasRead; /* the reader is past the trim */

active proctype operator() {
end:	do
	:: d_step { version < VERSIONS -> version++ }
	:: d_step { version < VERSIONS -> version++; limit = 3 - limit }
	:: d_step { version < VERSIONS && epoch == 0 -> epoch++; version = version + (FLAW != SAME_VERSION) }
	:: d_step { !hasRead -> hasRead = true }
	:: d_step { version < VERSIONS && hasRead -> hasRead = false; version = version + (FLAW != SILENT_SEEK) }
	od
}

active [2] proctype sweep() {
	byte firstLimit, firstVersion, firstEpoch, usedLimit, usedEpoch, named;
	d_step { firstLimit = limit; firstVersion = version; firstEpoch = epoch }
	d_step { usedLimit = (FLAW == PRESENT_RULES -> limit : firstLimit); usedEpoch = epoch }
end:	atomic { version == firstVersion || (epoch == firstEpoch || FLAW == PAST_RECOVERY) && (limit == firstLimit || FLAW == UNFILTERED) ->
		named = version }
end1:	hasRead;
	if
	:: d_step { named == version || FLAW == UNCHECKED -> assert(usedLimit == limit && usedEpoch == epoch && hasRead) }
	:: named != version -> goto end
	fi
}
