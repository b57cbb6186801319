-- Two workers that start together must not both create the tables.
SELECT pg_advisory_xact_lock(hashtext('projections'));

-- Who may write a stream's projection, and how far it has come.
CREATE TABLE IF NOT EXISTS projections (
    stream   text PRIMARY KEY,
    token    bigint NOT NULL,
    next_seq bigint NOT NULL DEFAULT 1
);

-- The projection itself. Adding one is not safe to repeat, so a second writer would show.
CREATE TABLE IF NOT EXISTS scan_counts (
    stream text,
    place  bytea,
    scans  bigint NOT NULL,
    PRIMARY KEY (stream, place)
);

-- Who may write for a share of a consumer group, and how far it has come.
CREATE TABLE IF NOT EXISTS shares (
    share    text PRIMARY KEY,
    token    bigint NOT NULL,
    position bytea
);
