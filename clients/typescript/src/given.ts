// Takes settings as people save them, and keeps a key that was put into the wrong one out of every message.

import { invalid } from "./errors.js";
import type { ClientOptions } from "./settings.js";

const VARIABLES = "ADDR CA TLS KEY KEY_FILE ALLOW_CLEARTEXT_KEY EXPECT_CLUSTER ZONE IDENTITY_DIR".split(" ");

/** Drops white space, line ends and a byte order mark around the variables, the key and the cluster's id. */
export function asGiven(options: ClientOptions): ClientOptions {
  const { key, env: given = process.env, addrs, caFile, cluster, zone, worker, identityDir } = options;
  const names = VARIABLES.map((name) => `DRIFTPROOF_${name}`);
  const env = Object.fromEntries(names.map((name) => [name, given[name]?.trim()]));
  refuseKeys({ ...env, DRIFTPROOF_KEY: "", addrs, caFile, cluster, zone, worker, identityDir });
  return { ...options, env, key: key?.trim(), cluster: cluster?.trim() };
}

/** Other errors repeat a value, and some settings are sent to name servers or shown in the cluster's status. */
function refuseKeys(settings: Record<string, unknown>): void {
  for (const [name, value] of Object.entries(settings)) {
    if (/dp_[A-Z2-7]{26}/.test(String(value))) {
      throw invalid(
        `${name} holds an API key, which belongs in DRIFTPROOF_KEY, or in the file that DRIFTPROOF_KEY_FILE names`,
      );
    }
    if (String(value).includes("PRIVATE KEY-----")) {
      throw invalid(`${name} holds a private key, which belongs in a file`);
    }
  }
}
