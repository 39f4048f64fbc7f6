package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Changes the password, the certificates and their authority, in the order of docs/security.md. */
record Rotation(LocalCluster cluster, Outages outages) {
  /** The documented two seconds, and one for a connection that was being opened. */
  private static final int TAKE_UP_MILLIS = 3_000;

  /** Once with nothing else, when no request may fail, and once with an outage after each step. */
  void run(Operator.Step outage) throws IOException, InterruptedException {
    outages.recorder().note(Note.Kind.PLANNED, "rotation");
    rotate(() -> {});
    outages.recorder().note(Note.Kind.PLANNED_END, "rotation");
    outages.recorder().note(Note.Kind.FAULT, "ROTATE");
    rotate(outage);
  }

  private void rotate(Operator.Step outage) throws IOException, InterruptedException {
    Folders.delete(file("new"));
    Shell.call(Launcher.steadytail("certs", "--out", file("new").toString(), "node=127.0.0.1"));
    Files.copy(file("password"), file("new/password"));
    String authority = Files.readString(file("new/ca.pem"));
    Files.writeString(file("new/both.pem"), Files.readString(file("certs/ca.pem")) + authority);

    changeUser("--password-file=" + file("new/password"));
    push("new/both.pem", "certs/ca.pem");
    await(outage);
    push("new/password", "password");
    push("new/node.pem", "certs/node.pem");
    push("new/node.key", "certs/node.key");
    await(outage);
    changeUser("--retire-old");
    push("new/ca.pem", "certs/ca.pem");
    await(outage);
    // The nodes close the old authority's connections a few at a time.
    Thread.sleep(2 * TAKE_UP_MILLIS);
  }

  private void changeUser(String option) throws IOException, InterruptedException {
    String users = "--users=" + file("certs/users");
    Shell.call(Launcher.steadytail("user", LocalCluster.USER, "admin", users, option));
  }

  private void push(String from, String to) throws IOException {
    Files.move(file(from), file(to), StandardCopyOption.ATOMIC_MOVE);
  }

  /** A step ends when all use its files, which a node that is still starting does not. */
  private void await(Operator.Step outage) throws IOException, InterruptedException {
    outage.run();
    outages.operator().awaitHealthy();
    Thread.sleep(TAKE_UP_MILLIS);
  }

  private Path file(String name) {
    return cluster.dir().resolve(name);
  }
}
