// Reads a block's partition of an inbox. The Go client's `ReadInbox` has the same cursors.

import { checkName } from "./checks.js";
import type { Block, Items } from "./dealt.js";
import type { Doors } from "./doors.js";
import { AppendError, DriftproofError, invalid, TrimmedError } from "./errors.js";
import { describe, read, type StoredEvent } from "./reads.js";
import { checksum, latestCursor } from "./source.js";

/** The reader of block 0 compares the inbox with the pool this often, since either may change. */
const CHECK_GAP_MS = 5000;
const CURSOR = /^([0-9]{1,15})(|[+!]| [0-9a-f]+)$/;
/** A cursor needs no mark of its own, since it goes back together with the inbox. */
const ANY_MARK = "any";
const PAST_END = "has been past the end of its partition";

/** @internal */
export class InboxReader {
  readonly #doors: Doors;
  readonly #block: Block;
  readonly #inbox: string;
  readonly #partition: string;
  /** It follows the number in the cursors. */
  readonly #suffix: string;
  #checkedAt = 0;

  constructor(doors: Doors, block: Block, inbox: string) {
    checkName(inbox);
    this.#doors = doors;
    this.#block = block;
    this.#inbox = inbox;
    this.#partition = `${inbox}/${block.index}`;
    this.#suffix = ` ${checksum(inbox)}`;
  }

  async read(handle: (event: StoredEvent) => Items | Promise<Items>): Promise<void> {
    const block = this.#block;
    await this.#checkPartitions();
    for await (const event of this.#eventsAfter(await this.#resume())) {
      const items = await handle(event);
      if (block.draining) return; // a function that has swallowed the abort may have returned too little
      try {
        await block.send(items, { cursor: `${event.seq}${this.#suffix}` });
      } catch (error) {
        if (!(error instanceof AppendError && error.code === "invalid" && error.cause instanceof Error)) throw error;
        const refusal = `the items for event ${event.seq} of ${event.shard} are refused: ${error.cause.message}`;
        throw new AppendError(error, error.outcome, error.seq, invalid(refusal));
      }
    }
  }

  async *#eventsAfter(last: number): AsyncGenerator<StoredEvent, void> {
    const { name, signal } = this.#block;
    try {
      const options = { from: last + 1, mark: ANY_MARK, follow: true, signal };
      yield* read(this.#doors, this.#partition, options, () => this.#checkIfDue());
    } catch (error) {
      if (!(error instanceof TrimmedError)) throw error;
      const seek = `driftproof pool seek ${name} --cursor ${error.first - 1}+`;
      throw new TrimmedError(`${error.message}; to go on without those events, run \`${seek}\``, error.first);
    }
  }

  /** Resolves with the last event that was handled. It refuses a cursor that would pass over others. */
  async #resume(): Promise<number> {
    const block = this.#block;
    const cursor = latestCursor(block) || "0";
    const refusal = (why: string) =>
      invalid(`the cursor ${JSON.stringify(cursor)} of ${block.name} ${why}: set it with \`driftproof pool seek\``);
    const [, digits, suffix = ""] = CURSOR.exec(cursor.trim()) ?? [];
    if (!digits) throw refusal("is not a number in an inbox");
    if (suffix === "!") throw refusal(PAST_END);
    let last = Number(digits);
    if (last > 0 && !["", "+", this.#suffix].includes(suffix)) throw refusal("belongs to another inbox");
    const kept = await describe(this.#doors, this.#partition, block);
    if (last >= kept.next) {
      await block.send([], { cursor: `${last}!` }); // the refusal must outlast the partition's growth
      throw refusal(PAST_END);
    }
    const doubt = last > 0 && !suffix && (await this.#doubtAbout(last));
    if (doubt) {
      const seek = `driftproof pool seek ${block.name} --cursor '${last}${this.#suffix}'`;
      throw invalid(
        `the cursor ${last} of ${block.name} names no inbox, and ${doubt}: ` +
          `if it belongs to ${JSON.stringify(this.#inbox)}, run \`${seek}\`, and otherwise seek to 0`,
      );
    }
    if (suffix === "+") last = Math.max(last, kept.first - 1);
    // This tells retention that the block reads the inbox, and has accepted its cursor.
    if (suffix !== this.#suffix) await block.send([], { cursor: `${last}${this.#suffix}` });
    return last;
  }

  /** Says why the block may have read another inbox up to there. One that has stored an event is never deleted. */
  async #doubtAbout(last: number): Promise<string | undefined> {
    const { signal, index } = this.#block;
    try {
      for (const name of ["a", "b"]) await describe(this.#doors, name, { signal }); // no prefix covers both
    } catch (error) {
      if (!(error instanceof DriftproofError && error.code === "denied")) throw error;
      return "may be that of one which this key does not reach";
    }
    const partitions = (await this.#specOf(this.#inbox))?.shards;
    const { pools } = await this.#doors.call((service, call) => service.listPools({}, call), { signal });
    for (const { spec } of pools) {
      if (!spec?.inbox || spec.shards !== partitions || spec.name === this.#inbox) continue;
      const { next } = await describe(this.#doors, `${spec.name}/${index}`, { signal });
      if (last < next) return `fits ${JSON.stringify(spec.name)} too`;
    }
    return undefined;
  }

  async #checkIfDue(): Promise<void> {
    if (this.#block.index === 0 && performance.now() - this.#checkedAt >= CHECK_GAP_MS) await this.#checkPartitions();
  }

  /** Refuses an inbox of which some partition would have no reader, or that would look empty for ever. */
  async #checkPartitions(): Promise<void> {
    const { name } = this.#block;
    const spec = await this.#specOf(this.#inbox);
    if (!spec?.inbox)
      throw new DriftproofError("not_found", `there is no inbox ${JSON.stringify(this.#inbox)}: create it`);
    const blocks = (await this.#specOf(name.slice(0, name.lastIndexOf("/block/"))))?.partitions;
    if (spec.shards !== blocks)
      throw invalid(`the inbox has ${spec.shards} partitions and the pool has ${blocks}, and they must be equal`);
    this.#checkedAt = performance.now();
  }

  async #specOf(name: string) {
    const { signal } = this.#block;
    try {
      return (await this.#doors.call((service, call) => service.listPools({ name }, call), { signal })).pools[0]?.spec;
    } catch (error) {
      if (error instanceof DriftproofError && error.code === "not_found") return undefined;
      throw error;
    }
  }
}
