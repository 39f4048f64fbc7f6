package io.steadytail.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PreloadTest {
  @Test
  void itFindsNestedClassesAndPackagesBelowButNoneAbove() {
    assertThat(Preload.classesUnder(Test.class.getPackageName()))
        .contains(Timeout.ThreadMode.class.getName(), TempDir.class.getName());
    assertThat(Preload.classesUnder(TempDir.class.getPackageName()))
        .contains(TempDir.class.getName())
        .doesNotContain(Test.class.getName());
    assertThat(Preload.classesUnder("no.such.place")).isEmpty();
  }
}
