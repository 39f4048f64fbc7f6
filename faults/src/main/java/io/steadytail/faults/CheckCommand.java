package io.steadytail.faults;

import io.steadytail.faults.check.Checker;
import io.steadytail.faults.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Checks a saved record against each promise.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RECORD")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    return check(file);
  }

  static int check(Path record) throws IOException {
    var checker = new Checker(History.read(record));
    checker.report(System.out);
    return checker.violations().isEmpty() ? 0 : 1;
  }
}
