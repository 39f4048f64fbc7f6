package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.transport.Access;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SignInOptionsTest {
  @Test
  void aPasswordFileWithoutAUserIsRefused() {
    var options = CommandLine.populateCommand(new SignInOptions(), "--password-file=reader");

    assertThatThrownBy(() -> options.access(Access.PLAIN))
        .isInstanceOf(CommandFailure.class)
        .hasMessage("--password-file needs --user");
  }
}
