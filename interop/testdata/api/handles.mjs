// Asks each node about some names with @atproto/api, which checks every reply against its lexicon: handles.mjs NODE,... NAME...
import { Agent } from "@atproto/api";
import assert from "node:assert/strict";

const [nodes, ...names] = process.argv.slice(2);

async function learn(agent, name) {
  const { identity, repo, sync } = agent.com.atproto;
  const did = name.startsWith("did:") ? name : (await identity.resolveHandle({ handle: name })).data.did;
  const { data } = await repo.describeRepo({ repo: name });
  assert.equal(data.did, did);
  assert.equal(data.didDoc.id, did);
  assert.equal(data.handleIsCorrect, data.handleCheck === "verified");
  assert.match(data.didDoc.verificationMethod[0].publicKeyMultibase, /^z/);
  assert.ok(data.collections.length);
  for (const collection of data.collections) {
    const [listed] = (await repo.listRecords({ repo: name, collection, limit: 1 })).data.records;
    assert.ok(listed.uri.startsWith(`at://${did}/`));
    assert.deepEqual((await repo.getRecord({ repo: name, collection, rkey: listed.uri.split("/").pop() })).data, listed);
  }
  const host = new Agent(data.didDoc.service[0].serviceEndpoint);
  assert.deepEqual((await sync.getLatestCommit({ did })).data, (await host.com.atproto.sync.getLatestCommit({ did })).data);
  return `${did} ${data.handle} ${data.handleCheck}`;
}

for (const node of nodes.split(",")) {
  for (const name of names) console.log(await learn(new Agent(node), name).catch((error) => error.error ?? error.stack));
}
