// Commits from four sessions at once, and verifies that exactly the acknowledged commits exist.
// The arguments are the bucket and the name of a constructor of Storage.
const assert = require("node:assert/strict");
const { Repository, Storage } = require("@earthmover/icechunk");

const [bucket, constructorName] = process.argv.slice(2);
const groupMetadata = Buffer.from(JSON.stringify({ zarr_format: 3, node_type: "group", attributes: {} }));

function openStorage() {
  const { AWS_ACCESS_KEY_ID: accessKeyId, AWS_SECRET_ACCESS_KEY: secretAccessKey } = process.env;
  const endpointUrl = process.env.AWS_ENDPOINT_URL;
  const credentials = { type: "Static", field0: { accessKeyId, secretAccessKey } };
  const options = { endpointUrl, region: "us-east-1", allowHttp: true, forcePathStyle: true };
  return Storage[constructorName](bucket, "array", credentials, options);
}

async function beginChange(name) {
  const repository = await Repository.open(await openStorage());
  const session = await repository.writableSession("main");
  await session.store.set(`${name}/zarr.json`, groupMetadata);
  return session;
}

async function requireCommits(expectedNames) {
  const repository = await Repository.open(await openStorage());
  const history = await repository.ancestry({ branch: "main" });
  const messages = history.filter((snapshot) => snapshot.parentId).map((snapshot) => snapshot.message);
  assert.deepEqual(messages.sort(), expectedNames);
  const session = await repository.readonlySession({ branch: "main" });
  assert.deepEqual((await session.store.list()).sort(), expectedNames.map((name) => `${name}/zarr.json`));
}

async function main() {
  await Repository.create(await openStorage());
  let pendingNames = ["a", "b", "c", "d"];
  const acknowledgedNames = [];
  while (pendingNames.length > 0) {
    const sessions = await Promise.all(pendingNames.map(beginChange));
    const results = await Promise.allSettled(sessions.map((session, index) => session.commit(pendingNames[index])));
    const winners = pendingNames.filter((_, index) => results[index].status === "fulfilled");
    assert.equal(winners.length, 1, results.map((result) => result.reason).join("\n"));
    acknowledgedNames.push(...winners);
    await requireCommits(acknowledgedNames.sort());
    pendingNames = pendingNames.filter((name) => name !== winners[0]);
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
