import { readFileSync } from "node:fs";
import { isIPv4 } from "node:net";
import { hostname } from "node:os";
import { checkInteger, checkName } from "./checks.js";
import { invalid, messageOf } from "./errors.js";
import { Identity } from "./identity.js";
import { Revoked } from "./revoked.js";
import { type Clock, sleepAwareClock } from "./term.js";
import { systemCAs } from "./trust.js";
import { Unreported } from "./unreported.js";

/** Hears of handlers that fail, sessions that end and doors that do not answer. `console` is one. */
export interface Logger {
  warn(message: string, details: Record<string, unknown>): void;
}

/** How long some events took to be stored. */
export interface Wait {
  /** That of their shard, block, share or inbox. */
  readonly name: string;
  /** How many they were. It is 0 if only a cursor was saved. */
  readonly events: number;
  /** From when the client took the first of them until it knew that they were stored. */
  readonly ms: number;
}

/** Takes events that are stored, with the `performance.now()` at which the first came. */
export type NoteWait = (name: string, events: number, since: number) => void;

/** What is left out comes from the same environment variables as for the driftproof command. */
export interface ClientOptions {
  /** Doors as host:port. With TLS, give three or more. The default is $DRIFTPROOF_ADDR, or else 127.0.0.1:7400. */
  addrs?: string | readonly string[] | undefined;
  /** The API key's secret. The default is what the file $DRIFTPROOF_KEY_FILE holds, or else $DRIFTPROOF_KEY. */
  key?: string | undefined;
  /** Turns on TLS with the CAs in this file, which is read for each connection. The default is $DRIFTPROOF_CA. */
  caFile?: string | undefined;
  /** Turns on TLS with the system's CAs. The default is $DRIFTPROOF_TLS. */
  tls?: boolean | undefined;
  /**
   * Lets the key leave loopback without TLS, as does $DRIFTPROOF_ALLOW_CLEARTEXT_KEY. It is off because whoever sees
   * the traffic then has the key. Turn it on for a network that is encrypted in another way. See journal/client-trust.md.
   */
  allowCleartextKey?: boolean | undefined;
  /**
   * The cluster's id. The default is $DRIFTPROOF_EXPECT_CLUSTER, or else the one that the key was made for, or else
   * that to which most of `addrs` belong. Beyond loopback, a client needs a key, TLS or this id.
   */
  cluster?: string | undefined;
  /** The zone whose doors it prefers. The default is $DRIFTPROOF_ZONE. With none, it prefers the nearest. */
  zone?: string | undefined;
  /** Where the defaults come from. Give `{}` to take none from `process.env`. */
  env?: Readonly<Record<string, string | undefined>> | undefined;
  /** False keeps the client on `addrs`, as it must behind a load balancer or a tunnel. */
  discover?: boolean | undefined;
  /** How long a session lasts without a renewal, from 1 s to 1 h. The default is 10 s. */
  leaseMs?: number | undefined;
  /** A label for people. The default is the host name and the process id. */
  worker?: string | undefined;
  /**
   * A local folder for a locked file. If the process crashes, the next client with that folder ends its sessions at
   * once. The default is $DRIFTPROOF_IDENTITY_DIR. It is off because only you know a folder that outlasts the process.
   * Turn it on unless unfenced work goes on after the process's death. See journal/takeover.md.
   */
  identityDir?: string | undefined;
  /** How long `connect` tries. The default is 30 s. */
  connectTimeoutMs?: number | undefined;
  /** The default is `console`. */
  logger?: Logger | undefined;
  /** Is told how long each batch of appended or published events took to be stored. It must be quick. */
  onWait?: ((wait: Wait) => unknown) | undefined;
  /** The clock by which leases are timed, in milliseconds. Replace it only in tests. */
  clock?: Clock | undefined;
}

export class Settings {
  readonly addrs: readonly string[];
  readonly tls: boolean;
  readonly cluster: string;
  readonly zone: string;
  readonly discover: boolean;
  readonly leaseMs: number;
  readonly worker: string;
  readonly identityDir: string;
  readonly identity = new Identity();
  readonly revoked = new Revoked();
  readonly unreported = new Unreported();
  readonly connectTimeoutMs: number;
  readonly logger: Logger;
  readonly clock: Clock;
  readonly noteWait: NoteWait | undefined;
  readonly #key: string;
  readonly #caFile: string;
  readonly #allowCleartextKey: boolean;
  #ca: string | undefined;

  constructor(options: ClientOptions) {
    const env = (name: string) => (options.env ?? process.env)[`DRIFTPROOF_${name}`] ?? "";
    const isOn = (name: string) => {
      if (/^(true|1|yes)$/i.test(env(name))) return true;
      if (/^(false|0|no|)$/i.test(env(name))) return false;
      throw invalid(`DRIFTPROOF_${name} must be true or false, not ${JSON.stringify(env(name))}`);
    };
    const addrs = options.addrs?.length ? options.addrs : env("ADDR") || "127.0.0.1:7400";
    this.addrs = [...new Set((typeof addrs === "string" ? addrs.split(",") : addrs).map((addr) => addr.trim()))];
    this.#key = options.key || (env("KEY_FILE") ? read("DRIFTPROOF_KEY_FILE", env("KEY_FILE")) : env("KEY"));
    this.#caFile = options.caFile || env("CA");
    this.tls = this.#caFile !== "" || (options.tls ?? isOn("TLS"));
    this.#allowCleartextKey = options.allowCleartextKey ?? isOn("ALLOW_CLEARTEXT_KEY");
    const madeFor = /^dp_[A-Z2-7]{26}_([A-Za-z0-9_-]+)$/.exec(this.#key)?.[1] ?? "";
    this.cluster = options.cluster || env("EXPECT_CLUSTER") || madeFor;
    this.zone = (options.zone || env("ZONE")).trim().toLowerCase();
    this.discover = options.discover ?? true;
    this.leaseMs = checkInteger("leaseMs", options.leaseMs ?? 10_000, 1000, 3_600_000);
    this.worker = options.worker ?? `${hostname()}:${process.pid}`;
    this.identityDir = options.identityDir || env("IDENTITY_DIR");
    this.connectTimeoutMs = checkInteger("connectTimeoutMs", options.connectTimeoutMs ?? 30_000, 1, 2 ** 31 - 1);
    this.logger = options.logger ?? console;
    this.clock = options.clock ?? sleepAwareClock();
    // The hook runs later, so that nothing which it does or throws can disturb the client.
    this.noteWait =
      options.onWait &&
      ((name, events, since) => {
        Promise.resolve({ name, events, ms: performance.now() - since })
          .then(options.onWait)
          .catch((error: unknown) => this.logger.warn("driftproof: onWait failed", { error }));
      });

    checkName(this.worker);
    if (!/^([a-z0-9][a-z0-9._-]{0,62})?$/.test(this.zone)) {
      throw invalid(`${JSON.stringify(this.zone)} is not a zone's name, such as eu-west-1a`);
    }
    if (!/^[!-~]*$/.test(this.#key + this.cluster)) {
      throw invalid("the key or the cluster id holds a space, or a character that is not printable ASCII");
    }
    for (const addr of this.addrs) {
      const objection = this.objection(addr);
      if (objection) throw invalid(objection);
      if (!this.#key && !this.tls && !this.cluster && !isLoopback(addr)) {
        throw invalid(
          `nothing says which cluster is meant at ${addr}, which is beyond loopback: set DRIFTPROOF_CA and a key, ` +
            "or for a cluster that runs with --insecure set DRIFTPROOF_EXPECT_CLUSTER to its id",
        );
      }
    }
    this.ca();
  }

  key(): string {
    return this.#key;
  }

  authorization(): Record<string, string> {
    return this.#key ? { authorization: `Bearer ${this.#key}` } : {};
  }

  /** Says why the client must not connect to an address. */
  objection(addr: string): string | undefined {
    if (!/^(\[[\da-f:.]+\]|[\w.-]+):\d{1,5}$/i.test(addr) || !URL.canParse(`http://${addr}`)) {
      return `the address ${JSON.stringify(addr)} is not host:port`;
    }
    if (!this.#key || this.tls || isLoopback(addr) || this.#allowCleartextKey) return undefined;
    return `the key would go to ${addr} without TLS: set DRIFTPROOF_CA, or DRIFTPROOF_ALLOW_CLEARTEXT_KEY=true`;
  }

  /** Reads the CAs to trust. While the file is being replaced, those that were read last serve. */
  ca(): string | undefined {
    if (!this.#caFile) return this.tls ? systemCAs() : undefined;
    try {
      const pem = read("the CA file", this.#caFile);
      if (!pem.includes("-----END CERTIFICATE-----")) throw invalid(`${this.#caFile} holds no PEM certificate`);
      this.#ca = pem;
    } catch (error) {
      if (!this.#ca) throw error;
    }
    return this.#ca;
  }
}

function isLoopback(addr: string): boolean {
  const host = addr.slice(0, addr.lastIndexOf(":")).toLowerCase();
  return host === "localhost" || host === "[::1]" || (isIPv4(host) && host.startsWith("127."));
}

function read(what: string, path: string): string {
  let data: Buffer;
  try {
    data = readFileSync(path);
  } catch (error) {
    throw invalid(`cannot read ${what}: ${messageOf(error)}`);
  }
  if (["fffe", "feff"].includes(data.toString("hex", 0, 2)))
    throw invalid(`${what}, ${path}, is in UTF-16: save it as UTF-8`);
  const text = data.toString("utf8").trim();
  if (!text) throw invalid(`${what}, ${path}, is empty`);
  return text;
}
