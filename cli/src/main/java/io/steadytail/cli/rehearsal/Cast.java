package io.steadytail.cli.rehearsal;

/**
 * What a rehearsal must have in common with the real server, for the same code to run.
 *
 * @param shards of each node. Two run all the code that more would
 * @param gatewayLoops likewise, or zero if the server is a node
 * @param direct whether files bypass the page cache
 * @param secure whether links between nodes and clients have TLS
 * @param redisTls whether Redis clients use it
 */
record Cast(int shards, int gatewayLoops, boolean direct, boolean secure, boolean redisTls) {
  boolean isGateway() {
    return gatewayLoops > 0;
  }
}
