import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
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

function createArchive(directory) {
  execFileSync(join(packageDirectory, "package"), ["release"], { cwd: directory });
  return `./release/${readdirSync(join(directory, "release")).find((name) => name.endsWith(".tgz"))}`;
}

function createGitUrl(directory) {
  const repository = join(directory, "repository");
  const clientPaths = ["package.json", "tsconfig.json", "src"].map((name) => `clients/node/${name}`);
  for (const path of ["package.json", ".gitignore", ...clientPaths]) {
    cpSync(join(packageDirectory, "../..", path), join(repository, path), { recursive: true });
  }
  const runGit = (...args) =>
    execFileSync("git", ["-c", "user.name=t", "-c", "user.email=t@invalid", ...args], { cwd: repository });
  runGit("init", "--quiet");
  runGit("add", ".");
  runGit("commit", "--quiet", "--no-verify", "--no-gpg-sign", "--message=Add");
  return `git+${pathToFileURL(repository)}`;
}

async function checkInstallation(context, createSource) {
  const directory = mkdtempSync(join(tmpdir(), "viewstamp-node-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const runProgram = (program, ...args) => execFileSync(program, args, { cwd: directory, encoding: "utf8" });
  writeFileSync(join(directory, "package.json"), "{}");
  runProgram("npm", "install", "--prefer-offline", "--no-audit", "--no-fund", createSource(directory));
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
  assert.equal(worker.output.match(/released shard \d: release_requested/g).length, 6);
  await waitUntil(async () => (await getRoute()).includes("no owner"));
}

test("the package installs outside the checkout, and runs the examples", withCluster, (context) =>
  checkInstallation(context, createArchive),
);

test("a Git URL installs, and runs the examples", withCluster, (context) => checkInstallation(context, createGitUrl));

test("the manifest at the repository's root matches the package's", () => {
  const readManifest = (path) => JSON.parse(readFileSync(join(packageDirectory, path), "utf8"));
  const [root, client] = ["../../package.json", "package.json"].map(readManifest);
  for (const field of ["name", "version", "license", "type", "engines", "dependencies"]) {
    assert.deepEqual(root[field], client[field], field);
  }
  assert.deepEqual({ ...client.devDependencies, ...root.devDependencies }, client.devDependencies);
});
