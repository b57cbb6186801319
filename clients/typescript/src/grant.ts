import { checkInteger, copyEvents, copyOf, type Data, type Events, limits } from "./checks.js";
import { AppendError, DriftproofError, invalid } from "./errors.js";
import type { Change } from "./gen/driftproof/v1/driftproof_pb.js";
import type { AppendOptions, Lease } from "./lease.js";
import { EVENT_COST, Outbox } from "./outbox.js";
import type { Pipeline } from "./pipeline.js";
import type { NoteWait } from "./settings.js";
import { turn, turnIfDue } from "./slices.js";
import type { Term } from "./term.js";
import type { Unreported } from "./unreported.js";
import { Condition, sharedController } from "./waiting.js";

// One caller that awaits each send is held back long before this, but many may each await their own.
const MOST_UNANSWERED_BYTES = 1 << 30;
const NO_CURSOR = new Uint8Array();
// These are shared, since making an error for each of a million leases is slow.
const RELEASED = new DriftproofError("released", "the lease is released");
const DRAINING = new DriftproofError("draining", "the shard is being handed on");

/** What a lease needs of its session. */
export interface Holder {
  readonly term: Term;
  readonly unreported: Unreported;
  readonly noteWait: NoteWait | undefined;
  /** The cluster's. */
  readonly version: number;
  pipelineFor(set: number): Pipeline;
  giveBack(grant: Grant): void;
}

/** Implements Lease, and has the methods by which its session drives it. */
export class Grant implements Lease {
  readonly shard: string;
  readonly index: number | undefined;
  readonly token: number;
  readonly cursor: Buffer;
  readonly blockShards: number;
  readonly outbox: Outbox;
  /** It decides the storage set. */
  readonly slot: number;
  /** That of its storage set. */
  pipeline: Pipeline;
  releaseQueued = false;
  /** A handler has it. */
  dealt = false;
  drainReason: DriftproofError | undefined;
  readonly #holder: Holder;
  readonly #changed = new Condition();
  readonly #flushes: { made: number; answered: () => void }[] = [];
  /** An append was answered, or it takes no more. */
  readonly #moved = new Condition();
  #hasCursor: boolean;
  #controller: AbortController | undefined;
  /** Why it takes no more appends. */
  #refusal: DriftproofError | undefined;
  #loss: DriftproofError | undefined;
  #ended = false;
  /** The program has released it. */
  #letGo = false;
  #revoked = false;
  /** It has refused an append that a flush must report, since the caller may leave the outcome to that. */
  #appendRefused = false;
  #waitingForRoom = 0;

  constructor(holder: Holder, change: Change) {
    this.shard = change.shard;
    this.index = change.pool ? change.poolIndex : undefined;
    this.token = Number(change.token);
    this.cursor = Buffer.from(change.cursor);
    this.blockShards = change.blockShards;
    this.slot = change.slot;
    const ref = { shardId: change.shardId, token: change.token };
    this.outbox = new Outbox(ref, Number(change.next), () => this.#answered());
    this.outbox.onStored = holder.noteWait?.bind(undefined, change.shard);
    this.#holder = holder;
    this.pipeline = holder.pipelineFor(change.set);
    this.#hasCursor = this.cursor.length > 0;
  }

  get next(): number {
    return this.outbox.next;
  }

  get remainingMs(): number {
    return this.#refusal ? 0 : this.#holder.term.remaining();
  }

  get held(): boolean {
    return this.remainingMs > 0;
  }

  get live(): boolean {
    return !this.#refusal;
  }

  /** How many appends it has taken, and one more for each sender that waits for room. */
  get calls(): number {
    return this.outbox.made + this.#waitingForRoom;
  }

  get draining(): boolean {
    return this.drainReason !== undefined;
  }

  get signal(): AbortSignal {
    this.#controller ??= sharedController();
    if (this.drainReason) this.#controller.abort(this.drainReason);
    return this.#controller.signal;
  }

  async untilDraining(): Promise<void> {
    while (!this.draining) await this.#changed.wait();
  }

  /** Waits until the lease is held, or else draining. */
  async untilHeld(): Promise<void> {
    while (!this.held && !this.draining) {
      await Promise.race([this.pipeline.writable.wait(), this.#changed.wait()]);
      await turn();
    }
  }

  async send(events: Events, options?: AppendOptions): Promise<number> {
    const seq = this.add(events, options?.cursor);
    const room = this.room();
    if (room) await room;
    return seq;
  }

  /** Returns a promise if a sender must wait before its next append. */
  room(): Promise<void> | undefined {
    return this.#refusal || this.pipeline.hasRoom(this.outbox) ? turnIfDue() : this.#waitForRoom();
  }

  async #waitForRoom(): Promise<void> {
    this.#waitingForRoom++;
    while (!this.#refusal && !this.pipeline.hasRoom(this.outbox)) {
      await (this.pipeline.window.holdsBack(this.outbox) ? this.#moved : this.pipeline.writable).wait();
    }
    await turn();
    this.#waitingForRoom--;
  }

  append(events: Events, options?: AppendOptions): Promise<number> {
    return this.store(() => this.add(events, options?.cursor));
  }

  /** Makes one call of `add`, and waits for its outcome. */
  async store<T>(add: () => T): Promise<T> {
    if (this.#refusal && !this.#letGo) this.#appendRefused = true;
    const result = add();
    await this.outcome(this.outbox.made);
    return result;
  }

  async flush(): Promise<number> {
    const refusal = this.#appendRefused && this.#refusal;
    const next = await this.outcome(1);
    if (refusal) throw new AppendError(this, "not_stored", next, refusal);
    return next;
  }

  async release(): Promise<void> {
    this.startRelease();
    await this.flush();
    while (!this.#ended) await this.#changed.wait();
    if (this.#loss) throw this.#loss;
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.release();
  }

  /** Gives the events their numbers before anything is awaited, so the order of appends is that of the calls. */
  add(events: Events, cursor: Data | undefined, shards?: number[]): number {
    const seq = this.outbox.next;
    try {
      // Refusing only this append would let a later one be stored without it.
      if (!this.#refusal && this.outbox.size > MOST_UNANSWERED_BYTES) {
        this.#appendRefused = true;
        this.#refuse(invalid("1 GiB of appends were unanswered, so the lease is released: make fewer at once"));
      }
      if (this.#loss && this.#refusal === this.#loss) this.#holder.unreported.told(this);
      if (this.#refusal) throw this.#refusal;
      const { copies, subjects, bytes } = copyEvents(events, this.#holder);
      const mark = cursor === undefined ? NO_CURSOR : copyOf("a cursor", cursor, limits.cursorBytes);
      if (this.#hasCursor && mark.length === 0)
        throw invalid("the stream has a cursor, so every append must carry one");
      if (shards) this.#checkBlock(shards, mark);
      else if (copies.length + mark.length === 0) throw invalid("an append needs an event or a cursor");
      this.#hasCursor = mark.length > 0;
      const size = bytes + EVENT_COST * Math.max(copies.length, 1);
      this.pipeline.add(this.outbox, { events: copies, subjects, shards, cursor: mark, size });
    } catch (error) {
      throw error instanceof DriftproofError ? new AppendError(this, "not_stored", 0, error) : error;
    }
    return seq;
  }

  #checkBlock(shards: number[], cursor: Uint8Array): void {
    if (cursor.length === 0) throw invalid("every batch of a block must carry a cursor");
    const first = (this.index ?? 0) * this.blockShards;
    for (const shard of shards)
      checkInteger("the shard of this block's item", shard, first, first + this.blockShards - 1);
  }

  /** Waits for the outcome of the lease's appends from the one numbered `from` on, and returns the stream's next number. */
  async outcome(from: number): Promise<number> {
    const { outbox } = this;
    const { next, made } = outbox;
    if (outbox.pending) await new Promise<void>((answered) => this.#flushes.push({ made, answered })).then(turn);
    else await turnIfDue();
    if (outbox.confirmed >= made) return next;
    this.#holder.unreported.told(this);
    throw this.#failure(from);
  }

  #failure(from: number): AppendError {
    const { confirmed, doubted, stored } = this.outbox;
    const outcome = Math.max(from, confirmed + 1) <= doubted ? "unknown" : "not_stored";
    return new AppendError(this, outcome, stored, this.#loss ?? RELEASED);
  }

  #answered(): void {
    const { pending, confirmed } = this.outbox;
    if (!pending && confirmed < this.outbox.made) {
      if (this.dealt) this.#holder.unreported.told(this); // the pool's next holder goes on from the cursor
      this.#holder.unreported.note(this, this.#failure(1));
    }
    this.#moved.notify();
    const open = pending ? this.#flushes.findIndex(({ made }) => made > confirmed) : -1;
    for (const { answered } of this.#flushes.splice(0, open < 0 ? Infinity : open)) answered();
    if (this.#refusal && !pending && !this.releaseQueued && !this.#ended) {
      this.releaseQueued = true;
      this.#holder.giveBack(this);
    }
  }

  /** Goes on in the pipeline of another storage set. */
  move(pipeline: Pipeline): void {
    this.pipeline.remove(this.outbox);
    this.pipeline.writable.notify();
    this.pipeline = pipeline;
    pipeline.adopt(this.outbox);
  }

  drain(reason = DRAINING): void {
    if (this.drainReason) return;
    this.drainReason = reason;
    this.#changed.notify();
    this.#controller?.abort(reason);
  }

  /** Stops holding, and gives the shard back once every append is answered. */
  startRelease(): void {
    this.#letGo = true;
    this.#refuse(RELEASED);
    this.#giveBackIfRevoked();
  }

  noteRevoked(): void {
    this.#revoked = true;
    this.#giveBackIfRevoked();
  }

  /** The service keeps a revoked shard from others until it is released, or its lease would have expired. */
  #giveBackIfRevoked(): void {
    if (!this.#revoked || !this.#letGo || this.releaseQueued) return;
    this.releaseQueued = true;
    this.#holder.giveBack(this);
  }

  #refuse(reason: DriftproofError): void {
    if (this.#refusal) return;
    this.#refusal = reason;
    this.drain(reason);
    this.pipeline.writable.notify();
    this.#answered();
  }

  /** Notes that the service has the shard back. Without a loss, that is because it was released. */
  end(loss?: DriftproofError): void {
    this.#ended = true;
    this.#loss = loss;
    this.#refuse(loss ?? RELEASED);
    this.#changed.notify();
  }
}
