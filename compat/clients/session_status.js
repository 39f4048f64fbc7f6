// Prints the status with which the Express app answers each way to sign in.
import { stop, visit } from "./session_app.js";

for (const path of ["/login", "/login-and-save"]) {
  console.log(path, (await visit(path)).status);
}
await stop();
