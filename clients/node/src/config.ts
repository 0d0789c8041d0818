import { checkOptions, checkString, rejectArgument } from "./arguments.js";
import { parseAddress } from "./core/connection.js";
import { Pool } from "./core/pool.js";
import { type TlsFiles, TlsState } from "./core/tls.js";
import { createArgumentError } from "./errors.js";

const DEFAULT_ENDPOINT = "127.0.0.1:7401";

/** Describes a cluster and the client's credentials. */
export interface ClientOptions {
  /**
   * HOST:PORT addresses of any nodes. A string may list several, separated by commas. Without this option, the client
   * takes the endpoints and the missing credentials from `VIEWSTAMP_ENDPOINTS` and the command's other variables.
   */
  endpoints?: string | readonly string[] | undefined;
  tls?: TlsFiles | undefined;
  /** Identifies the client instead of a certificate. It needs `tls`. */
  accessToken?: string | undefined;
  /** Limits each operation with all its retries. The default is 10,000. */
  timeoutMs?: number | undefined;
  /**
   * The socket of the agent that ends this process's sessions as soon as it has exited. The default is
   * `VIEWSTAMP_AGENT`. Pass false if child processes work under this client's grants and can outlive it.
   */
  agentSocket?: string | false | undefined;
  /** Gets the client's warnings. The default is `console`. */
  logger?: { warn(message: string): void } | undefined;
}

type Settings = ClientOptions & { tokenFile?: string | undefined };

function readEnvironment({ tls, accessToken }: ClientOptions): Settings {
  const { env } = process;
  const files = {
    caFile: env.VIEWSTAMP_TLS_CA ?? "",
    certificateFile: env.VIEWSTAMP_TLS_CERTIFICATE,
    keyFile: env.VIEWSTAMP_TLS_KEY,
    revocationListFile: env.VIEWSTAMP_TLS_REVOCATION_LIST,
  };
  if (!tls && !files.caFile && Object.values(files).some(Boolean)) {
    throw createArgumentError("the other VIEWSTAMP_TLS_ variables need VIEWSTAMP_TLS_CA");
  }
  return {
    endpoints: env.VIEWSTAMP_ENDPOINTS || DEFAULT_ENDPOINT,
    tls: tls ?? (files.caFile ? files : undefined),
    accessToken: accessToken || env.VIEWSTAMP_ACCESS_TOKEN,
    tokenFile: accessToken ? undefined : env.VIEWSTAMP_ACCESS_TOKEN_FILE,
  };
}

/** @internal */
export function createPool(options: ClientOptions, logWarning: (message: string) => void): Pool {
  const settings: Settings = options.endpoints === undefined ? readEnvironment(options) : options;
  const { endpoints, tls, accessToken = "", tokenFile } = settings;
  const addresses = String(endpoints)
    .split(",")
    .map((address) => address.trim());
  for (const address of addresses) {
    if (!parseAddress(address)) rejectArgument("endpoint", address, "HOST:PORT with a port from 1 to 65535");
  }
  if (typeof accessToken !== "string") throw createArgumentError("accessToken is not a string");
  if ((accessToken || tokenFile) && !tls)
    throw createArgumentError("accessToken needs tls, because it would be sent in plain text");
  if (tls) {
    checkOptions("tls", tls, ["caFile", "certificateFile", "keyFile", "revocationListFile"]);
    checkString("caFile", tls.caFile);
  }
  return new Pool(addresses, tls && new TlsState(tls, accessToken, tokenFile, logWarning));
}
