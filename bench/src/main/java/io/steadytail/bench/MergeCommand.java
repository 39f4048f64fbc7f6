package io.steadytail.bench;

import io.steadytail.bench.result.LoadReport;
import io.steadytail.bench.result.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Adds up the results of generators that ran side by side.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", description = "Files that load --json wrote.")
  List<Path> files = List.of();

  @Option(names = "--json", description = "A file for the merged results.")
  @Nullable Path json;

  @Override
  public Integer call() {
    LoadReport merged = LoadReport.merge(files.stream().map(LoadReport::read).toList());
    System.out.println(Table.HEADING);
    merged.windows().forEach(window -> System.out.println(Table.row(window)));
    System.out.println(merged.counters() + "\n" + merged.summary());
    if (json != null) {
      merged.write(json);
    }
    return merged.summary().total().wrongAnswers() == 0 ? 0 : 1;
  }
}
