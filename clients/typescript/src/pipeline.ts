import { setImmediate } from "node:timers/promises";
import type { CallOptions } from "@connectrpc/connect";
import type { Service } from "./connection.js";
import type { Door } from "./door.js";
import { type Doors, FIRST_PAUSE_MS, LONGEST_PAUSE_MS } from "./doors.js";
import { DriftproofError, fromService, isTemporary, NoAnswerError } from "./errors.js";
import { type AppendManyResponse, Code, type Session } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Append, Batch, Outbox } from "./outbox.js";
import { Path, wideProbe } from "./path.js";
import type { Term } from "./term.js";
import { Condition, jitter, onAbort, pause } from "./waiting.js";
import type { Watch } from "./watch.js";
import { Window } from "./window.js";

// A request takes batches until it has this much. One more of the largest size keeps it within the door's 7 MiB.
const REQUEST_BYTES = 512 << 10;
const REQUEST_BATCHES = 2048;
const REQUESTS_IN_FLIGHT = 4;
// The door would end the stream after a minute.
const IDLE_MS = 30_000;
const STOPPED_SET_PAUSE_MS = 500;

/** A batch is out of order, though all earlier ones were confirmed before it was sent. */
export const CONFIRMED_IS_GONE = new DriftproofError(
  "lost",
  "the service no longer has appends that it confirmed, so its disks have gone back",
);

/** The batches of one request. `first` says that all earlier ones of the lease were confirmed when this copy was sent. */
type Flight = { outbox: Outbox; batch: Batch; first: boolean }[];

/** What a pipeline tells its session. */
export interface Outcomes {
  failed(outbox: Outbox, error: DriftproofError): void;
  moved(outbox: Outbox, set: number): void;
}

/**
 * Sends a session's appends to one storage set down one stream, and sends them again until they are answered.
 * A stream's replies come in order, so each set has its own.
 */
export class Pipeline {
  readonly writable = new Condition();
  readonly window = new Window();
  readonly path: Path;
  readonly #doors: Doors;
  readonly #sendable = new Condition();
  readonly #watch: Watch;
  readonly #term: Term;
  readonly #set: number;
  readonly #outcomes: Outcomes;
  /** The outboxes that have appends pending. */
  readonly #active = new Set<Outbox>();
  /** The outboxes that have batches to send, in turn. */
  readonly #ready = new Set<Outbox>();
  /** The outboxes that a stopped set has refused, until their pause ends. */
  readonly #resting = new Set<Outbox>();
  /** A batch was pushed back, so what follows it would be out of order. */
  #stalled = false;
  #pauseMs = FIRST_PAUSE_MS;
  /** When the wait for the latest reply began. */
  #waitingSince = 0;
  /** A batch was stored since the last look. */
  #stored = false;
  /** The latest batch that was answered must be sent again. */
  #refused = false;

  constructor(doors: Doors, term: Term, set: number, outcomes: Outcomes) {
    this.path = new Path(doors.directory);
    this.#doors = doors;
    this.#watch = doors.watch;
    this.#term = term;
    this.#set = set;
    this.#outcomes = outcomes;
  }

  /** Says whether it has stored a batch since the last call, or one may be crossing a slow link. */
  hasProgressed(): boolean {
    const stored = this.#stored;
    this.#stored = false;
    return stored || (this.#active.size > 0 && !this.#refused);
  }

  hasRoom(outbox: Outbox): boolean {
    return this.#term.remaining() > 0 && this.window.hasRoom(outbox);
  }

  add(outbox: Outbox, append: Append): void {
    outbox.add(append);
    this.window.count(outbox, append.size);
    if (!outbox.parked && !this.#ready.has(outbox)) this.#activate(outbox);
  }

  /** Takes over what another pipeline has removed. */
  adopt(outbox: Outbox): void {
    if (!outbox.pending) return;
    outbox.rewind();
    this.window.count(outbox, outbox.size);
    this.#activate(outbox);
  }

  #activate(outbox: Outbox): void {
    this.#ready.add(outbox);
    this.#active.add(outbox);
    this.#sendable.notify();
  }

  resume(): void {
    this.#sendable.notify();
    this.writable.notify();
  }

  /** Sends no more for a lease that has moved or ended. Settling decides what an ended one has pending. */
  remove(outbox: Outbox): void {
    if (!this.#active.delete(outbox)) return;
    if (this.#active.size === 0) this.path.worked(); // nothing waits for it
    this.#ready.delete(outbox);
    this.#resting.delete(outbox);
    this.window.count(outbox, -outbox.size);
    this.writable.notify();
  }

  async run(session: Session, signal: AbortSignal): Promise<void> {
    onAbort(signal, () => this.resume());
    while (await this.#gather(signal, [])) {
      const door = await this.#watch.door(signal);
      if (this.#ready.size === 0 || this.#term.remaining() === 0) continue; // that may have taken long
      try {
        if (this.path.inDoubt) {
          await this.#doors.ask(door, wideProbe, { signal, traffic: "appends" });
          this.path.worked();
          continue;
        }
        await door.ask((service, options) => this.#stream(door, session, service, options), {
          signal,
          traffic: "appends",
        });
      } catch (error) {
        if (!(error instanceof NoAnswerError)) throw error;
        this.#watch.failed(door, `appends to set ${this.#set}`, this.#waitingSince);
        if (this.#active.size === 0)
          this.path.worked(); // nothing waits for it
        else if (!this.#stalled) this.path.failed(this.#waitingSince);
      }
      this.#stalled = false;
      for (const outbox of this.#active) {
        outbox.rewind();
        if (!this.#resting.has(outbox)) this.#ready.add(outbox);
      }
      await pause(jitter(this.#pauseMs), signal);
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
  }

  /** Waits until a request may go, and a turn more, so that appends gather. It returns false if the signal is aborted. */
  async #gather(signal: AbortSignal, flights: readonly Flight[]): Promise<boolean> {
    const maySend = () =>
      this.#ready.size > 0 && !this.#stalled && flights.length < REQUESTS_IN_FLIGHT && this.#term.remaining() > 0;
    while (!signal.aborted) {
      await (maySend() ? undefined : this.#sendable.wait());
      await setImmediate();
      if (maySend()) break;
    }
    return !signal.aborted;
  }

  /** Returns once the stream has been idle for long. If it is stalled, it throws once nothing is in flight. */
  async #stream(door: Door, session: Session, service: Service, options: CallOptions): Promise<void> {
    const flights: Flight[] = [];
    const stop = new AbortController();
    const { signal } = stop;
    let idle: NodeJS.Timeout | undefined;
    let ended: ((answered: boolean) => void) | undefined;
    const beginWait = () => {
      clearTimeout(idle);
      if (flights.length === 0) idle = setTimeout(() => stop.abort(), IDLE_MS);
      ended = flights.length > 0 ? this.#watch.expect(door) : undefined;
      if (!this.#stalled) this.#waitingSince = performance.now();
    };
    const take = () => {
      const flight = this.#take();
      if (flights.push(flight) === 1) beginWait();
      return { session, batches: flight.map(({ outbox, batch }) => outbox.coded(batch)) };
    };
    // The first request is taken now, so that the wait also covers making the connection.
    const first = take();
    const gather = () => this.#gather(signal, flights);
    const requests = async function* () {
      yield first;
      while ((await gather()) && !signal.aborted) yield take();
    };

    onAbort(options.signal, () => stop.abort());
    try {
      for await (const reply of service.appendStream(requests(), { ...options, signal })) {
        door.answers++;
        this.path.worked();
        this.#answer(flights.shift() ?? [], reply);
        ended?.(true);
        beginWait();
        if (!this.#stalled) {
          this.#pauseMs = FIRST_PAUSE_MS;
          this.#watch.succeeded(door, `appends to set ${this.#set}`);
        } else if (flights.length === 0) {
          throw new NoAnswerError("it pushes appends back");
        }
        this.resume();
      }
      throw new NoAnswerError("it ended the stream");
    } catch (failure) {
      if (flights.length === 0 && !this.#stalled) this.#waitingSince = performance.now(); // it was only idle
      if (!signal.aborted || flights.length > 0) throw failure;
    } finally {
      clearTimeout(idle);
      ended?.(false);
      stop.abort();
      this.#sendable.notify();
    }
  }

  #take(): Flight {
    const flight: Flight = [];
    let size = 0;
    for (const outbox of this.#ready) {
      if (size >= REQUEST_BYTES || flight.length >= REQUEST_BATCHES) break;
      this.#ready.delete(outbox);
      const batch = outbox.take();
      if (!batch) continue;
      flight.push({ outbox, batch, first: outbox.isFirst(batch) });
      size += batch.size;
      if (outbox.sendable) this.#ready.add(outbox); // the loop comes to it again, after the others
    }
    return flight;
  }

  #answer(flight: Flight, reply: AppendManyResponse): void {
    if (reply.stored + reply.failures.length !== flight.length) throw new Error("a reply does not match its request");
    const failures = new Map(reply.failures.map((failure) => [failure.index, failure]));
    for (const [index, { outbox, batch, first }] of flight.entries()) {
      if (!this.#active.has(outbox)) continue;
      const failure = failures.get(index);
      const code = failure?.error?.code ?? Code.INTERNAL;
      // TRIMMED says that this token has stored the numbers, and the client gave them to this batch alone.
      if (!failure || code === Code.TRIMMED) {
        [this.#stored, this.#refused] = [true, false];
        this.window.confirm(outbox, batch.made);
        this.#resting.delete(outbox);
        if (!outbox.pending) this.remove(outbox);
        else if (outbox.sendable) this.#ready.add(outbox);
        const set = reply.sets[index] ?? 0;
        if (set !== this.#set) this.#outcomes.moved(outbox, set);
      } else if (code === Code.OUT_OF_ORDER && first) {
        this.#outcomes.failed(outbox, CONFIRMED_IS_GONE);
      } else if (!isTemporary(code)) {
        this.#outcomes.failed(outbox, fromService(failure.error));
      } else if (failure.setStopped) {
        this.#refused = true;
        this.#park(outbox);
      } else if (!this.#resting.has(outbox)) {
        this.#refused = this.#stalled = true;
      }
    }
  }

  #park(outbox: Outbox): void {
    if (!outbox.parked) this.window.park(outbox);
    outbox.rewind();
    this.#ready.delete(outbox);
    if (this.#resting.size === 0) setTimeout(() => this.#tryParked(), STOPPED_SET_PAUSE_MS).unref();
    this.#resting.add(outbox);
  }

  #tryParked(): void {
    for (const outbox of this.#resting) this.#ready.add(outbox);
    this.#resting.clear();
    this.#sendable.notify();
  }
}
