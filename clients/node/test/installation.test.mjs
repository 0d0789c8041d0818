import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { createName, endpoints, openNamespace, waitUntil, withCluster } from "./support.mjs";

const packageDirectory = fileURLToPath(new URL("..", import.meta.url));

function startExample(context, directory, fileName, ...args) {
  copyFileSync(join(packageDirectory, "../../examples/node", fileName), join(directory, fileName));
  const env = { VIEWSTAMP_ENDPOINTS: endpoints };
  const child = spawn(process.execPath, [fileName, ...args], { cwd: directory, env, stdio: ["ignore", "pipe", 2] });
  context.after(() => child.kill("SIGKILL"));
  const example = { child, output: "", exit: once(child, "close") };
  child.stdout.on("data", (chunk) => {
    example.output += chunk;
  });
  return example;
}

test("the package installs outside the checkout, and runs the examples", withCluster, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "viewstamp-node-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const runProgram = (program, ...args) => execFileSync(program, args, { cwd: directory, encoding: "utf8" });
  runProgram(join(packageDirectory, "package"), "release");
  const archive = readdirSync(join(directory, "release")).find((name) => name.endsWith(".tgz"));
  writeFileSync(join(directory, "package.json"), "{}");
  runProgram("npm", "install", "--prefer-offline", "--no-audit", "--no-fund", `./release/${archive}`);
  assert.equal(runProgram(process.execPath, "--print", "require('viewstamp').getShardIndex('', 4000)"), "610\n");

  const source = `import { connect } from "viewstamp";
    export const revision: bigint = await connect().getNamespace("default").put("k", "v");`;
  writeFileSync(join(directory, "types.mts"), source);
  const typeOptions = ["--typeRoots", join(packageDirectory, "node_modules/@types"), "--types", "node"];
  const compiler = join(packageDirectory, "node_modules/.bin/tsc");
  runProgram(compiler, "--noEmit", "--strict", "--module", "node20", ...typeOptions, "types.mts");

  const shardSet = createName();
  const namespace = openNamespace(context);
  const worker = startExample(context, directory, "native-worker.mjs", "a", shardSet);
  const router = startExample(context, directory, "router.mjs", "0", shardSet);
  await waitUntil(() => /port \d+\n/.test(router.output) && worker.output.match(/acquired/g)?.length === 6);
  const getRoute = async () => (await fetch(`http://127.0.0.1:${router.output.match(/port (\d+)/)[1]}/k`)).text();
  await waitUntil(async () => (await getRoute()).includes("worker a with token"));
  await waitUntil(() => namespace.get(`progress/${shardSet}/5`));

  worker.child.kill("SIGTERM");
  assert.deepEqual(await worker.exit, [0, null]);
  assert.equal(worker.output.match(/released shard \d: resigned/g).length, 6);
  await waitUntil(async () => (await getRoute()).includes("no owner"));
});
