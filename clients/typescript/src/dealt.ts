import { checkInteger, type Data, type Message } from "./checks.js";
import type { Doors } from "./doors.js";
import { invalid } from "./errors.js";
import type { Grant } from "./grant.js";
import { InboxReader } from "./inbox.js";
import type { Outbox } from "./outbox.js";
import { type FeedPage, feed, type StoredEvent } from "./reads.js";

/** What blocks and shares have in common. Each has one lease under it, and these are as for a Lease. */
export class Dealt {
  /** `Client.describe` shows the holder and the position under this name. */
  readonly name: string;
  /** Its number in its pool or group, from 0. A block's is that of its partition. */
  readonly index: number;
  readonly token: number;
  readonly #grant: Grant;

  /** @internal */
  constructor(grant: Grant) {
    this.name = grant.shard;
    this.index = grant.index ?? 0;
    this.token = grant.token;
    this.#grant = grant;
  }

  get held(): boolean {
    return this.#grant.held;
  }

  get draining(): boolean {
    return this.#grant.draining;
  }

  get signal(): AbortSignal {
    return this.#grant.signal;
  }

  untilDraining(): Promise<void> {
    return this.#grant.untilDraining();
  }
}

/** An event for one shard of a block. `shard` is the shard's index in the pool. */
export interface Item extends Message {
  readonly shard: number;
}

export type Items = Item | readonly Item[];

/** One grant of adjacent shards of a pool, with one token and one cursor for them all. */
export class Block extends Dealt {
  /** The pool's index of its first shard. */
  readonly first: number;
  /** How many shards it has. */
  readonly length: number;
  /** The cursor of the last batch that was stored before this grant. It is empty if there was none. */
  readonly cursor: Buffer;
  readonly #grant: Grant;
  readonly #doors: Doors;
  #readingInbox = false;

  /** @internal */
  constructor(grant: Grant, doors: Doors) {
    super(grant);
    this.#doors = doors;
    this.length = grant.blockShards;
    this.first = this.index * this.length;
    this.cursor = grant.cursor;
    this.#grant = grant;
  }

  /** @internal */
  get outbox(): Outbox {
    return this.#grant.outbox;
  }

  /** How many of this grant's batches are known to be stored. They are the earliest. */
  get stored(): number {
    return this.#grant.outbox.confirmed;
  }

  /**
   * Sends the items and the cursor as one batch: all of it is stored, or none. With no items it saves the cursor
   * alone. The order, the waiting and the errors are those of `Lease.send`.
   */
  async send(items: Items, options: { cursor: Data }): Promise<void> {
    this.#add(items, options?.cursor);
    await this.#grant.room();
  }

  /** Is like `send`, but resolves once the batch is durable. */
  async append(items: Items, options: { cursor: Data }): Promise<void> {
    await this.#grant.store(() => this.#add(items, options?.cursor));
  }

  /** Waits for every batch so far. It resolves with how many there are, or rejects with AppendError. */
  async flush(): Promise<number> {
    const { made } = this.#grant.outbox;
    await this.#grant.flush();
    return made;
  }

  /**
   * Follows its partition of an inbox from its cursor on, and appends the items that `handle` gives for each event. It
   * resolves once the block is draining. Each event's items are stored exactly once. But a later holder handles the
   * event again if they were not stored, so `handle` should have no other effect. After an error it may be called
   * again, and goes on where it stopped.
   */
  async readInbox(inbox: string, handle: (event: StoredEvent) => Items | Promise<Items>): Promise<void> {
    if (this.#readingInbox) throw invalid(`${this.name} is reading an inbox already, and has only one cursor`);
    this.#readingInbox = true;
    try {
      await new InboxReader(this.#doors, this, inbox).read(handle);
    } catch (error) {
      if (!this.draining || error !== this.signal.reason) throw error;
    } finally {
      this.#readingInbox = false;
    }
  }

  #add(items: Items, cursor: Data): void {
    const list = (Array.isArray(items) ? items : [items]) as readonly Item[];
    const shards = list.map((item) => item?.shard);
    this.#grant.add(list, cursor, shards);
  }
}

export interface PageOptions {
  /**
   * Replaces the saved position, for a consumer that stores each page's in one transaction with the page's effects.
   * If the property is there, and is empty, null or undefined, the share starts at its beginning.
   */
  position?: Uint8Array | null | undefined;
  /** The most events in a page. By default the service sizes pages to the consumer's pace. */
  maxEvents?: number | undefined;
  /** Is as for a feed. */
  skipTrimmed?: boolean | undefined;
}

/** One grant of a part of a consumer group's streams. A stream always belongs to the same share. */
export class Share extends Dealt {
  readonly #grant: Grant;
  readonly #doors: Doors;
  readonly #group: string;
  /** By share, where this consumer began the last read that saved a position. */
  readonly #savedFrom: Map<number, Buffer>;
  #saved: Uint8Array;

  /** @internal */
  constructor(grant: Grant, doors: Doors, group: string, savedFrom: Map<number, Buffer>) {
    super(grant);
    this.#grant = grant;
    this.#doors = doors;
    this.#group = group;
    this.#savedFrom = savedFrom;
    this.#saved = grant.cursor;
  }

  /**
   * Yields the share's events, page by page, until it is draining. When the loop's body has finished with a page,
   * the page's position is saved under the token. If the body breaks, returns or throws, it is not.
   * A page begins only while the share is held. It is empty only if it brings the news that the share has caught up.
   */
  async *pages(options: PageOptions = {}): AsyncGenerator<FeedPage, void> {
    const position = "position" in options ? (options.position ?? undefined) : this.#saved;
    const limit = checkInteger("maxEvents", options.maxEvents ?? 0, 0, 2 ** 32 - 1);
    const feedOptions = { position, skipTrimmed: options.skipTrimmed, follow: true, signal: this.signal };
    const ofGroup = { group: this.#group, part: this.index, limit, nsPerEvent: 0n };
    const pages = feed(this.#doors, feedOptions, ofGroup);
    let caughtUp = false; // as the caller was last told
    const start = Buffer.from(position ?? []);
    // Each grant goes back to a position of the consumer's own, so to pass empty pages from there is no progress.
    // They are saved once, though, if the group's position is another, since a peek begins at that, and again after a
    // seek, whose position begins with 0xff.
    const sought = this.#saved[0] === 0xff;
    const known = start.equals(this.#saved) || (!sought && this.#savedFrom.get(this.index)?.equals(start));
    let progressed = !("position" in options) || !known;
    while (!this.draining) {
      const next = await pages.next().catch((error: unknown) => {
        if (!this.draining) throw error;
      });
      await this.#grant.untilHeld(); // another consumer may have the share by now
      if (this.draining || !next || next.done) return;
      const cursor = Buffer.from(next.value.position); // the caller owns the page's copy
      const page: FeedPage = next.value;
      if (page.events.length + page.missed.length > 0 || (page.caughtUp && !caughtUp)) {
        caughtUp = page.caughtUp;
        const [events, began] = [page.events.length, process.hrtime.bigint()];
        yield page;
        progressed = true;
        if (events > 0) ofGroup.nsPerEvent = (process.hrtime.bigint() - began) / BigInt(events) + 1n;
      }
      if (!progressed) continue;
      await this.#grant.append([], { cursor });
      this.#saved = cursor;
      this.#savedFrom.set(this.index, start);
    }
  }
}
