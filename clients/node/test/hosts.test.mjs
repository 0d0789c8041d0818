import dns from "node:dns";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { connect } from "viewstamp";
import { waitUntil } from "./support.mjs";

test("each address gets an attempt, also while further look-ups hang", async (context) => {
  const addresses = ["127.0.0.1", "127.0.0.2"];
  const acceptingAddresses = new Set();
  let port = 0;
  for (const address of addresses) {
    const server = createServer((socket) => {
      acceptingAddresses.add(address);
      socket.destroy();
    });
    await once(server.listen(port, address), "listening");
    context.after(() => server.close());
    port = server.address().port;
  }
  const results = addresses.map((address) => ({ address, family: 4 }));
  const { mock } = context.mock.method(dns, "lookup", () => {});
  mock.mockImplementationOnce((_host, _options, callback) => setImmediate(callback, null, results));
  const client = connect({ endpoints: `node.test:${port}`, timeoutMs: 600_000 });
  context.after(() => client.close());
  client
    .getNamespace("default")
    .get("key")
    .catch(() => {});
  await waitUntil(() => acceptingAddresses.size === 2);
});
