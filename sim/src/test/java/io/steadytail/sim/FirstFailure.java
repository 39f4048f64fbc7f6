package io.steadytail.sim;

import static org.junit.platform.engine.TestExecutionResult.Status.FAILED;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.discovery.UniqueIdSelector;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs tests for {@code sim/teeth/run}, the likeliest to fail first, and exits at the first that
 * does. The arguments are a method to begin with, which may be empty, and JUnit's selectors.
 */
public final class FirstFailure implements TestExecutionListener {
  private final Launcher launcher = LauncherFactory.create();

  private FirstFailure() {}

  public static void main(String[] args) {
    List<? extends DiscoverySelector> selectors =
        Stream.of(args).skip(1).map(text -> DiscoverySelectors.parse(text).orElseThrow()).toList();
    new FirstFailure().search(args[0], selectors);
    System.exit(0);
  }

  private void search(String likeliest, List<? extends DiscoverySelector> selectors) {
    TestPlan plan = launcher.discover(request().selectors(selectors).build());
    List<TestIdentifier> methods =
        plan.getRoots().stream()
            .flatMap(root -> plan.getDescendants(root).stream())
            .filter(test -> test.getSource().orElse(null) instanceof MethodSource)
            .toList();
    if (methods.isEmpty()) {
      throw new IllegalArgumentException("no test is found by " + selectors);
    }
    run(
        methods.stream()
            .filter(test -> methodOf(test).getMethodName().equals(likeliest))
            .map(TestIdentifier::getUniqueIdObject));
    // A scenario that notices a break nearly always does so under its first seed.
    if (selectors.stream().noneMatch(UniqueIdSelector.class::isInstance)) {
      run(
          methods.stream()
              .map(TestIdentifier::getUniqueIdObject)
              .filter(id -> id.getLastSegment().getType().equals("test-template"))
              .map(id -> id.append("test-template-invocation", "#1")));
    }
    launcher.execute(request().selectors(selectors).build(), this);
  }

  private void run(Stream<UniqueId> tests) {
    launcher.execute(
        request().selectors(tests.map(DiscoverySelectors::selectUniqueId).toList()).build(), this);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (result.getStatus() == FAILED
        && test.getSource().orElse(null) instanceof MethodSource method) {
      System.out.printf(
          "%nFAILED %s#%s uid:%s%n",
          method.getClassName(), method.getMethodName(), test.getUniqueId());
      System.exit(1);
    }
  }

  private static MethodSource methodOf(TestIdentifier test) {
    return (MethodSource) test.getSource().orElseThrow();
  }
}
