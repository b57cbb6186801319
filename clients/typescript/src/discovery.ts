import { serversOf } from "./directory.js";
import { Door, type Request } from "./door.js";
import type { Doors } from "./doors.js";
import { DriftproofError, messageOf } from "./errors.js";
import type { ClusterStatus } from "./gen/driftproof/v1/driftproof_pb.js";
import { Inquiry } from "./inquiry.js";
import type { Settings } from "./settings.js";
import { jitter, onAbort, pause, sharedController } from "./waiting.js";

const IDENTIFY_LIMIT_MS = 10_000;
const LONGEST_IDENTIFY_PAUSE_MS = 2000;
const DISCOVER_EVERY_MS = 30_000;

const status: Request<ClusterStatus> = (service, options) => service.status({ doorsOnly: true }, options);

/** Pins the cluster, checks the key and learns the doors. */
export async function findCluster(doors: Doors, settings: Settings): Promise<void> {
  const timeout = sharedController();
  const { signal } = timeout;
  const timer = setTimeout(() => {
    const message = `no door answered within ${settings.connectTimeoutMs} ms: ${doors.watch.obstacle}`;
    timeout.abort(new DriftproofError("unavailable", message));
  }, settings.connectTimeoutMs);
  try {
    const waitingFor = (obstacle: string) => {
      doors.watch.obstacle = obstacle;
    };
    if (settings.tls) {
      const inquiry = new Inquiry(settings);
      await inquiry.run(signal, waitingFor);
      const bulletin = settings.discover ? inquiry.about(doors.directory.cluster) : undefined;
      if (bulletin) doors.directory.learnFrom(bulletin);
      await doors.watch.begin(inquiry.unanswered);
    }
    for (let pauseMs = 200; !doors.directory.cluster; pauseMs = Math.min(2 * pauseMs, LONGEST_IDENTIFY_PAUSE_MS)) {
      await identify(doors, settings, signal);
      if (!doors.directory.cluster) await pause(jitter(pauseMs), signal);
    }
    doors.directory.learn(await doors.call(status, { signal }));
    await doors.watch.improve(true);
  } finally {
    clearTimeout(timer);
  }
}

/** Follows changes of the cluster's doors until the signal is aborted. Waiting does not keep the process alive. */
export function keepDiscovering(doors: Doors, signal: AbortSignal): void {
  const refresh = async () => {
    try {
      const door = await doors.watch.door(signal);
      if (doors.directory.settings.discover || doors.directory.settings.tls) {
        doors.directory.learn(await door.ask(status, { signal, outlastMs: IDENTIFY_LIMIT_MS }));
      }
      await doors.watch.improve();
    } catch {
      // The program's own calls report what is wrong.
    }
  };
  const timer = setInterval(refresh, jitter(DISCOVER_EVERY_MS)).unref();
  onAbort(signal, () => clearInterval(timer));
}

/** Finds the cluster that the addresses mean, if enough of them answer. Another may have taken one of them. */
async function identify({ directory, watch }: Doors, { addrs, tls }: Settings, signal: AbortSignal): Promise<void> {
  const owned = new Map<string, Set<string>>();
  const polls = sharedController();
  let refusal: DriftproofError | undefined;
  let serverHeard = false;

  const poll = async (addr: string) => {
    const door = new Door(addr, directory);
    try {
      const reply = await door.ask(status, { signal: polls.signal, outlastMs: IDENTIFY_LIMIT_MS });
      const known = [addr, ...serversOf(reply), ...reply.gateways, ...(owned.get(reply.cluster) ?? [])];
      const own = new Set(addrs.filter((seed) => known.includes(seed)));
      owned.set(reply.cluster, own);
      serverHeard ||= serversOf(reply).includes(addr);
      if (!directory.cluster && 2 * own.size > addrs.length) {
        directory.cluster = reply.cluster;
        watch.adopt(door);
        polls.abort();
        return;
      }
    } catch (error) {
      if (error instanceof DriftproofError) refusal ??= error;
      else if (!polls.signal.aborted) watch.obstacle = `${addr}: ${messageOf(error)}`;
    }
    door.leave();
  };
  const stop = onAbort(signal, () => polls.abort());
  await Promise.all(addrs.map(poll));
  stop();
  signal.throwIfAborted();
  if (directory.cluster) return;

  for (const [cluster, own] of owned) {
    // A server that knows few of the addresses is probably a stranger, unless TLS proves who it is.
    if (owned.size === 1 && !refusal && (2 * own.size === addrs.length || tls || !serverHeard)) {
      directory.cluster = cluster;
      return;
    }
  }
  if (owned.size > 0) {
    const found = [...owned].map(([cluster, own]) => `${cluster} has ${[...own].join(", ")}`).join("; ");
    const message = `no cluster has most of the addresses (${found}): set DRIFTPROOF_EXPECT_CLUSTER`;
    throw new DriftproofError("wrong_cluster", message);
  }
  if (refusal) throw refusal;
}
