import { type Claim, type Command, Commands } from "./commands.js";
import type { Doors } from "./doors.js";
import { DriftproofError, fromService } from "./errors.js";
import { type Change, Change_Kind } from "./gen/driftproof/v1/driftproof_pb.js";
import { Grant, type Holder } from "./grant.js";
import type { Outbox } from "./outbox.js";
import { CONFIRMED_IS_GONE, Pipeline } from "./pipeline.js";
import { Recalls } from "./recalls.js";
import type { NoteWait } from "./settings.js";
import { Settling } from "./settling.js";
import type { Term } from "./term.js";
import type { Unreported } from "./unreported.js";
import { Condition, unlessAborted } from "./waiting.js";

const REVOKED = new DriftproofError("lost", "the service has ended the lease's token");

const keyOf = (ref: Outbox["ref"]) => `${ref.shardId} ${ref.token}`;

/** The leases that a session holds or has asked for. Its Session brings the changes and sends the commands. */
export class Holdings implements Holder {
  readonly commands = new Commands();
  readonly recalls = new Recalls();
  readonly settling: Settling;
  readonly #doors: Doors;
  readonly #run: (pipeline: Pipeline) => void;
  readonly #pipelines = new Map<number, Pipeline>();
  readonly #dealt: ((grant: Grant) => void) | undefined;
  readonly #grants = new Map<string, Grant>();
  readonly #claims = new Map<string, Claim>();
  #claimed = false;
  #slotSets: Buffer = Buffer.alloc(0);
  /** Is called when its pool has been retired. */
  onRetired: ((why: DriftproofError) => void) | undefined;
  noteWait: NoteWait | undefined;
  /** Why it takes no new leases. */
  #refusal: DriftproofError | undefined;

  constructor(
    doors: Doors,
    readonly term: Term,
    readonly unreported: Unreported,
    run: (pipeline: Pipeline) => void,
    dealt?: (grant: Grant) => void,
  ) {
    this.#doors = doors;
    this.#run = run;
    this.settling = new Settling(doors);
    this.#dealt = dealt;
  }

  get version(): number {
    return this.#doors.directory.version;
  }

  pipelineFor(set: number): Pipeline {
    let pipeline = this.#pipelines.get(set);
    if (!pipeline) {
      pipeline = new Pipeline(this.#doors, this.term, set, {
        failed: (outbox, error) => this.#appendFailed(outbox, error),
        moved: (outbox, to) => this.#grants.get(keyOf(outbox.ref))?.move(this.pipelineFor(to)),
        placed: (slotSets) => this.#place(slotSets),
      });
      this.#pipelines.set(set, pipeline);
      this.#run(pipeline);
    }
    return pipeline;
  }

  /** Moves each lease to the set that now has its slot. Its old one may have stopped, and never answer. */
  #place(slotSets: Buffer): void {
    if (slotSets.equals(this.#slotSets)) return;
    this.#slotSets = slotSets;
    for (const grant of this.grants()) {
      const to = this.pipelineFor(slotSets[grant.slot] ?? 0);
      if (to === grant.pipeline) continue;
      grant.pipeline.abandon(grant.outbox);
      grant.move(to);
    }
  }

  /** Follows a renewal that was confirmed. */
  resume(): void {
    for (const pipeline of this.#pipelines.values()) pipeline.resume();
  }

  grants(): Grant[] {
    return [...this.#grants.values()];
  }

  /** Says whether it holds the shard, waits for it or is still releasing it. */
  claims(shard: string): boolean {
    const claim = this.#claims.get(shard);
    return Boolean(claim?.answer || claim?.grant);
  }

  /** Says whether it has had no claim since the last call. */
  stayedIdle(): boolean {
    const idle = !this.#claimed;
    this.#claimed = this.#claims.size > 0;
    return idle;
  }

  /** The service sees one request or grant for a name at a time, so a change that names it is never ambiguous. */
  async acquire(shard: string, wait: boolean, signal: AbortSignal | undefined, placed?: () => void): Promise<Grant> {
    for (let earlier = this.#claims.get(shard); earlier; earlier = this.#claims.get(shard)) {
      if (!wait && (earlier.answer || earlier.grant?.live)) {
        throw new DriftproofError("busy", `the shard ${JSON.stringify(shard)} is held or awaited by this client`);
      }
      await unlessAborted(earlier.gone.wait(), signal);
    }
    signal?.throwIfAborted();
    if (this.#refusal) throw this.#refusal;
    const claim: Claim = { shard, answer: undefined, gone: new Condition(), placed };
    const answered = new Promise<Grant | DriftproofError>((answer) => {
      claim.answer = answer;
    });
    this.#claims.set(shard, claim);
    this.#claimed = true;
    this.commands.open(wait ? "acquire" : "try").claims.push(claim);
    const outcome = await unlessAborted(answered, signal).catch((reason: unknown) => {
      this.#withdraw(claim);
      throw reason;
    });
    if (outcome instanceof DriftproofError) throw outcome;
    return outcome;
  }

  #withdraw(claim: Claim): void {
    claim.answer = undefined;
    if (claim.grant) claim.grant.startRelease();
    else if (this.#claims.get(claim.shard) === claim) this.commands.open("release").claims.push(claim);
  }

  giveBack(grant: Grant): void {
    this.commands.open("release").grants.push(grant);
  }

  apply(change: Change): void {
    const grant = this.#grants.get(keyOf(change));
    const [command] = this.commands.queue;
    switch (change.kind) {
      case Change_Kind.GRANTED:
        if (!grant) this.#grant(change);
        break;
      case Change_Kind.RECALLED:
        grant?.drain();
        if (grant && change.extendable) this.recalls.add(grant);
        break;
      case Change_Kind.REVOKED:
        if (grant) this.#finish(grant, grant.releaseQueued ? undefined : REVOKED);
        grant?.noteRevoked();
        break;
      case Change_Kind.RETIRED:
        this.onRetired?.(fromService(change.error));
        break;
      case Change_Kind.BUSY:
        this.#deny(change.shard, new DriftproofError("busy", `the shard ${JSON.stringify(change.shard)} is held`));
        break;
      case Change_Kind.REFUSED:
        if (change.shard) this.#deny(change.shard, fromService(change.error));
        else if (command) command.refusal = fromService(change.error);
        break;
    }
  }

  /** Takes a command whose changes are all applied. If a pool refused the session, it throws why. */
  complete(command: Command): void {
    for (const grant of command.grants) this.#finish(grant);
    for (const claim of command.claims) {
      if (!claim.grant && (command.kind === "release" || command.refusal)) this.#vacate(claim, command.refusal);
      else claim.placed?.();
    }
    if (command.kind === "join" && command.refusal) throw command.refusal;
  }

  /** Refuses every acquire from now on, those that wait included. */
  refuse(error: DriftproofError): void {
    this.#refusal = error;
    for (const claim of this.#claims.values()) this.#vacate(claim, error);
  }

  /** Ends every lease. If the service has freed the shards, that completes the releases. */
  end(error: DriftproofError, freed: boolean): void {
    this.refuse(error);
    for (const grant of this.grants()) this.#finish(grant, freed && grant.releaseQueued ? undefined : error);
  }

  #grant(change: Change): void {
    const grant = new Grant(this, change);
    this.#grants.set(keyOf(change), grant);
    const claim = this.#claims.get(change.shard);
    if (claim) claim.grant = grant;
    if (claim?.answer) {
      claim.answer(grant);
      claim.answer = undefined;
    } else if (change.pool && this.#dealt && !this.#refusal) {
      grant.dealt = true;
      this.#dealt(grant);
    } else {
      grant.startRelease();
    }
  }

  #deny(shard: string, error: DriftproofError): void {
    const claim = this.#claims.get(shard);
    if (claim && !claim.grant) this.#vacate(claim, error);
  }

  #vacate(claim: Claim, error?: DriftproofError): void {
    if (error) claim.answer?.(error);
    if (this.#claims.get(claim.shard) === claim) this.#claims.delete(claim.shard);
    claim.gone.notify();
  }

  #finish(grant: Grant, loss?: DriftproofError): void {
    const { outbox } = grant;
    if (!this.#grants.delete(keyOf(outbox.ref))) return;
    grant.end(loss);
    const claim = this.#claims.get(grant.shard);
    if (claim?.grant === grant) this.#vacate(claim);
    this.recalls.delete(grant);
    grant.pipeline.remove(outbox);
    // After a conflict, the numbers below the token's end may hold other bytes.
    if (loss?.code === "conflict") outbox.giveUp(false);
    else if (outbox.pending) this.settling.add(outbox);
  }

  #appendFailed(outbox: Outbox, error: DriftproofError): void {
    const grant = this.#grants.get(keyOf(outbox.ref));
    if (!grant) return;
    this.#finish(grant, error.code === "lost" && error !== CONFIRMED_IS_GONE ? REVOKED : error);
    this.giveBack(grant); // settling waits for the token's end
  }
}
