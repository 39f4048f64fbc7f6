// An Express app whose sessions are in a cluster, through connect-redis. The argument is a node's port.
import { once } from "node:events";
import { RedisStore } from "connect-redis";
import express from "express";
import session from "express-session";
import { createClient } from "redis";

export const HOUR = 3600_000;
export const client = await createClient({ url: `redis://127.0.0.1:${process.argv[2]}` }).connect();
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
  .get("/login-and-save", (request, response) => {
    request.session.user = "ada";
    request.session.save((error) => response.sendStatus(error ? 503 : 200));
  })
  .get("/me", (request, response) => response.send(request.session.user ?? "nobody"))
  .get("/logout", (request, response) => request.session.destroy(() => response.end()));
const server = app.listen(0, "127.0.0.1");
await once(server, "listening");

export const visit = (path, cookie = "") =>
  fetch(`http://127.0.0.1:${server.address().port}${path}`, { headers: { cookie } });

export async function stop() {
  server.closeAllConnections();
  server.close();
  await client.close();
}
