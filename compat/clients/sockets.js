// Two socket.io servers, on two ports of the cluster, with each adapter and client at its defaults.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";
import { Server } from "socket.io";
import { io as connect } from "socket.io-client";

const [node, otherNode, gateway] = process.argv.slice(2).map(Number);
const host = "127.0.0.1";
const url = (port) => `redis://${host}:${port}`;

const clients = {
  "node-redis": (port) => createClient({ url: url(port) }).connect(),
  ioredis: async (port) => new Redis(port, host),
  "node-redis cluster": async (port) => {
    const cluster = createCluster({ rootNodes: [{ url: url(port) }] });
    await cluster.connect();
    return cluster;
  },
  // ioredis has sharded subscribers only with this option, on Redis too.
  "ioredis cluster": async (port, sharded) => new Cluster([{ host, port }], { shardedSubscribers: sharded }),
};

async function serve(adapter, open, port, namespace) {
  const sharded = adapter === createShardedAdapter;
  const http = createServer().listen(0, host);
  await once(http, "listening");
  const io = new Server(http, { adapter: adapter(await open(port, sharded), await open(port, sharded)) });
  const rides = io.of(namespace);
  rides.on("connection", (socket) => socket.join("ride:7"));
  rides.on("count", (answer) => answer(rides.sockets.size));
  return { rides, address: `http://${host}:${http.address().port}${namespace}` };
}

const unfinished = new Map();

async function check(adapter, name, ports) {
  const namespace = `/${adapter.name}-${name.replace(" ", "-")}-${ports[0]}`;
  const [first, second] = await Promise.all(ports.map((port) => serve(adapter, clients[name], port, namespace)));
  const phone = connect(second.address);
  const heard = [];
  unfinished.set(namespace, heard);
  phone.on("state", (state) => heard.push(state));
  // The adapters don't say when they have subscribed.
  while (heard.length === 0) {
    first.rides.to("ride:7").emit("state", -1);
    await sleep(100);
  }
  const states = [...Array(200).keys()];
  states.forEach((state) => first.rides.to("ride:7").emit("state", state));
  const received = () => heard.filter((state) => state >= 0);
  while (received().length < states.length) await sleep(10);
  // A cluster client spreads its PUBLISHes over the nodes, which makes it several publishers.
  const ordered = adapter === createShardedAdapter || !name.endsWith("cluster");
  assert.deepEqual(ordered ? received() : received().sort((a, b) => a - b), states, namespace);

  // A cluster client adds up every node's count of subscribers, though each is the whole cluster's.
  if (!name.endsWith("cluster") || ports[0] === gateway) {
    while ((await first.rides.adapter.serverCount()) < 2) await sleep(10);
    assert.deepEqual((await first.rides.fetchSockets()).map((socket) => socket.id), [phone.id], namespace);
    assert.deepEqual(await first.rides.serverSideEmitWithAck("count"), [1], namespace);
  }
  unfinished.delete(namespace);
}

setTimeout(() => assert.fail(`timed out: ${[...unfinished].map(([name, heard]) => `${name} heard ${heard.length}`)}`), 100_000);
// One at a time, since making many clients at once holds up this process past their timeouts.
for (const adapter of [createAdapter, createShardedAdapter]) {
  for (const name of Object.keys(clients)) {
    await check(adapter, name, [node, otherNode]);
    await check(adapter, name, [gateway, node]);
  }
}
console.log("passed");
process.exit(0);
