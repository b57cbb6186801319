import type { LookupFunction } from "node:net";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { AppendStream } from "./append-stream.js";
import type { Directory } from "./directory.js";
import type { Door, Health } from "./door.js";
import { fromService, isTemporary, NoAnswerError } from "./errors.js";
import { type Ending, FrameConnection, type Owner } from "./frame-connection.js";
import { SESSION_ENDED, type Welcome } from "./frames/reader.js";
import { type Answer, Request } from "./frames/unanswered.js";
import {
  type Error as Refusal,
  RenewRequestSchema,
  type Session,
  type SessionUpdate,
  SessionUpdateSchema,
} from "./gen/driftproof/v1/driftproof_pb.js";
import type { Copy } from "./outbox.js";
import { Condition, jitter, unlessAborted, within } from "./waiting.js";

const FIRST_PAUSE_MS = 1000;
const LONGEST_PAUSE_MS = 600_000;
/** A renewal does not go behind appends of a greater cost than this. */
const LIGHT = 16 << 10;
const LEFT = "the client has left the door";

export type Renewal = MessageInitShape<typeof RenewRequestSchema> & { session: Session };

/**
 * The way of appends and renewals to one door. They go as frames, which cost the door far less, whenever there is a
 * connection for those, which the first append makes. Otherwise they go over gRPC. That one rule covers a failover, a
 * handshake that hangs, a refusal, and a proxy that passes only HTTP/2.
 */
export class FrameRoute implements Owner {
  /** Is undefined until the door has greeted the connection. */
  welcome: Welcome | undefined;
  /** One has failed or is late, and the door has not been probed since. */
  handshakeFailed = false;
  /** They are called when the connection is greeted. */
  readonly watchers = new Set<() => void>();
  /** A session may have changes, or be told of them no longer. */
  readonly news = new Condition();
  readonly #door: Door;
  readonly #directory: Directory;
  readonly #lookup: LookupFunction;
  readonly #changed = new Condition();
  readonly #streams = new Set<FrameStream>();
  readonly #renewals = new Map<bigint, (answer: Buffer | Refusal | NoAnswerError) => void>();
  /** The sessions that have had a renewal confirmed on the connection, which the door then tells of their changes. */
  readonly #confirmed = new Set<bigint>();
  /** The latest version that each session was told of. */
  readonly #noticed = new Map<bigint, bigint>();
  #connection: FrameConnection | undefined;
  #lastId = 0n;
  #dialFrom: number;
  #dialledAt = 0;
  #pauseMs = FIRST_PAUSE_MS;

  constructor(door: Door, directory: Directory, lookup: LookupFunction, dialFrom: number) {
    this.#door = door;
    this.#directory = directory;
    this.#lookup = lookup;
    this.#dialFrom = dialFrom;
  }

  get open(): boolean {
    return this.welcome !== undefined && !this.#door.left.aborted;
  }

  dialBy(time: number): void {
    this.#dialFrom = Math.min(this.#dialFrom, time);
  }

  dialIfDue(): void {
    if (this.#connection || this.#door.left.aborted || performance.now() < this.#dialFrom) return;
    this.#dialledAt = performance.now();
    this.#connection = new FrameConnection(this.#door.addr, this.#directory, this.#lookup, this);
  }

  /** Returns once a handshake has ended, or has lasted for so long. */
  async connect(patienceMs: number): Promise<void> {
    this.dialIfDue();
    const ms = this.#dialledAt + patienceMs - performance.now();
    if (!this.#connection || this.welcome || ms <= 0) return;
    await within(ms, this.#changed.wait());
    this.handshakeFailed = !this.open;
  }

  /** Returns a stream if the route is open. */
  stream(session: Session, changed: () => void): AppendStream | undefined {
    if (!this.open || !this.#connection || !this.welcome) return undefined;
    return new FrameStream(this.#connection, this.welcome, session.secret, changed, this.#streams);
  }

  probe(): Promise<Health> {
    return new Promise((then) => (this.open ? this.#connection?.probe(then) : then("dead")));
  }

  /** Says whether a renewal would be held up neither by events nor by a connection that hangs. */
  get takesRenewal(): boolean {
    const cost = [...this.#streams].reduce((sum, stream) => sum + stream.cost, 0);
    return this.open && !this.#connection?.silentSinceRenewal && cost <= LIGHT;
  }

  /** It may still be answered after the door is left. */
  async renew(request: Renewal, signal: AbortSignal, limitMs: number): Promise<SessionUpdate> {
    signal.throwIfAborted();
    const [id, connection] = [++this.#lastId, this.#connection];
    let timer: NodeJS.Timeout | undefined;
    const answered = new Promise<Buffer | Refusal | NoAnswerError>((answer) => {
      this.#renewals.set(id, answer);
      timer = setTimeout(() => answer(new NoAnswerError("the renewal was not answered in time")), limitMs);
      connection?.renew(id, toBinary(RenewRequestSchema, create(RenewRequestSchema, request)));
    });
    try {
      const answer = await unlessAborted(answered, signal);
      signal.throwIfAborted();
      if (answer instanceof NoAnswerError) throw answer;
      if (!Buffer.isBuffer(answer)) {
        throw isTemporary(answer.code) ? new NoAnswerError(answer.message) : fromService(answer);
      }
      this.#door.answers++;
      this.#directory.noteOwn(this.#door.addr);
      if (connection === this.#connection) this.#confirmed.add(request.session.secret);
      return fromBinary(SessionUpdateSchema, answer);
    } finally {
      clearTimeout(timer);
      this.#renewals.delete(id);
      this.#closeIfDone();
    }
  }

  /** Says whether a session that has this version will be told of the next. */
  willTell({ secret }: Session, version: bigint): boolean {
    return this.open && this.#confirmed.has(secret) && (this.#noticed.get(secret) ?? 0n) <= version;
  }

  leave(): void {
    this.#endStreams(LEFT);
    this.#closeIfDone();
  }

  #closeIfDone(): void {
    if (this.#door.left.aborted && this.#renewals.size === 0) this.#connection?.close(LEFT);
  }

  welcomed(welcome: Welcome): void {
    this.welcome = welcome;
    this.#door.leaveWithinMs = welcome.leaveWithinMs;
    this.#changed.notify();
    for (const changed of this.watchers) changed();
    for (const stream of this.#streams) {
      stream.welcome = welcome;
      stream.changed();
    }
  }

  answered(): void {
    this.#door.answers++;
    for (const stream of this.#streams) if (stream.answered) stream.changed();
  }

  holding(): void {
    for (const stream of this.#streams) stream.held = stream.cost > 0;
  }

  replied(id: bigint, answer: Buffer | Refusal): void {
    this.#renewals.get(id)?.(answer);
  }

  noticed(secret: bigint, version: bigint): void {
    if (version === SESSION_ENDED) {
      this.#confirmed.delete(secret);
      this.#noticed.delete(secret);
    } else if (version > (this.#noticed.get(secret) ?? 0n)) {
      this.#noticed.set(secret, version);
    }
    this.news.notify();
  }

  ended(ending: Ending, why: string): void {
    this.handshakeFailed = ending === "failed" && !this.welcome;
    this.#connection = this.welcome = undefined;
    this.#confirmed.clear();
    this.#noticed.clear();
    if (ending === "served") {
      this.#pauseMs = FIRST_PAUSE_MS;
    } else {
      this.#dialFrom = performance.now() + jitter(ending === "only HTTP" ? LONGEST_PAUSE_MS : this.#pauseMs);
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
    for (const answer of this.#renewals.values()) answer(new NoAnswerError(why));
    this.#endStreams(why);
  }

  #endStreams(why: string): void {
    this.#changed.notify();
    this.news.notify();
    for (const stream of this.#streams) {
      stream.close();
      stream.failure = new NoAnswerError(why);
      stream.changed();
    }
  }
}

class FrameStream implements AppendStream {
  readonly mostRequests = Infinity;
  readonly outdated = false;
  held = false;
  /** That of its unanswered requests. */
  cost = 0;
  failure: NoAnswerError | undefined;
  readonly #requests: Request[] = [];

  constructor(
    private readonly connection: FrameConnection,
    public welcome: Welcome,
    private readonly secret: bigint,
    readonly changed: () => void,
    private readonly streams: Set<FrameStream>,
  ) {
    streams.add(this);
  }

  get firstCredit(): number {
    return this.welcome.firstCredit;
  }

  get slotSets(): Buffer {
    return this.welcome.slotSets;
  }

  get answered(): boolean {
    return this.#requests[0]?.answered ?? false;
  }

  send(copies: readonly Copy[], cost: number): void {
    const request = new Request(copies, cost, performance.now());
    this.#requests.push(request);
    this.cost += cost;
    this.connection.send(request, this.secret);
  }

  /** What was answered in full still counts after a failure. */
  receive(): Answer | undefined {
    const request = this.answered ? this.#requests.shift() : undefined;
    if (request) {
      this.cost -= request.cost;
      this.held = false;
    } else if (this.failure) {
      throw this.failure;
    }
    return request;
  }

  close(): void {
    this.streams.delete(this);
  }
}
