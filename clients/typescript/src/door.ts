import type { LookupFunction } from "node:net";
import { type CallOptions, Code, ConnectError } from "@connectrpc/connect";
import { type AppendStream, GrpcAppends } from "./append-stream.js";
import { Connection, type Service } from "./connection.js";
import { CLUSTER_HEADER, type Directory, FOUNDING_HEADER } from "./directory.js";
import {
  type DriftproofError,
  fromService,
  invalid,
  isTemporary,
  messageOf,
  NoAnswerError,
  PostponedError,
} from "./errors.js";
import { FrameRoute } from "./frame-route.js";
import { ErrorSchema, type ReadRequest, type ReadResponse, type Session } from "./gen/driftproof/v1/driftproof_pb.js";
import { askAgain } from "./inquiry.js";
import { names } from "./names.js";
import { onAbort, sharedController, unlessAborted } from "./waiting.js";

const DOOR_HEADER = "driftproof-door";
const FULL_HEADER = "driftproof-full";
const LEAVE_HEADER = "driftproof-leave-ms";
const LEADER_LATE_HEADER = "driftproof-leader-late";
const LEAST_SPARE_GAP_MS = 1000;
const MOST_SPARE_GAP_MS = 4000;
/** A standby's appends get this long to leave its connection, which then needs no second. */
const LEAVING_APPENDS_MS = 500;

/** Each kind of traffic has a connection of its own, so that renewals never wait behind events. */
export type Traffic = "sessions" | "appends" | "reads";
export type Way = Traffic | "frames";

export type Health = "well" | "leaderless" | "dead";

export type Request<T> = (service: Service, options: CallOptions) => Promise<T>;

export interface RequestOptions {
  signal?: AbortSignal | undefined;
  traffic?: Traffic;
  /** How long the service is asked to wait before it answers. */
  waitMs?: number;
  /** Lets the request go on for this long in all. Without it, the request ends when the door is left. */
  outlastMs?: number;
}

/** Calls one door, over gRPC and by frames. */
export class Door {
  readonly addr: string;
  readonly frames: FrameRoute;
  obstacle = "it has not answered";
  answers = 0;
  /** Is not 0 if its latest answer asked its clients to go elsewhere. */
  leaveWithinMs = 0;
  /** Is "standbys" or "all" if the latest probe found no room for them. */
  fullFor: unknown;
  readonly #directory: Directory;
  readonly #lookup: LookupFunction;
  readonly #connections = new Map<Traffic, Connection>();
  /** Which door has last answered on each connection. */
  readonly #reached = new Map<Connection | undefined, unknown>();
  readonly #left = sharedController();
  readonly #openedAt = performance.now();
  /** Is 0 until it has answered. */
  #spareGapMs = 0;
  #outlasting = 0;
  #appendCalls = 0;
  #sharedUntil: number;
  #shared: boolean;

  constructor(addr: string, directory: Directory, standby = false) {
    this.addr = addr;
    this.#directory = directory;
    this.#lookup = names.nextLookup(addr);
    this.#sharedUntil = standby ? Infinity : 0;
    this.#shared = standby;
    this.frames = new FrameRoute(this, directory, this.#lookup, this.#sharedUntil);
  }

  /** Sets when a standby, which carries appends and sessions on its one connection, makes its other handshakes. */
  settleAfter(ms: number): void {
    this.frames.dialBy(performance.now() + ms);
    this.#sharedUntil = Math.min(this.#sharedUntil, performance.now() + ms + LEAVING_APPENDS_MS);
  }

  /** Keeps the next calls of sessions from waiting behind events. */
  separate(): void {
    this.#sharedUntil = 0;
  }

  /** Is aborted when the client leaves the door. */
  get left(): AbortSignal {
    return this.#left.signal;
  }

  #connection(traffic: Traffic): Connection {
    this.left.throwIfAborted();
    if (traffic === "sessions" && this.#shared) {
      if (performance.now() < this.#sharedUntil) return this.#connection("appends");
      this.#shared = false;
      const free = this.#appendCalls === 0 && this.#connections.get("appends");
      if (free) this.#connections.set("sessions", free).delete("appends");
    }
    const spareGapMs = () =>
      connection === this.#connections.get("sessions") || this.#sharedUntil === Infinity ? 0 : this.#spareGap();
    const connection: Connection =
      this.#connections.get(traffic) ??
      new Connection(this.addr, this.#directory.settings, this.#lookup, spareGapMs, (signal) =>
        askAgain(this.#directory, this.addr, signal),
      );
    this.#connections.set(traffic, connection);
    return connection;
  }

  /** A single node is more likely to be busy than to have lost a handshake, so it gets the longest. */
  #spareGap(): number {
    return this.answers > 0 && this.#directory.namesANode(this.addr) ? MOST_SPARE_GAP_MS : this.#spareGapMs;
  }

  /** Runs one call, and turns its failure into the service's refusal, or into NoAnswerError. */
  async ask<T>(request: Request<T>, { signal, traffic = "sessions", outlastMs }: RequestOptions): Promise<T> {
    signal?.throwIfAborted();
    const connection = this.#connection(traffic);
    const call = new AbortController();
    const listeners = [signal, outlastMs ? undefined : this.left].map((end) => onAbort(end, () => call.abort()));
    if (outlastMs) this.#outlasting++;
    if (traffic === "appends") this.#appendCalls++;
    let reply: T;
    try {
      reply = await request(connection.service, {
        ...(outlastMs && { timeoutMs: Math.ceil(outlastMs) }),
        headers: this.#directory.headers(),
        signal: call.signal,
        onHeader: (headers) => {
          this.#heard(headers.get(LEAVE_HEADER));
          this.#reached.set(connection, headers.get(DOOR_HEADER) ?? "");
          const directory = this.#directory;
          if (headers.get(CLUSTER_HEADER) !== directory.cluster) return;
          directory.founding = headers.get(FOUNDING_HEADER) ?? directory.founding;
        },
      });
    } catch (failure) {
      signal?.throwIfAborted();
      throw this.#verdict(failure);
    } finally {
      for (const stopListening of listeners) stopListening();
      call.abort(); // ends a stream that is still open
      if (outlastMs) this.#outlasting--;
      if (traffic === "appends") this.#appendCalls--;
      this.#closeIfDone();
    }
    signal?.throwIfAborted();
    return reply;
  }

  /** Waits a while for the handshake for frames, unless it has a standby's connection to use meanwhile. */
  async prepareAppends(): Promise<void> {
    await this.#checkAfterFailedHandshake();
    await this.frames.connect(performance.now() < this.#sharedUntil ? 0 : this.#spareGap());
    await this.#checkAfterFailedHandshake();
  }

  /** The door may be swamped with handshakes, so it gets no other for appends until it has answered a probe. */
  async #checkAfterFailedHandshake(): Promise<void> {
    if (!this.frames.handshakeFailed) return;
    if ((await this.probe()) === "dead") throw new NoAnswerError(this.obstacle);
    this.frames.handshakeFailed = false;
  }

  openAppends(session: Session, changed: () => void): AppendStream {
    return this.frames.stream(session, changed) ?? new GrpcAppends(this, session, changed);
  }

  follow(request: ReadRequest, signal: AbortSignal): AsyncIterable<ReadResponse> {
    return this.#connection("reads").service.follow(request, { headers: this.#directory.headers(), signal });
  }

  #heard(leaveWithinMs: unknown): void {
    this.answers++;
    // Where the first handshake was slow, the next may be too.
    this.#spareGapMs ||= Math.min(LEAST_SPARE_GAP_MS + 2 * (performance.now() - this.#openedAt), MOST_SPARE_GAP_MS);
    this.leaveWithinMs = Number(leaveWithinMs) || 0;
    this.#directory.noteOwn(this.addr);
  }

  /** The ways that a load balancer has given to another door than that of the sessions. */
  splitOff(): Way[] {
    const reached = (way: Way) =>
      way === "frames" ? this.frames.welcome?.door : this.#reached.get(this.#connections.get(way));
    const ways: Way[] = [...this.#connections.keys(), "frames"];
    return ways.filter((way) => ![undefined, reached("sessions")].includes(reached(way)));
  }

  /** The door answers this by itself, so it tells a door that has failed from a service that is slow. */
  async probe(way: Way = "sessions"): Promise<Health> {
    if (way === "frames") return this.frames.probe();
    try {
      const connection = this.#connection(way);
      const headers = await unlessAborted(connection.get("/readyz"), this.left);
      this.#reached.set(connection, headers[DOOR_HEADER] ?? "");
      const { cluster } = this.#directory;
      if (headers[CLUSTER_HEADER] !== cluster) {
        this.obstacle = `it is not a door of the cluster ${cluster}`;
        // If no door is better, the program's own calls report the refusal.
        return headers[CLUSTER_HEADER] && this.#directory.addStranger(this.addr) ? "well" : "dead";
      }
      this.#heard(headers[LEAVE_HEADER]);
      this.fullFor = headers[FULL_HEADER];
      return headers[":status"] === 200 && !headers[LEADER_LATE_HEADER] ? "well" : "leaderless";
    } catch (error) {
      this.obstacle = messageOf(error);
      return "dead";
    }
  }

  #verdict(failure: unknown): DriftproofError | NoAnswerError | PostponedError {
    const error = ConnectError.from(failure);
    const [reason] = error.findDetails(ErrorSchema);
    const cluster = error.metadata.get(CLUSTER_HEADER);
    this.obstacle = error.rawMessage;
    if (reason?.retryAfterMs) return new PostponedError(reason.message, reason.retryAfterMs);
    if (!reason || isTemporary(reason.code)) {
      this.#directory.strangers.delete(this.addr);
      // A connection that breaks can cause any status, so one counts only if the door sent it.
      const malformed = cluster !== null && error.code === Code.InvalidArgument;
      return malformed ? invalid(error.rawMessage) : new NoAnswerError(error.rawMessage);
    }
    const refusal = fromService(reason);
    const stranger = refusal.code === "wrong_cluster" && cluster !== this.#directory.cluster;
    return stranger && !this.#directory.addStranger(this.addr) ? new NoAnswerError(refusal.message) : refusal;
  }

  leave(): void {
    this.#left.abort(new NoAnswerError("the client has left the door"));
    this.frames.leave();
    this.#closeIfDone();
  }

  #closeIfDone(): void {
    if (!this.left.aborted || this.#outlasting > 0) return;
    for (const connection of this.#connections.values()) connection.close();
  }
}
