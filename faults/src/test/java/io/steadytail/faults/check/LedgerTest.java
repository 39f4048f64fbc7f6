package io.steadytail.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private final List<String> broken = new ArrayList<>();
  private final Ledger ledger = new Ledger(broken::add);

  @Test
  void anUncertainWriteMayAppearLate() {
    String uncertain = ledger.begin(-1);
    String saved = ledger.begin(0);
    ledger.applied(saved, 1);
    ledger.read(1, Map.of(saved, 1));
    ledger.read(1, Map.of(saved, 1, uncertain, 1));
    assertThat(broken).isEmpty();
  }

  @Test
  void aLostWriteIsCaught() {
    String uncertain = ledger.begin(-1);
    ledger.applied(ledger.begin(-1), 1);
    ledger.read(1, Map.of(uncertain, 1));
    assertThat(broken).singleElement().asString().contains("but not among");
  }

  @Test
  void aStaleReadAndADoubledWriteAreCaught() {
    String name = ledger.begin(-1);
    ledger.applied(name, 1);
    ledger.read(ledger.knownSize(), Map.of());
    ledger.read(1, Map.of(name, 2));
    assertThat(broken).hasSize(2);
  }

  @Test
  void aRefusedWriteThatAppliesIsCaught() {
    String name = ledger.begin(-1);
    ledger.notApplied(name);
    ledger.read(0, Map.of(name, 1));
    assertThat(broken).singleElement().asString().contains("refused");
  }

  @Test
  void aWriteThatPassesItsWatchIsCaught() {
    String watching = ledger.begin(0);
    ledger.applied(ledger.begin(-1), 1);
    ledger.applied(watching, 2);
    assertThat(broken).singleElement().asString().contains("watched");
  }
}
