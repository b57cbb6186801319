import { checkInteger, checkName, copyEvents, type Events } from "./checks.js";
import type { Request } from "./door.js";
import type { Doors } from "./doors.js";
import { closed, DriftproofError, invalid, NoAnswerError, PostponedError } from "./errors.js";
import type { PublishResponse } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Abortable } from "./reads.js";
import type { Settings } from "./settings.js";
import { turn, turnIfDue } from "./slices.js";
import { uncompared } from "./unreported.js";
import { Condition, sharedController, within } from "./waiting.js";

// An event counts for its bytes and EVENT_COST. With that, a joined call is within both limits on a publish.
const EVENT_COST = 32;
// Between these, a call is sized to take a quarter of a lease. So progress shows on a slow link, or at a key's limit.
const LEAST_JOINED = 16 << 10;
const MOST_JOINED = 1 << 20;
const WINDOW_BYTES = 4 << 20;
// One caller that awaits each send is held back long before this, but many may each await their own.
const MOST_UNCONFIRMED_BYTES = 1 << 30;
// Before this version of the cluster, a door may confirm repeats that it has not compared.
const COMPARES_SINCE = 7;

/** These let a producer go on where an earlier process stopped. With none, the inbox issues a new id. */
export interface ProducerOptions extends Abortable {
  /**
   * An earlier producer's, or a name of your own, of which an inbox takes a limited number. Under one id, a number
   * must stand for the same event in every process. Those that the inbox has already are compared, and not stored again.
   */
  id?: string | undefined;
  /** The number of the first event that this process sends. The default is 1. */
  first?: number | undefined;
  /** Start at the first number that the inbox lacks. */
  resume?: boolean | undefined;
}

interface Batch {
  readonly copies: readonly Uint8Array[];
  readonly subjects: readonly string[] | undefined;
  readonly size: number;
  readonly since: number;
}

/**
 * Publishes to one inbox. It needs no session, and closing the client flushes it. It numbers its events, and sends
 * each again until it is stored. They are stored once, and those of one partition in the order of the calls. If one
 * is not stored, no later one is.
 */
export class Producer {
  /** With this, a later process can go on where this one stopped. */
  readonly id: string;
  readonly #all: Producers;
  readonly #inbox: string;
  /** The inbox has the numbers from `stored` up to this, and has yet to compare their events. */
  #sent: number;
  readonly #unsent: Batch[] = [];
  readonly #answered = new Condition();
  #joined = LEAST_JOINED;
  #sending = false;
  #mark: string;
  #next: number;
  #stored: number;
  #size = 0;
  #failure: unknown;

  /** @internal */
  constructor(all: Producers, inbox: string, found: PublishResponse, first: number) {
    this.id = found.producer;
    this.#all = all;
    this.#mark = found.mark;
    this.#inbox = inbox;
    this.#next = this.#sent = this.#stored = first;
  }

  /** The number that the next event is given. These numbers are the producer's own, and not a partition's. */
  get next(): number {
    return this.#next;
  }

  /** One past the last number that is known to be durable. */
  get stored(): number {
    return this.#stored;
  }

  /**
   * Copies and numbers the events, and resolves with the first number. `flush` gives the outcome. Await each call: it
   * waits only while 4 MiB are unconfirmed. If it rejects, the events took no number.
   */
  async send(events: Events): Promise<number> {
    const number = this.#add(events);
    const full = this.#size >= WINDOW_BYTES;
    while (this.#size >= WINDOW_BYTES && this.#sending) await this.#answered.wait();
    const due = full ? turn() : turnIfDue();
    if (due) await due;
    return number;
  }

  /** Is like `send`, but resolves once the events are durable. Calls at the same time travel together. */
  async publish(events: Events): Promise<number> {
    const number = this.#add(events);
    await this.flush();
    return number;
  }

  /**
   * Waits for every event so far, and resolves with the next number. If it rejects, the events from `stored` on may or
   * may not be stored. The producer has then stopped, unless they are repeats that the inbox compares only once all
   * have been sent.
   */
  async flush(): Promise<number> {
    const end = this.#next;
    while (this.#stored < end && this.#sending) await this.#answered.wait();
    if (this.#stored < end && this.#failure) this.#reportFailure();
    if (this.#stored < end) throw uncompared(this.id);
    await turn();
    return end;
  }

  #reportFailure(): never {
    if (!this.#sending) this.#all.settings.unreported.told(this); // or else closing the client reports it
    throw this.#failure;
  }

  #add(events: Events): number {
    if (this.#failure) this.#reportFailure();
    if (this.#all.sealed) throw closed();
    const { copies, subjects, bytes } = copyEvents(events, this.#all.doors.directory);
    if (copies.length === 0) throw invalid("a publish needs an event");
    if (this.#size > MOST_UNCONFIRMED_BYTES) {
      // Refusing only this call would let a later one be stored without it.
      this.#failure = invalid("1 GiB of events were unconfirmed, so the producer has stopped: send fewer at once");
      throw this.#failure;
    }
    const size = bytes + EVENT_COST * copies.length;
    this.#unsent.push({ copies, subjects, size, since: performance.now() });
    this.#size += size;
    this.#next += copies.length;
    if (!this.#sending) void this.#sendAll();
    return this.#next - copies.length;
  }

  async #sendAll(): Promise<void> {
    const { busy, settings } = this.#all;
    this.#sending = true;
    busy.add(this);
    try {
      while (this.#unsent.length > 0) await this.#sendNext();
    } catch (error) {
      this.#failure = error;
      this.#unsent.length = 0;
      settings.unreported.note(this, error);
    }
    this.#sending = false;
    busy.delete(this);
    this.#answered.notify();
  }

  async #sendNext(): Promise<void> {
    const { settings } = this.#all;
    const since = this.#unsent[0]?.since ?? 0;
    const { events, subjects, size } = this.#join();
    const most = this.#unsent.length > 0 ? Math.min(2 * this.#joined, MOST_JOINED) : this.#joined;
    const request = {
      inbox: this.#inbox,
      producer: this.id,
      number: BigInt(this.#sent),
      mark: this.#mark,
      replay: true,
      events,
      subjects,
    };
    const began = performance.now();
    const reply = await this.#call((service, options) => service.publish(request, options), size);
    const pending = reply.uncompared ?? false;
    this.#mark = reply.mark;
    this.#sent += events.length;
    if (!pending) this.#stored = this.#sent;
    settings.unreported.noteRepeats(this, pending);
    this.#size -= size;
    settings.noteWait?.(this.#inbox, events.length, since);
    this.#all.confirmedAt = performance.now();
    const fitting = (size * settings.leaseMs) / 4 / (this.#all.confirmedAt - began);
    this.#joined = Math.max(LEAST_JOINED, Math.min(most, fitting));
    this.#answered.notify();
  }

  /** One large `send` shows no progress until it has arrived, so a close gives its first try more time. */
  async #call<T>(request: Request<T>, size: number): Promise<T> {
    const { doors, signal, settings, uploadingUntil } = this.#all;
    const options = { signal, traffic: "appends" } as const;
    if (size > this.#joined) {
      const door = await doors.watch.door(signal);
      uploadingUntil.set(this, performance.now() + (settings.leaseMs * size) / LEAST_JOINED);
      try {
        return await doors.ask(door, request, options);
      } catch (error) {
        signal.throwIfAborted();
        if (!(error instanceof NoAnswerError || error instanceof PostponedError)) throw error;
      } finally {
        uploadingUntil.delete(this);
      }
    }
    return await doors.call(request, options);
  }

  /** Takes the events of the next call. */
  #join(): { events: Uint8Array[]; subjects: string[]; size: number } {
    const call = { events: [] as Uint8Array[], subjects: [] as string[], size: 0 };
    let taken = 0;
    for (const { copies, subjects, size } of this.#unsent) {
      if (taken > 0 && call.size + size > this.#joined) break;
      for (const [i, copy] of copies.entries()) {
        call.events.push(copy);
        call.subjects.push(subjects?.[i] ?? "");
      }
      call.size += size;
      taken++;
    }
    this.#unsent.splice(0, taken);
    return call;
  }
}

/** @internal The producers of one client. */
export class Producers {
  /** Those with unconfirmed events. */
  readonly busy = new Set<Producer>();
  readonly uploadingUntil = new Map<Producer, number>();
  readonly #stop = sharedController();
  readonly signal = this.#stop.signal;

  /** They take no more events. */
  sealed = false;
  confirmedAt = 0;

  constructor(
    readonly doors: Doors,
    readonly settings: Settings,
  ) {}

  async open(inbox: string, { id, first, resume, signal }: ProducerOptions): Promise<Producer> {
    checkName(inbox);
    if (id !== undefined) checkName(id);
    if (id !== undefined && this.doors.directory.version < COMPARES_SINCE)
      throw invalid("a producer's id needs version 7 of the cluster: finish its upgrade, and connect again");
    if (Number(first !== undefined) + Number(Boolean(resume)) > Number(id !== undefined))
      throw invalid("a producer takes at most one of first and resume, and either needs an id");
    const from = checkInteger("first", first ?? 1, 1);
    const request = { inbox, producer: id ?? "" };
    const found = await this.doors.call((service, call) => service.publish(request, call), { signal });
    const { next } = found;
    if (from > next)
      throw new DriftproofError("conflict", `the inbox expects this producer's number ${next}, and not ${from}`);
    return new Producer(this, inbox, found, resume ? Number(next) : from);
  }

  /** Waits for all that they have taken, or else stops them once none of it has been confirmed for a lease time. */
  async close(): Promise<void> {
    this.sealed = true;
    this.confirmedAt = performance.now();
    const flushed = Promise.allSettled([...this.busy].map((producer) => producer.flush()));
    const left = () =>
      Math.max(this.confirmedAt + this.settings.leaseMs, ...this.uploadingUntil.values()) - performance.now();
    while (left() > 0) if (await within(Math.min(left(), this.settings.leaseMs), flushed)) return;
    this.#stop.abort(new DriftproofError("unavailable", "the client closed before all events were published"));
    await flushed;
  }
}
