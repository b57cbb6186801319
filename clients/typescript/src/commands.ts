import { SHARDS_PER_CALL } from "./checks.js";
import type { Request } from "./door.js";
import type { DriftproofError } from "./errors.js";
import type { Session, SessionUpdate } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Grant } from "./grant.js";
import { Condition } from "./waiting.js";

/** A session's interest in a named shard, from the acquire until the lease or the wait has ended. */
export interface Claim {
  readonly shard: string;
  /** Answers the acquire. It is undefined once that was answered or aborted. */
  answer: ((outcome: Grant | DriftproofError) => void) | undefined;
  readonly gone: Condition;
  /** Is called once it stands in the service's queue. */
  readonly placed: (() => void) | undefined;
  grant?: Grant;
}

/** What a worker takes of a pool. */
export type Takes = "shards" | "blocks" | "shares";

export interface Command {
  readonly kind: "acquire" | "try" | "release" | "join" | "leave";
  readonly pool: string;
  /** The shards to acquire, or in a release, those whose queues to leave. */
  readonly claims: Claim[];
  readonly grants: Grant[];
  takes?: Takes;
  sent: boolean;
  refusal?: DriftproofError;
}

/** A session's counted commands. It sends one at a time, and what gathers meanwhile goes together in the next. */
export class Commands {
  readonly queue: Command[] = [];
  readonly queued = new Condition();

  /** Returns a command that has room for one more shard. */
  open(kind: Command["kind"], pool = ""): Command {
    const last = this.queue.at(-1);
    const fits = last && !last.sent && last.claims.length + last.grants.length < SHARDS_PER_CALL;
    if (fits && last.kind === kind && last.pool === pool) return last;
    const command = { kind, pool, claims: [], grants: [], sent: false };
    this.queue.push(command);
    this.queued.notify();
    return command;
  }
}

export function requestFor(
  { kind, pool, takes, claims, grants }: Command,
  common: { session: Session; counter: bigint; have: bigint },
): Request<SessionUpdate> {
  const shards = claims.map((claim) => claim.shard);
  const leases = grants.map((grant) => grant.outbox.ref);
  switch (kind) {
    case "acquire":
    case "try":
      return (service, options) => service.acquire({ ...common, shards, wait: kind === "acquire" }, options);
    case "release":
      return (service, options) => service.release({ ...common, leases, withdraw: shards }, options);
    case "join":
    case "leave": {
      const join = { pool, leave: kind === "leave", blocks: takes === "blocks", consumer: takes === "shares" };
      return (service, options) => service.joinPool({ ...common, ...join }, options);
    }
  }
}
