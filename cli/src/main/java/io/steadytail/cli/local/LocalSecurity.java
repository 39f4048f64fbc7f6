package io.steadytail.cli.local;

import io.steadytail.cli.secure.Authority;
import io.steadytail.cli.secure.UserCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;

/** Makes whatever certificates and users {@code up --secure} lacks. */
final class LocalSecurity {
  private LocalSecurity() {}

  static void provide(LocalCluster cluster, List<LocalNode> nodes)
      throws IOException, GeneralSecurityException {
    Path folder = cluster.securityDir();
    var authority = Authority.in(folder);
    for (LocalNode node : nodes) {
      if (!Files.exists(folder.resolve(node.name() + ".pem"))) {
        authority.issue(node.name(), List.of(LocalCluster.HOST, "localhost"), true);
      }
    }
    if (!Files.exists(cluster.adminPasswordFile())) {
      Path users = folder.resolve("users");
      UserCommand.put(users, LocalCluster.ADMIN, "admin", cluster.adminPasswordFile());
    }
  }
}
