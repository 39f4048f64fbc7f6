// Keeps an Express app's sessions in a cluster, through connect-redis. The argument is a node's port.
import assert from "node:assert/strict";
import { once } from "node:events";
import { RedisStore } from "connect-redis";
import express from "express";
import session from "express-session";
import { createClient } from "redis";

const HOUR = 3600_000;
const client = await createClient({ url: `redis://127.0.0.1:${process.argv[2]}` }).connect();
const store = new RedisStore({ client });
const app = express()
  .use(
    session({
      store,
      secret: "test",
      resave: false,
      rolling: true,
      saveUninitialized: false,
      cookie: { maxAge: HOUR },
    }),
  )
  .get("/login", (request, response) => {
    request.session.user = "ada";
    response.send(request.sessionID);
  })
  .get("/me", (request, response) => response.send(request.session.user ?? "nobody"))
  .get("/logout", (request, response) => request.session.destroy(() => response.end()));
const server = app.listen(0, "127.0.0.1");
await once(server, "listening");

const visit = (path, cookie = "") =>
  fetch(`http://127.0.0.1:${server.address().port}${path}`, { headers: { cookie } });
const login = await visit("/login");
const cookie = login.headers.get("set-cookie").split(";")[0];
const key = `sess:${await login.text()}`;

// A visit that changes nothing must still renew the session, or an active user is logged out.
await client.pExpire(key, HOUR / 6);
assert.ok((await client.pTTL(key)) <= HOUR / 6);
assert.equal(await (await visit("/me", cookie)).text(), "ada");
assert.ok((await client.pTTL(key)) > HOUR / 2);

await (await visit("/logout", cookie)).text();
assert.equal(await (await visit("/me", cookie)).text(), "nobody");
console.log("passed");
server.closeAllConnections();
server.close();
await client.close();
