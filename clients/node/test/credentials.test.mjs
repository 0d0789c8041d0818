// The conformance suite checks the chains of certificates.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { rootCertificates } from "node:tls";
import { inspect } from "node:util";
import { connect } from "viewstamp";

test("rotated files are read again, an invalid one is logged once, and inspect hides the token", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "viewstamp-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const writeFile = (name, content) => {
    writeFileSync(join(directory, name), content);
    return join(directory, name);
  };
  process.env.VIEWSTAMP_ACCESS_TOKEN_FILE = writeFile("token", "first-secret\n");
  const warnings = [];
  const client = connect({
    tls: { caFile: writeFile("ca", rootCertificates[0]), revocationListFile: writeFile("revoked", "") },
    logger: { warn: (message) => warnings.push(message) },
  });
  assert.doesNotMatch(inspect(client, { depth: Infinity, showHidden: true }), /first-secret/);

  writeFile("revoked", "invalid\n");
  for (const content of ["second-secret\n", ""]) {
    writeFile("token", content);
    client.pool.tls.prepareHandshake();
    assert.equal(client.pool.tls.getAccessToken(), "second-secret");
  }
  await client.close();
  assert.equal(warnings.length, 1);
  assert.match(warnings[0], /line 1 of revocationListFile/);
});
