import { checkName } from "./checks.js";
import type { Takes } from "./commands.js";
import { Block, Share } from "./dealt.js";
import { findCluster, keepDiscovering } from "./discovery.js";
import { Doors } from "./doors.js";
import { closed, invalid, messageOf } from "./errors.js";
import { asGiven } from "./given.js";
import type { Grant } from "./grant.js";
import type { Lease } from "./lease.js";
import { Named } from "./named.js";
import { type Producer, type ProducerOptions, Producers } from "./producer.js";
import * as reads from "./reads.js";
import { shutDown } from "./session.js";
import { type ClientOptions, type Logger, Settings } from "./settings.js";
import { onAbort } from "./waiting.js";
import { type Handler, Worker } from "./worker.js";

export interface WorkOptions {
  /** Aborting it stops the work cleanly, and `work` then resolves. */
  signal?: AbortSignal | undefined;
}

export interface AcquireOptions extends reads.Abortable {
  /** False rejects with the code "busy" if the shard is held, instead of queueing for it. */
  wait?: boolean | undefined;
}

/** A connection to one cluster. `await using` closes it. */
export class Client implements AsyncDisposable {
  readonly #settings: Settings;
  readonly #doors: Doors;
  readonly #workers = new Set<Worker>();
  readonly #closing = new AbortController();
  readonly #named: Named;
  readonly #producers: Producers;
  #closed: Promise<void> | undefined;

  private constructor(settings: Settings, doors: Doors) {
    this.#settings = settings;
    this.#doors = doors;
    this.#named = new Named(doors, settings);
    this.#producers = new Producers(doors, settings);
    keepDiscovering(doors, this.#closing.signal);
  }

  /** Finds the cluster and checks the key. With no options and no environment, it reaches `driftproof dev`. */
  static async connect(options: ClientOptions = {}): Promise<Client> {
    const settings = new Settings({ ...asGiven(options), logger: unfailing(options.logger ?? console) });
    const doors = new Doors(settings);
    try {
      await findCluster(doors, settings);
    } catch (error) {
      doors.watch.close();
      throw error;
    }
    await settings.identity.takeOver(settings.identityDir, {
      id: doors.directory.cluster,
      logger: settings.logger,
      close: (request, signal) => doors.call((service, options) => service.closeSession(request, options), { signal }),
    });
    return new Client(settings, doors);
  }

  /** The id of the cluster. The client never talks to another. */
  get cluster(): string {
    return this.#doors.directory.cluster;
  }

  /**
   * Joins a pool, and calls the handler for each shard that it grants. Returning flushes and releases the lease.
   * If the handler throws, that is logged, and the pool deals the shard again. Should it come back here, the next
   * call is delayed, longer each time, up to 30 s. If the session ends, another is opened.
   *
   * When the signal is aborted or the client is closed, it drains every lease, waits for the handlers, hands the
   * shards on and resolves. It rejects if there is no such pool, if the key is refused, or if the cluster is out of
   * reach for a whole lease while it stops.
   */
  work(pool: string, handler: Handler, options: WorkOptions = {}): Promise<void> {
    return this.#work(pool, "shards", (grant) => grant, handler, options);
  }

  /** Is `work` for a pool with partitions. The handler reads partition `block.index` from `block.cursor` on. */
  workBlocks(pool: string, handler: (block: Block) => Promise<unknown>, options: WorkOptions = {}): Promise<void> {
    return this.#work(pool, "blocks", (grant) => new Block(grant, this.#doors), handler, options);
  }

  /** Is `work` for a consumer group. It calls the handler for each share that the group grants. */
  consume(group: string, handler: (share: Share) => Promise<unknown>, options: WorkOptions = {}): Promise<void> {
    const savedFrom = new Map<number, Buffer>();
    return this.#work(group, "shares", (grant) => new Share(grant, this.#doors, group, savedFrom), handler, options);
  }

  async #work<T>(
    pool: string,
    takes: Takes,
    wrap: (grant: Grant) => T,
    handler: (dealt: T) => Promise<unknown>,
    options: WorkOptions,
  ): Promise<void> {
    checkName(pool);
    if (typeof handler !== "function") throw invalid("a handler is needed");
    this.#closing.signal.throwIfAborted();
    const worker = new Worker(this.#doors, this.#settings, pool, takes, (grant) => handler(wrap(grant)));
    this.#workers.add(worker);
    const stopListening = onAbort(options.signal, () => worker.stop());
    try {
      await worker.done;
    } finally {
      stopListening();
      this.#workers.delete(worker);
    }
  }

  /** Takes a lease on a named shard, and queues for it if it is held. Aborting the signal leaves the queue. */
  async acquire(shard: string, { wait = true, signal }: AcquireOptions = {}): Promise<Lease> {
    checkName(shard);
    return await this.#named.acquire(shard, wait, signal);
  }

  /** Looks up an inbox, and returns a producer for it. */
  producer(inbox: string, options: ProducerOptions = {}): Promise<Producer> {
    return this.#producers.open(inbox, options);
  }

  /** Yields a stream's events in order, including every append that was confirmed before the read began. */
  read(shard: string, options: reads.ReadOptions = {}): AsyncGenerator<reads.MarkedEvent, void> {
    return reads.read(this.#doors, shard, options);
  }

  /** Yields the events of many streams, page by page. */
  feed(options: reads.FeedOptions = {}): AsyncGenerator<reads.FeedPage, void> {
    return reads.feed(this.#doors, options);
  }

  /** Says who holds a shard, and where its stream stands. */
  describe(shard: string, options: reads.Abortable = {}): Promise<reads.ShardInfo> {
    return reads.describe(this.#doors, shard, options);
  }

  /**
   * Stops any work, flushes and releases every lease, flushes every producer, and disconnects. It waits for as long as
   * events are being stored, and gives up with the code "unavailable" after a whole lease with no progress.
   *
   * It rejects unless every event that was still on its way is stored. It also reports any earlier failure of a
   * producer, or of appends under a named lease, that no call has reported.
   *
   * It waits a lease time at most for the handlers, which is how long it takes if one of them awaits it.
   */
  close(): Promise<void> {
    this.#closed ??= this.#close();
    return this.#closed;
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  async #close(): Promise<void> {
    this.#closing.abort(closed());
    const { leaseMs, identity, unreported } = this.#settings;
    unreported.closing = true;
    const workers = [...this.#workers];
    for (const worker of workers) worker.stop();
    // A handler may be waiting for a named lease, so those waits end first.
    this.#named.stopAcquiring();
    const handedOn = Promise.allSettled(workers.map((worker) => worker.handedOn));
    const published = handedOn.then(() => this.#producers.close());
    try {
      await shutDown(this.#named.sessions, leaseMs, handedOn);
    } finally {
      await published;
      this.#doors.watch.close();
      await identity.close();
    }
    unreported.throwFirst();
  }
}

/** A logger that throws must not end the step that logs, such as the release after a handler's failure. */
function unfailing(logger: Logger): Logger {
  return {
    warn(message, details) {
      try {
        logger.warn(message, details);
      } catch (error) {
        process.emitWarning(`${message} (the logger failed: ${messageOf(error)})`);
      }
    },
  };
}
