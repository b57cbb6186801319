import { create } from "@bufbuild/protobuf";
import { asBuffer, checkInteger, checkName, checkSubject } from "./checks.js";
import type { Doors } from "./doors.js";
import { invalid } from "./errors.js";
import { type Event, ReadRequestSchema } from "./gen/driftproof/v1/driftproof_pb.js";
import { feedPages, streamPages } from "./pages.js";
import { turn, turnIfDue } from "./slices.js";

export interface Abortable {
  /** Aborting it makes the call reject with the signal's reason. */
  signal?: AbortSignal | undefined;
}

export interface StoredEvent {
  readonly shard: string;
  readonly seq: number;
  /** That of the lease under which it was stored. */
  readonly token: number;
  /** The leader's wall clock. It is a label, and need not grow along the stream. */
  readonly timeMs: number;
  /** What it is about. It is left out if the event has no subject. */
  readonly subject?: string;
  readonly data: Buffer;
}

/** An event that a read yields. */
export interface MarkedEvent extends StoredEvent {
  /** Names the history that it comes from. Save it with `seq`, and give it to the read that resumes after it. */
  readonly mark: string;
}

/** Give at most one of `from`, `last` and `since`. With none, the read starts at the first event that is kept. */
export interface ReadOptions extends Abortable {
  /** The first number to read. */
  from?: number | undefined;
  /** With `from`: that of the event before. If a recovery has since lost an earlier event, it throws LostEventsError. */
  mark?: string | undefined;
  /** Start this many events before the end. */
  last?: number | undefined;
  since?: Date | undefined;
  /** Leave out the events that have another subject. It does not go with `last`. */
  subject?: string | undefined;
  /** Wait for new events at the end. */
  follow?: boolean | undefined;
  /** Read what one server has, even with no quorum. Recent appends may be missing. */
  stale?: boolean | undefined;
}

export interface FeedOptions extends Abortable {
  /**
   * Take only the streams under this prefix. "scans" covers "scans" and "scans/7", but not "scans-hr". One that does
   * not end in a letter or digit, such as "dock-", covers every name that starts with it, and so does "scans*".
   */
  prefix?: string | undefined;
  /** Leave out the events that have another subject. */
  subject?: string | undefined;
  /** Resume after an earlier page of a feed with the same prefix, subject and share. */
  position?: Uint8Array | undefined;
  /** With no position, start at the newest event instead of the oldest. */
  fromNow?: boolean | undefined;
  /** Take part `index`, from 0, of the streams, which are split into `of` parts. */
  share?: { index: number; of: number } | undefined;
  /** Resume, as the whole feed, the position of a share that splits the streams as the first release did. */
  blockSplit?: boolean | undefined;
  /** Wait for new events once the feed has caught up. */
  follow?: boolean | undefined;
  /** List events that were deleted before the feed reached them in `missed`, instead of throwing TrimmedError. */
  skipTrimmed?: boolean | undefined;
}

/** One step of a feed. It may hold no events and still move the position. */
export interface FeedPage {
  /** Those of one stream come in order, with no gap or repeat, within and across pages. */
  readonly events: StoredEvent[];
  /** The streams in which the feed passed over deleted events, all with numbers below `before`. */
  readonly missed: { readonly shard: string; readonly before: number }[];
  /** It is valid on any server. Save it once the page's events are handled. */
  readonly position: Buffer;
  readonly caughtUp: boolean;
  /** How far the position is behind. */
  readonly lagMs: number;
}

/** A shard's holder, and its stream, which has the numbers from `first` up to, not including, `next`. */
export interface ShardInfo {
  readonly shard: string;
  readonly held: boolean;
  readonly worker: string;
  readonly token: number;
  readonly first: number;
  readonly next: number;
  readonly cursor: Buffer;
  /** How many sessions are queued for it. */
  readonly waiters: number;
}

function stored(shard: string, { seq, token, timeUnixMs, subject, data }: Event): StoredEvent {
  const event = { shard, seq: Number(seq), token: Number(token), timeMs: Number(timeUnixMs), data: asBuffer(data) };
  return subject ? Object.assign(event, { subject }) : event;
}

/** @internal */
export async function* read(
  doors: Doors,
  shard: string,
  options: ReadOptions,
  afterPage?: () => Promise<void>,
): AsyncGenerator<MarkedEvent, void> {
  const { signal, follow } = options;
  const stale = Boolean(options.stale);
  checkName(shard);
  const subject = checkSubject(options.subject, doors.directory.version);
  const from = BigInt(checkInteger("from", options.from ?? 0, 0));
  const last = BigInt(checkInteger("last", options.last ?? 0, options.last === undefined ? 0 : 1));
  let since = BigInt(checkInteger("the time in since", options.since?.getTime() ?? 0, 0));
  if ([from, last, since].filter(Boolean).length > 1) throw invalid("a read takes at most one of from, last and since");

  const mark = options.mark ?? "";
  if (typeof mark !== "string") throw invalid(`a mark must be a string, not ${typeof mark}`);
  const only = since ? subject : ""; // the first pages of a read from a time have all subjects
  const request = create(ReadRequestSchema, { shard, subject, mark, stale, from, last, sinceUnixMs: since });
  let end = 0n;
  let epoch: string | undefined;
  for await (const page of streamPages(doors, request, signal)) {
    // A page may stop inside a batch, and an end never does. In a new epoch, the stream may be shorter.
    const [of] = page.mark.split("-", 1);
    if (of !== epoch) [end, epoch] = [page.end, of];
    for (const event of page.events) {
      if (!follow && event.seq >= end) return;
      if (event.timeUnixMs < since) continue;
      since = 0n;
      if (only && event.subject !== only) continue;
      const due = turnIfDue();
      if (due) await due;
      signal?.throwIfAborted();
      yield Object.assign(stored(shard, event), { mark: page.mark });
    }
    if (!follow && page.next >= end) return;
    await afterPage?.();
  }
}

/** @internal */
export async function* feed(
  doors: Doors,
  options: FeedOptions,
  ofGroup?: { group: string; part: number; limit: number; nsPerEvent: bigint },
): AsyncGenerator<FeedPage, void> {
  const { signal, prefix = "", share = { index: 0, of: 1 }, follow } = options;
  const skipTrimmed = Boolean(options.skipTrimmed);
  const blockSplit = Boolean(options.blockSplit);
  if (prefix !== "") checkName(prefix);
  const subject = checkSubject(options.subject, doors.directory.version);
  const parts = checkInteger("the number of shares", share.of, 1, 2 ** 32 - 1);
  const part = checkInteger("the index of a share", share.index, 0, parts - 1);
  const start = options.position ?? new Uint8Array();
  if (!(start instanceof Uint8Array)) throw invalid(`a position must be a Uint8Array, not ${typeof start}`);

  const requestAt = (position: Uint8Array, waitMs: number) => {
    const fromNow = Boolean(options.fromNow) && position.length === 0;
    return { ...(ofGroup ?? { prefix, subject, fromNow, part, parts, blockSplit }), position, skipTrimmed, waitMs };
  };
  let end = 0n; // of the log, as the first page gave it
  for await (const page of feedPages(doors, start, requestAt, signal)) {
    await turn();
    signal?.throwIfAborted();
    yield {
      events: page.streams.flatMap(({ shard, events }) => events.map((event) => stored(shard, event))),
      missed: page.missed.map(({ shard, before }) => ({ shard, before: Number(before) })),
      position: Buffer.from(page.position),
      caughtUp: page.caughtUp,
      lagMs: Number(page.lagMs),
    };
    end ||= page.end;
    if (!follow && (page.caughtUp || (end > 0n && page.reached >= end))) return;
  }
}

/** @internal */
export async function describe(doors: Doors, shard: string, { signal }: Abortable): Promise<ShardInfo> {
  checkName(shard);
  const info = await doors.call((service, call) => service.describe({ shard }, call), { signal, traffic: "reads" });
  const { held, worker, waiters } = info;
  const numbers = { token: Number(info.token), first: Number(info.first), next: Number(info.next) };
  return { shard, held, worker, ...numbers, cursor: asBuffer(info.cursor), waiters };
}
