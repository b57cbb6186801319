-- Two workers that start together must not both create the tables.
SELECT pg_advisory_xact_lock(hashtext('projections'));

-- Who may write a stream's projection, and how far it has come.
CREATE TABLE IF NOT EXISTS projections (
    stream   text PRIMARY KEY,
    token    bigint NOT NULL,
    next_seq bigint NOT NULL DEFAULT 1,
    mark     text NOT NULL DEFAULT ''
);

-- The table of release 0.5.0 has no mark. Even ADD COLUMN IF NOT EXISTS would wait for every open transaction.
DO $$ BEGIN
    PERFORM mark FROM projections LIMIT 0;
EXCEPTION WHEN undefined_column THEN
    ALTER TABLE projections ADD COLUMN mark text NOT NULL DEFAULT '';
END $$;

-- The projection itself. Adding one is not safe to repeat, so a second writer would show.
CREATE TABLE IF NOT EXISTS scan_counts (
    stream text,
    place  bytea,
    scans  bigint NOT NULL,
    -- An index holds no value over about 2,700 bytes, and an event may have 1 MiB.
    digest bytea GENERATED ALWAYS AS (sha256(place)) STORED,
    PRIMARY KEY (stream, digest)
);

-- Who may write for a share of a consumer group, and how far it has come.
CREATE TABLE IF NOT EXISTS shares (
    share    text PRIMARY KEY,
    token    bigint NOT NULL,
    position bytea
);
